package dev.tidemark.flink.rows;

import java.util.Arrays;
import org.apache.flink.table.data.binary.BinaryRowData;

/** SQL's keys as bytes, for code that also runs in a host without the Table API's classes. */
public final class KeyRows {
  private KeyRows() {}

  /** The other methods take only such a key. */
  public static boolean isOne(Object key) {
    return key instanceof BinaryRowData row && row.getSegments().length == 1;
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

  /** As their serialized forms, which begin with the length. */
  public static int compare(Object one, Object other) {
    int length = lengthOf(one);
    if (length != lengthOf(other)) {
      return Integer.compare(length, lengthOf(other));
    }
    BinaryRowData left = (BinaryRowData) one;
    BinaryRowData right = (BinaryRowData) other;
    return left.getSegments()[0].compare(
        right.getSegments()[0], left.getOffset(), right.getOffset(), length);
  }

  public static Object read(int arity, byte[] from, int at, int length) {
    BinaryRowData key = new BinaryRowData(arity);
    key.pointTo(RowBytes.segmentsOf(Arrays.copyOfRange(from, at, at + length)), 0, length);
    return key;
  }
}
