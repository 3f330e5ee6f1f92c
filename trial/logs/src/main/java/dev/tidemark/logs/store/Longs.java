package dev.tidemark.logs.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;

/** A list of longs in {@link Pages}. */
public final class Longs {
  private static final int CHUNK = 1 << 9;

  private final Pages pages;
  private final LongArrayList chunks = new LongArrayList();
  private int size;

  public Longs(Pages pages) {
    this.pages = pages;
  }

  public int size() {
    return size;
  }

  public void add(long value) {
    if (size % CHUNK == 0) {
      chunks.add(pages.allocate((long) CHUNK * Long.BYTES));
    }
    pages.set(chunks.topLong(), size++ % CHUNK, value);
  }

  public void set(int index, long value) {
    pages.set(chunks.getLong(Objects.checkIndex(index, size) / CHUNK), index % CHUNK, value);
  }

  public long get(int index) {
    return pages.get(chunks.getLong(Objects.checkIndex(index, size) / CHUNK), index % CHUNK);
  }
}
