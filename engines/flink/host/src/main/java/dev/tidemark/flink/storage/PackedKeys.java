package dev.tidemark.flink.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.flink.internals.TableInternals;
import dev.tidemark.flink.rows.KeyRows;
import java.util.ArrayList;
import java.util.List;

/**
 * Keys that are strings or SQL's rows, as bytes in pages, each after its length. A deduplication
 * keeps millions of ids that are never read again, and the collector would copy two objects for
 * each string and four for each row. Nothing here is ever changed, so snapshots share it.
 */
final class PackedKeys {
  static final long UNFIT = -1;
  private static final int PAGE_BYTES = 1 << 16;
  private static final int LARGEST_BYTE = 0xFF;
  private static final int STRINGS = -1;

  /** Of each row, or {@link #STRINGS}. */
  private final int arity;

  private final List<byte[]> pages = new ArrayList<>();
  private byte[] last = {};
  private int used;

  /** For keys like this one. */
  PackedKeys(Object key) {
    arity = arityOf(key);
  }

  /** Whether the key comes back from bytes just as it is, through no code of the job's. */
  static boolean takes(Object key) {
    return key instanceof String || (TableInternals.PRESENT && KeyRows.isOne(key));
  }

  private static int arityOf(Object key) {
    return key instanceof String ? STRINGS : KeyRows.arityOf(key);
  }

  /** Returns where it lies, or {@link #UNFIT} if it is long, unlike the first or not Latin-1. */
  long add(Object key) {
    int length = key instanceof String text ? text.length() : KeyRows.lengthOf(key);
    if (length > LARGEST_BYTE || arityOf(key) != arity) {
      return UNFIT;
    }
    if (used + 1 + length > last.length) {
      last = new byte[PAGE_BYTES];
      pages.add(last);
      used = 0;
    }
    if (!(key instanceof String text)) {
      KeyRows.write(key, last, used + 1);
    } else if (!write(text, used + 1)) {
      return UNFIT;
    }
    last[used] = (byte) length;
    long place = (pages.size() - 1L) * PAGE_BYTES + used;
    used += 1 + length;
    return place;
  }

  private boolean write(String text, int at) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > LARGEST_BYTE) {
        return false;
      }
      last[at + i] = (byte) text.charAt(i);
    }
    return true;
  }

  Object get(long place) {
    byte[] page = pages.get((int) (place / PAGE_BYTES));
    int at = (int) (place % PAGE_BYTES);
    int length = Byte.toUnsignedInt(page[at]);
    return arity == STRINGS
        ? new String(page, at + 1, length, ISO_8859_1)
        : KeyRows.read(arity, page, at + 1, length);
  }
}
