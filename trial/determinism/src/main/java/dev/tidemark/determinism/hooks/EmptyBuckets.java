package dev.tidemark.determinism.hooks;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A page of the empty buckets of Flink's {@code BytesMap}. Each is a pointer, and then a hash. */
public final class EmptyBuckets {
  /** The pointer of a bucket that is empty. Its hash is never read. */
  public static final int MARK = Integer.MAX_VALUE;

  public static final int BUCKET_BYTES = 8;

  /** Flink's segments of memory are this size times a power of two. */
  public static final int PAGE_BYTES = 4_096;

  private static final ByteBuffer PAGE =
      ByteBuffer.allocate(PAGE_BYTES).order(ByteOrder.nativeOrder());

  static {
    for (int at = 0; at < PAGE_BYTES; at += BUCKET_BYTES) {
      PAGE.putInt(at, MARK);
    }
  }

  private EmptyBuckets() {}

  @SuppressWarnings("ByteBufferBackingArray") // The buffer is all of its array.
  public static byte[] page() {
    return PAGE.array();
  }
}
