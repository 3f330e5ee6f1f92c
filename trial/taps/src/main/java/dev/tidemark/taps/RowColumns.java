package dev.tidemark.taps;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** What {@link Rows} holds for each row: all that may go to disk. */
final class RowColumns {
  private static final int BYTES_PER_ROW = 2 * Integer.BYTES + Long.BYTES;

  byte[] bytes;
  int[] ends;
  long[] lineages;

  /** Each row's sequence, less the first's. */
  int[] sinceFirst;

  PackedEnvelopes envelopes = new PackedEnvelopes();

  RowColumns(int rows, int rowBytes) {
    bytes = new byte[rowBytes];
    ends = new int[rows];
    lineages = new long[rows];
    sinceFirst = new int[rows];
  }

  /** Makes room for one row after so many, which ends at some byte. */
  void grow(int rows, int end) {
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, bytes.length + bytes.length / 2));
    }
    if (rows == ends.length) {
      int room = rows + rows / 2 + 1;
      ends = Arrays.copyOf(ends, room);
      lineages = Arrays.copyOf(lineages, room);
      sinceFirst = Arrays.copyOf(sinceFirst, room);
    }
  }

  long heapBytes() {
    return bytes.length + (long) ends.length * BYTES_PER_ROW + envelopes.heapBytes();
  }

  /** The first so many rows, which have so many bytes. */
  ByteBuffer pack(int rows, int rowBytes) {
    ByteBuffer out = ByteBuffer.allocate(rows * BYTES_PER_ROW + rowBytes + envelopes.packedBytes());
    for (int row = 0; row < rows; row++) {
      out.putInt(ends[row]).putLong(lineages[row]).putInt(sinceFirst[row]);
    }
    envelopes.pack(out.put(bytes, 0, rowBytes));
    return out.flip();
  }

  static RowColumns unpack(ByteBuffer in, int rows, int rowBytes) {
    RowColumns columns = new RowColumns(rows, rowBytes);
    for (int row = 0; row < rows; row++) {
      columns.ends[row] = in.getInt();
      columns.lineages[row] = in.getLong();
      columns.sinceFirst[row] = in.getInt();
    }
    columns.envelopes = PackedEnvelopes.unpack(in.get(columns.bytes));
    return columns;
  }
}
