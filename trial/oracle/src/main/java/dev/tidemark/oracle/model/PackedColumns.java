package dev.tidemark.oracle.model;

/**
 * Packs a page of rows for the disk, a column at a time. Each value is kept as its distance from
 * the least of its column, in as many bits as the greatest needs. Times, keys and amounts then take
 * about a quarter of their longs.
 */
final class PackedColumns {
  /** Each column begins with its least value and its number of bits. */
  private static final int HEADER = 2;

  private PackedColumns() {}

  /** No page of this length packs into more longs. */
  static int mostLongs(int length, int width) {
    return length + (HEADER + 1) * width;
  }

  /** Returns how many longs it has written. */
  static int pack(long[] page, int width, long[] into) {
    int end = 0;
    for (int column = 0; column < width; column++) {
      long least = Long.MAX_VALUE;
      long most = Long.MIN_VALUE;
      for (int at = column; at < page.length; at += width) {
        least = Math.min(least, page[at]);
        most = Math.max(most, page[at]);
      }
      int bits = Long.SIZE - Long.numberOfLeadingZeros(most - least);
      into[end++] = least;
      into[end++] = bits;
      long word = 0;
      for (int at = column, used = 0; at < page.length; at += width) {
        long distance = page[at] - least;
        word |= distance << used;
        used += bits;
        if (used >= Long.SIZE) {
          into[end++] = word;
          used -= Long.SIZE;
          word = used == 0 ? 0 : distance >>> (bits - used);
        }
      }
      into[end++] = word;
    }
    return end;
  }

  static long[] unpack(long[] packed, int width, int length) {
    long[] page = new long[length];
    int next = 0;
    for (int column = 0; column < width; column++) {
      long least = packed[next++];
      int bits = (int) packed[next++];
      long mask = bits == 0 ? 0 : -1L >>> (Long.SIZE - bits);
      for (int at = column, used = 0; at < length; at += width) {
        long distance = packed[next] >>> used;
        used += bits;
        if (used >= Long.SIZE) {
          next++;
          used -= Long.SIZE;
          distance |= used == 0 ? 0 : packed[next] << (bits - used);
        }
        page[at] = least + (distance & mask);
      }
      next++;
    }
    return page;
  }
}
