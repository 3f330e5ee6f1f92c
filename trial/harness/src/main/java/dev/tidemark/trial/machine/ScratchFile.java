package dev.tidemark.trial.machine;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.determinism.runtime.Troubles;
import dev.tidemark.taps.BlockSums;
import dev.tidemark.taps.Scratch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A trial's spill file, made when it is first needed. On Unix it is unlinked as it is opened, so
 * not even a killed runner leaves it behind. It is read and written in whole blocks, each with a
 * checksum.
 */
public final class ScratchFile implements Scratch, AutoCloseable {
  /** A worker tells these files from the job's by it. */
  public static final String SUFFIX = ".tidemark-spill";

  private static final int BLOCK_BYTES = 2_048;
  private static final int WINDOW_BYTES = 33 * BLOCK_BYTES;

  interface Opener {
    FileChannel open() throws IOException;
  }

  private interface Access {
    void run(FileChannel channel) throws IOException;
  }

  private final List<ScratchFile> others = new ArrayList<>();
  private final BlockSums sums = new BlockSums(BLOCK_BYTES);
  private final Opener opener;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private @Nullable FileChannel file;
  private long end;

  public ScratchFile() {
    this(
        () ->
            FileChannel.open(Files.createTempFile("trial", SUFFIX), READ, WRITE, DELETE_ON_CLOSE));
  }

  ScratchFile(Opener opener) {
    this.opener = opener;
  }

  @Override
  public void write(long position, ByteBuffer bytes) {
    access(
        channel -> {
          for (long next = position; bytes.hasRemaining(); ) {
            next += writeSome(channel, next, bytes);
          }
        });
  }

  private int writeSome(FileChannel channel, long position, ByteBuffer bytes) throws IOException {
    int offset = (int) (position % BLOCK_BYTES);
    long start = position - offset;
    int count = Math.min(bytes.remaining(), WINDOW_BYTES - offset);
    int length = wholeBlocks(offset + count);
    if (count < length) {
      load(channel, start, length);
    }
    window.clear().put(offset, bytes, bytes.position(), count);
    bytes.position(bytes.position() + count);

    for (int at = 0; at < length; at += BLOCK_BYTES) {
      sums.seal((start + at) / BLOCK_BYTES, window.slice(at, BLOCK_BYTES));
    }
    for (window.limit(length); window.hasRemaining(); ) {
      channel.write(window, start + window.position());
    }
    end = Math.max(end, position + count);
    return count;
  }

  @Override
  public void read(long position, ByteBuffer into) {
    access(
        channel -> {
          while (into.hasRemaining() && position + into.position() < end) {
            long next = position + into.position();
            int offset = (int) (next % BLOCK_BYTES);
            int count =
                (int) Math.min(end - next, Math.min(into.remaining(), WINDOW_BYTES - offset));
            load(channel, next - offset, wholeBlocks(offset + count));
            into.put(window.slice(offset, count));
          }
        });
  }

  /** Fills the window's start with these blocks, and checks them. Past the file's end are zeros. */
  private void load(FileChannel channel, long start, int length) throws IOException {
    window.clear().limit(length);
    for (int read = 0; window.hasRemaining() && read >= 0; ) {
      read = channel.read(window, start + window.position());
    }
    window.put(new byte[window.remaining()]);
    for (int at = 0; at < length; at += BLOCK_BYTES) {
      sums.check((start + at) / BLOCK_BYTES, window.slice(at, BLOCK_BYTES));
    }
  }

  private static int wholeBlocks(int bytes) {
    return (bytes + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
  }

  @Override
  public Scratch another() {
    others.add(new ScratchFile(opener));
    return others.get(others.size() - 1);
  }

  @Override
  public void close() {
    others.forEach(ScratchFile::close);
    if (file != null) {
      access(FileChannel::close);
    }
  }

  private void access(Access access) {
    Sandbox.runExempt(
        () -> {
          try {
            if (file == null) {
              file = opener.open();
              window = ByteBuffer.allocate(WINDOW_BYTES);
            }
            access.run(file);
          } catch (IOException e) {
            Troubles.note(e);
            throw new MachineFailure("cannot use a scratch file", e);
          }
        });
  }
}
