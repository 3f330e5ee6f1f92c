package dev.tidemark.coordinator.artifact;

import dev.tidemark.coordinator.state.Counters;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.store.Descriptors;
import dev.tidemark.coordinator.store.DiskRoom;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.jar.ChunkStore;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.SubmissionRules;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's chunks. A chunk is kept while a commit uses it or a pin holds it.
 *
 * <p>A pin bridges the time between this node vouching for a chunk and applying the submit that
 * uses it. It is counted in the log's epochs, not in time: the log refuses a submit whose vouching
 * is {@link Counters#VOUCHED_EPOCHS} old, and a pin lasts twice that, so however far this node lags
 * it applies the submit before it lets the chunk go.
 */
public final class LocalChunks {
  private static final int FETCH_MILLIS = 10_000;

  /** The steps of one submission need not each read a chunk. */
  private static final long TRUSTED_NANOS = TimeUnit.SECONDS.toNanos(5);

  final ChunkStore store;

  private final DiskRoom room;
  private final Queries queries;
  private final Peers peers;
  private final Consumer<IOException> onDiskFailure;
  private final Map<String, Long> pinnedAtEpoch = new ConcurrentHashMap<>();

  /** When this process last wrote a pinned chunk, or read it whole. */
  private final Map<String, Long> soundAtNanos = new ConcurrentHashMap<>();

  private final Map<String, CompletableFuture<Boolean>> arriving = new ConcurrentHashMap<>();
  private final Set<String> missing = ConcurrentHashMap.newKeySet();
  private final AtomicInteger backups = new AtomicInteger();

  public LocalChunks(
      Path folder, DiskRoom room, Queries queries, Peers peers, Consumer<IOException> onDiskFailure)
      throws IOException {
    this.room = room;
    this.queries = queries;
    this.peers = peers;
    this.onDiskFailure = onDiskFailure;
    store = new ChunkStore(folder, true);
  }

  /** Keeps an uploaded chunk. */
  public void put(String sha256, byte[] bytes, long epoch) {
    if (!hasRoom()) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE, "The leader's disk is nearly full, so it takes no more jars");
    }
    pin(sha256, epoch);
    SubmissionRules.require(
        write(sha256, bytes), "The chunk's bytes do not have the digest " + sha256);
    soundAtNanos.put(sha256, System.nanoTime());
  }

  /** Sound or not. */
  public boolean has(String sha256) {
    return store.has(sha256);
  }

  public boolean hasRoom() {
    return room.takesJars();
  }

  public long freeBytes() {
    return room.freeBytes();
  }

  private boolean write(String sha256, byte[] bytes) {
    try {
      return store.put(sha256, bytes);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  /** Null if this node has no sound copy; it will then get one. */
  public byte @Nullable [] readLocal(String sha256) {
    try {
      byte[] bytes = store.read(sha256);
      if (bytes == null) {
        soundAtNanos.remove(sha256);
        if (queries.usesChunk(sha256)) {
          missing.add(sha256);
        }
      }
      return bytes;
    } catch (IOException e) {
      throw failed(e);
    }
  }

  /** For a chunk of a submission, which the client can send again. */
  public byte[] readPinned(String sha256) {
    byte[] bytes = read(sha256);
    if (bytes == null) {
      throw new ApiException(
          ApiError.Code.CHUNKS_MISSING, "Chunk " + sha256 + " has been lost since its upload");
    }
    return bytes;
  }

  /** Null only if no coordinator that answers has a sound copy. */
  public byte @Nullable [] read(String sha256) {
    byte[] bytes = readLocal(sha256);
    return bytes == null && fetch(sha256, null) ? readLocal(sha256) : bytes;
  }

  /** As {@link #read}, but turns the caller away for now if there is none. */
  public byte[] readSomewhere(String sha256) {
    byte[] bytes = read(sha256);
    if (bytes == null) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE, "No coordinator that answers has chunk " + sha256);
    }
    return bytes;
  }

  /** Pins a chunk, and returns whether a sound copy is here. */
  public boolean pinIfSound(String sha256, long epoch) {
    pin(sha256, epoch);
    Long checkedAt = soundAtNanos.get(sha256);
    if (checkedAt != null && System.nanoTime() - checkedAt < TRUSTED_NANOS && store.has(sha256)) {
      return true;
    }
    boolean here = readLocal(sha256) != null;
    if (here) {
      soundAtNanos.put(sha256, System.nanoTime());
    }
    return here;
  }

  private synchronized void pin(String sha256, long epoch) {
    pinnedAtEpoch.merge(sha256, epoch, Math::max);
  }

  /**
   * Copies a chunk from another coordinator, the named one first. Concurrent callers share a copy
   * only if they name the same, so a submit never waits for one from a follower that has stopped.
   */
  boolean fetch(String sha256, @Nullable String preferred) {
    String copy = sha256 + " " + preferred;
    CompletableFuture<Boolean> mine = new CompletableFuture<>();
    CompletableFuture<Boolean> theirs = arriving.putIfAbsent(copy, mine);
    if (theirs != null) {
      return Threads.await(theirs);
    }
    try {
      List<Member> others = peers.likeliestFirst();
      others.sort(Comparator.comparing(member -> !member.id().equals(preferred)));
      boolean here = store.has(sha256);
      for (int i = 0; i < others.size() && !here && hasRoom(); i++) {
        here =
            peers
                .call(others.get(i), Call.get("/v1/replica/chunks/" + sha256).within(FETCH_MILLIS))
                .map(answer -> write(sha256, answer.body()))
                .orElse(false);
        if (here && pinnedAtEpoch.containsKey(sha256)) {
          soundAtNanos.put(sha256, System.nanoTime());
        }
      }
      mine.complete(here);
      return here;
    } finally {
      arriving.remove(copy);
      mine.complete(false);
    }
  }

  void sync() {
    try {
      store.sync();
    } catch (IOException e) {
      throw failed(e);
    }
  }

  /** Chunks that commits use and this node lacks. */
  Set<String> missing() {
    return missing;
  }

  /** Deletes the chunks of cut uploads and of expired commits. */
  void sweep() throws IOException {
    long epoch = queries.counters().epoch();
    for (String sha256 : store.digests()) {
      if (!queries.usesChunk(sha256)) {
        deleteUnlessPinned(sha256, epoch);
      }
    }
    for (Map.Entry<String, Long> pin : Map.copyOf(pinnedAtEpoch).entrySet()) {
      if (lapsed(pin.getValue(), epoch)
          && backups.get() == 0
          && pinnedAtEpoch.remove(pin.getKey(), pin.getValue())) {
        soundAtNanos.remove(pin.getKey());
      }
    }
  }

  /** A chunk with no pin may have had one before a restart, so it gets one now. */
  private synchronized void deleteUnlessPinned(String sha256, long epoch) throws IOException {
    if (lapsed(pinnedAtEpoch.computeIfAbsent(sha256, s -> epoch), epoch) && backups.get() == 0) {
      store.delete(sha256);
    }
  }

  public static boolean lapsed(long pinnedAt, long epoch) {
    return epoch - pinnedAt > 2L * Counters.VOUCHED_EPOCHS;
  }

  /** Nothing is swept until the result is closed. */
  Closeable holdAll() {
    backups.incrementAndGet();
    return backups::decrementAndGet;
  }

  private ApiException failed(IOException e) {
    if (Descriptors.ranOut(e)) {
      return new ApiException(ApiError.Code.OVERLOADED, String.valueOf(e.getMessage()));
    }
    if (!Thread.currentThread().isInterrupted()) {
      onDiskFailure.accept(e);
    }
    return new ApiException(
        ApiError.Code.UNAVAILABLE, "This coordinator's disk has failed: " + e.getMessage());
  }
}
