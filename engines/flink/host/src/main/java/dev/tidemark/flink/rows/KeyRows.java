package dev.tidemark.flink.rows;

import java.util.Arrays;
import org.apache.flink.table.data.binary.BinaryRowData;

/** SQL's keys as bytes, for code that also runs in a host without the Table API's classes. */
public final class KeyRows {
  private KeyRows() {}

  /** The other methods take only such a key. */
  public static boolean isOne(Object key) {
    return key instanceof BinaryRowData;
  }

  public static int arityOf(Object key) {
    return ((BinaryRowData) key).getArity();
  }

  public static int lengthOf(Object key) {
    return ((BinaryRowData) key).getSizeInBytes();
  }

  public static void write(Object key, byte[] into, int at) {
    RowBytes.copy((BinaryRowData) key, into, at);
  }

  public static Object read(int arity, byte[] from, int at, int length) {
    BinaryRowData key = new BinaryRowData(arity);
    key.pointTo(RowBytes.segmentsOf(Arrays.copyOfRange(from, at, at + length)), 0, length);
    return key;
  }
}
