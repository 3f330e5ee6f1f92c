package dev.tidemark.oracle.model;

import dev.tidemark.taps.Scratch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Arrays on disk. Each takes a slot whose size is a power of two, and a freed slot is used again,
 * so the file grows with what is live and not with how often it was written.
 */
final class PageFile {
  /** No array is stored in this place, since none is empty. */
  static final long NOWHERE = 0;

  /** A place is a slot's position above an array's length, both in longs. */
  private static final int LENGTH_BITS = 28;

  private static final int BUFFER_LONGS = 1 << 13;

  private final Scratch file;
  private final LongArrayList[] freeBySize = new LongArrayList[LENGTH_BITS + 1];
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long endLongs;
  private final int cacheLongs;
  private @Nullable BlockCache cache;

  PageFile(Scratch file, int cacheLongs) {
    this.cacheLongs = cacheLongs;
    this.file = file;
    Arrays.setAll(freeBySize, size -> new LongArrayList());
  }

  long store(long[] array) {
    return store(array, array.length);
  }

  /** Stores the start of an array, and returns its place. */
  long store(long[] array, int length) {
    if (length == 0 || length >= 1 << LENGTH_BITS) {
      throw new IllegalArgumentException("A page cannot have " + length + " longs");
    }
    long slot = takeSlot(sizeOf(length));
    for (int from = 0; from < length; from += BUFFER_LONGS) {
      int longs = Math.min(BUFFER_LONGS, length - from);
      bufferFor(longs).asLongBuffer().put(array, from, longs);
      file.write((slot + from) * Long.BYTES, buffer);
    }
    if (cache != null) {
      cache.forget(slot, length);
    }
    return slot << LENGTH_BITS | length;
  }

  long[] load(long place) {
    int length = lengthAt(place);
    long[] array = new long[length];
    for (int from = 0; from < length; from += BUFFER_LONGS) {
      int longs = Math.min(BUFFER_LONGS, length - from);
      file.read(((place >>> LENGTH_BITS) + from) * Long.BYTES, bufferFor(longs));
      buffer.flip().asLongBuffer().get(array, from, longs);
    }
    return array;
  }

  /** A short part of an array, whose neighbours may be wanted next. */
  long[] loadPart(long place, int start, int length) {
    if (cache == null) {
      cache = new BlockCache(file, cacheLongs);
    }
    long[] part = new long[length];
    cache.read((place >>> LENGTH_BITS) + start, part);
    return part;
  }

  void free(long place) {
    freeBySize[sizeOf(lengthAt(place))].add(place >>> LENGTH_BITS);
  }

  private long takeSlot(int size) {
    if (!freeBySize[size].isEmpty()) {
      return freeBySize[size].popLong();
    }
    endLongs += 1L << size;
    return endLongs - (1L << size);
  }

  private ByteBuffer bufferFor(int longs) {
    if (buffer.capacity() == 0) {
      buffer = ByteBuffer.allocateDirect(BUFFER_LONGS * Long.BYTES).order(ByteOrder.nativeOrder());
    }
    return buffer.clear().limit(longs * Long.BYTES);
  }

  private static int lengthAt(long place) {
    return (int) (place & (1 << LENGTH_BITS) - 1);
  }

  /** The logarithm of the slot that holds so many longs. */
  private static int sizeOf(int longs) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(longs - 1);
  }
}
