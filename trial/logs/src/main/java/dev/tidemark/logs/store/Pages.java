package dev.tidemark.logs.store;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.determinism.runtime.Troubles;
import dev.tidemark.taps.BlockSums;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Room that only grows, and starts as zeros. Its first pages are in the heap. The others are mapped
 * from a scratch file, so the kernel decides how many of them stay in memory. Those are checked at
 * each use.
 */
public final class Pages implements AutoCloseable {
  private static final int PAGE_BITS = 20;
  private static final int PAGE_BYTES = 1 << PAGE_BITS;
  private static final int HEAP_PAGES = 8;
  private static final int BLOCK_BYTES = 512;

  private final BlockSums sums = new BlockSums(BLOCK_BYTES);
  private final List<ByteBuffer> pages = new ArrayList<>();
  private @Nullable FileChannel file;
  private long end;

  /**
   * Returns the address of so many new bytes, which is a multiple of eight.
   *
   * @throws UncheckedIOException if the machine has no room
   */
  long allocate(long bytes) {
    long address = end;
    end += (bytes + Long.BYTES - 1) & -Long.BYTES;
    while ((long) pages.size() << PAGE_BITS < end) {
      pages.add(
          pages.size() < HEAP_PAGES ? ByteBuffer.allocate(PAGE_BYTES) : Sandbox.exempt(this::map));
    }
    return address;
  }

  private ByteBuffer map() {
    try {
      if (file == null) {
        file =
            FileChannel.open(
                Files.createTempFile("tidemark", ".log"), READ, WRITE, DELETE_ON_CLOSE);
      }
      long position = file.position();
      // A full disk must show here, and not as a fault in a later store.
      for (ByteBuffer zeros = ByteBuffer.allocate(PAGE_BYTES); zeros.hasRemaining(); ) {
        file.write(zeros);
      }
      return file.map(FileChannel.MapMode.READ_WRITE, position, PAGE_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One of the longs that start at an address. */
  long get(long address, long index) {
    long at = address + index * Long.BYTES;
    check(at, Long.BYTES);
    return pageOf(at).getLong(within(at));
  }

  void set(long address, long index, long value) {
    long at = address + index * Long.BYTES;
    check(at, Long.BYTES);
    pageOf(at).putLong(within(at), value);
    seal(at, Long.BYTES);
  }

  /** Returns the address for {@link #bytes}. */
  long add(byte[] bytes) {
    long address = allocate(Long.BYTES + (long) bytes.length);
    set(address, 0, bytes.length);
    for (int done = 0, count; done < bytes.length; done += count) {
      long at = address + Long.BYTES + done;
      count = Math.min(bytes.length - done, PAGE_BYTES - within(at));
      check(at, count);
      pageOf(at).put(within(at), bytes, done, count);
      seal(at, count);
    }
    return address;
  }

  byte[] bytes(long address) {
    byte[] bytes = new byte[(int) get(address, 0)];
    for (int done = 0, count; done < bytes.length; done += count) {
      long at = address + Long.BYTES + done;
      count = Math.min(bytes.length - done, PAGE_BYTES - within(at));
      check(at, count);
      pageOf(at).get(within(at), bytes, done, count);
    }
    return bytes;
  }

  private void check(long address, int bytes) {
    try {
      for (long at = firstMappedBlock(address); at < address + bytes; at += BLOCK_BYTES) {
        sums.check(at / BLOCK_BYTES, pageOf(at).slice(within(at), BLOCK_BYTES));
      }
    } catch (IOException damage) {
      Troubles.note(damage);
      throw new UncheckedIOException(damage);
    }
  }

  private void seal(long address, int bytes) {
    for (long at = firstMappedBlock(address); at < address + bytes; at += BLOCK_BYTES) {
      sums.seal(at / BLOCK_BYTES, pageOf(at).slice(within(at), BLOCK_BYTES));
    }
  }

  private static long firstMappedBlock(long address) {
    return Math.max(address & -BLOCK_BYTES, (long) HEAP_PAGES << PAGE_BITS);
  }

  ByteBuffer pageOf(long address) {
    return pages.get((int) (address >>> PAGE_BITS));
  }

  private static int within(long address) {
    return (int) address & (PAGE_BYTES - 1);
  }

  /** A mapping lasts until it is collected, so the file is cut to give its room back now. */
  @Override
  public void close() {
    pages.clear();
    if (file != null && file.isOpen()) {
      try (FileChannel open = file) {
        open.truncate(0);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
