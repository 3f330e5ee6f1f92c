package dev.tidemark.coordinator.http;

import com.fasterxml.jackson.core.JsonParser;
import dev.tidemark.coordinator.store.Descriptors;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.eclipse.jetty.util.IO;

/**
 * Bounds the memory that the bodies of requests and replies take, however many there are and
 * however slowly they travel.
 *
 * <p>A request's body arrives in memory while there is room, and otherwise in a file. From there it
 * is loaded under a budget of its own, which only whole requests hold. So slow callers do not keep
 * quick ones waiting.
 */
final class Bodies {
  /** A body of this size costs no more than its connection does, and those are bounded. */
  private static final int SMALL_BYTES = 16 << 10;

  /** About what a short string or a small record takes, with its place in a list. */
  private static final int BYTES_PER_TOKEN = 64;

  /** Where one request's body gathers. Its room is given back when the exchange ends. */
  interface Sink {
    void write(ByteBuffer bytes) throws IOException;

    CompletableFuture<byte[]> whole();
  }

  private final Path folder;
  private final BooleanSupplier diskHasRoom;
  private final Executor threads;
  private final Budget arriving;
  private final Budget loaded;
  private final Budget parsed;
  private final Budget leaving;
  private final Semaphore files = new Semaphore(Descriptors.SPOOLED_BODIES);

  /**
   * @param heapBytes a quarter of it goes to bodies, whose large arrays may take twice their size,
   *     and a quarter to the messages in them
   */
  Bodies(long heapBytes, Path folder, BooleanSupplier diskHasRoom, Executor threads) {
    this.folder = folder;
    this.diskHasRoom = diskHasRoom;
    this.threads = threads;
    arriving = new Budget(heapBytes / 16);
    loaded = new Budget(heapBytes / 16);
    parsed = new Budget(heapBytes / 4);
    leaving = new Budget(heapBytes / 8);
  }

  /**
   * @param declaredBytes negative if the request does not say
   * @param atEnd takes what must be done once the exchange has ended
   */
  Sink open(int declaredBytes, Consumer<Runnable> atEnd) throws IOException {
    int mostBytes = declaredBytes < 0 ? Limits.REQUEST_BYTES : declaredBytes;
    if (tryHold(arriving, mostBytes, atEnd)) {
      return inMemory(mostBytes);
    }
    if (!files.tryAcquire()) {
      throw new IOException("too many are arriving");
    }
    atEnd.accept(files::release);
    // Its name is gone as soon as it is open, so a crash leaves nothing behind.
    FileChannel file =
        FileChannel.open(
            folder.resolve(UUID.randomUUID() + ".request"),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    atEnd.accept(() -> IO.close(file));
    return inFile(file, atEnd);
  }

  /** Whether there is room to hold a reply until its caller has read it. */
  boolean mayReply(int bytes, Consumer<Runnable> atEnd) {
    return tryHold(leaving, bytes, atEnd);
  }

  /** Whether there is room for the objects of a JSON body, which can take many times its size. */
  boolean mayParse(byte[] json, Consumer<Runnable> atEnd) {
    return json.length <= SMALL_BYTES
        || tryHold(parsed, 2L * json.length + BYTES_PER_TOKEN * tokensIn(json), atEnd);
  }

  /** Up to the first mistake, where the route's own parser will stop too. */
  private static long tokensIn(byte[] json) {
    long tokens = 0;
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      while (parser.nextToken() != null) {
        tokens++;
      }
      return tokens;
    } catch (IOException malformed) {
      return tokens;
    }
  }

  private static boolean tryHold(Budget budget, long bytes, Consumer<Runnable> atEnd) {
    if (bytes <= SMALL_BYTES) {
      return true;
    }
    boolean taken = budget.tryTake(bytes);
    if (taken) {
      atEnd.accept(() -> budget.giveBack(bytes));
    }
    return taken;
  }

  private static Sink inMemory(int mostBytes) {
    ByteBuffer body = ByteBuffer.allocate(mostBytes);
    return new Sink() {
      @Override
      public void write(ByteBuffer bytes) {
        body.put(bytes);
      }

      @Override
      @SuppressWarnings("ByteBufferBackingArray") // It was allocated above.
      public CompletableFuture<byte[]> whole() {
        return CompletableFuture.completedFuture(
            body.hasRemaining() ? Arrays.copyOf(body.array(), body.position()) : body.array());
      }
    };
  }

  private Sink inFile(FileChannel file, Consumer<Runnable> atEnd) {
    return new Sink() {
      private int size;

      @Override
      public void write(ByteBuffer bytes) throws IOException {
        if (!diskHasRoom.getAsBoolean()) {
          throw new IOException("the disk is nearly full");
        }
        while (bytes.hasRemaining()) {
          size += file.write(bytes);
        }
      }

      @Override
      public CompletableFuture<byte[]> whole() {
        return loaded
            .take(size)
            .thenApplyAsync(
                granted -> {
                  atEnd.accept(() -> loaded.giveBack(size));
                  return load(file, size);
                },
                threads);
      }
    };
  }

  private static byte[] load(FileChannel file, int size) {
    try {
      return Channels.newInputStream(file.position(0)).readNBytes(size);
    } catch (IOException e) {
      throw noRoom(e);
    }
  }

  static ApiException noRoom(IOException cause) {
    return new ApiException(
        ApiError.Code.OVERLOADED, "There is no room for the request: " + cause.getMessage());
  }
}
