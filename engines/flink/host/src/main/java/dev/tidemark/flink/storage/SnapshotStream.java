package dev.tidemark.flink.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.flink.runtime.state.CheckpointStateOutputStream;
import org.apache.flink.runtime.state.StreamStateHandle;
import org.apache.flink.runtime.state.memory.ByteStreamStateHandle;

/**
 * Takes a snapshot of Flink's heap backend in small pages. Flink's own stream doubles one array,
 * and each such array fills the collector's old generation.
 */
final class SnapshotStream extends CheckpointStateOutputStream {
  private static final int LARGEST_PAGE_BYTES = 1 << 16;

  private final List<byte[]> fullPages = new ArrayList<>();
  private long fullBytes;
  private byte[] page = new byte[1_024];
  private int used;

  @Override
  public void write(int next) {
    if (used == page.length) {
      turnPage();
    }
    page[used++] = (byte) next;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (used == page.length) {
        turnPage();
      }
      int part = Math.min(length - done, page.length - used);
      System.arraycopy(bytes, offset + done, page, used, part);
      used += part;
      done += part;
    }
  }

  private void turnPage() {
    fullPages.add(page);
    fullBytes += used;
    page = new byte[Math.min(LARGEST_PAGE_BYTES, 2 * used)];
    used = 0;
  }

  @Override
  public long getPos() {
    return fullBytes + used;
  }

  @Override
  public StreamStateHandle closeAndGetHandle() {
    byte[] all = new byte[Math.toIntExact(fullBytes + used)];
    int at = 0;
    for (byte[] full : fullPages) {
      System.arraycopy(full, 0, all, at, full.length);
      at += full.length;
    }
    System.arraycopy(page, 0, all, at, used);
    close();
    return new ByteStreamStateHandle(UUID.randomUUID().toString(), all);
  }

  @Override
  public void flush() {}

  @Override
  public void sync() {}

  @Override
  public void close() {
    fullPages.clear();
  }
}
