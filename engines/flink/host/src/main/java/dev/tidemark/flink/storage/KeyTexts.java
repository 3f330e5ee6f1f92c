package dev.tidemark.flink.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;

/**
 * String keys as bytes in pages, each after its length. A deduplication keeps millions of ids that
 * are never read again, and the collector would copy two objects for each. Nothing here is ever
 * changed, so snapshots share it.
 */
final class KeyTexts {
  static final long UNFIT = -1;
  private static final int PAGE_BYTES = 1 << 16;
  private static final int LARGEST_BYTE = 0xFF;

  private final List<byte[]> pages = new ArrayList<>();
  private byte[] last = {};
  private int used;

  /** Returns where it lies, or {@link #UNFIT} if it is long or not all of Latin-1. */
  long add(String key) {
    if (key.length() > LARGEST_BYTE) {
      return UNFIT;
    }
    if (used + 1 + key.length() > last.length) {
      last = new byte[PAGE_BYTES];
      pages.add(last);
      used = 0;
    }
    for (int i = 0; i < key.length(); i++) {
      if (key.charAt(i) > LARGEST_BYTE) {
        return UNFIT;
      }
      last[used + 1 + i] = (byte) key.charAt(i);
    }
    last[used] = (byte) key.length();
    long place = (pages.size() - 1L) * PAGE_BYTES + used;
    used += 1 + key.length();
    return place;
  }

  String get(long place) {
    byte[] page = pages.get((int) (place / PAGE_BYTES));
    int at = (int) (place % PAGE_BYTES);
    return new String(page, at + 1, Byte.toUnsignedInt(page[at]), ISO_8859_1);
  }
}
