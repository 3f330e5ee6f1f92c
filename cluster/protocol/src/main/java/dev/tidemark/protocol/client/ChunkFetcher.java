package dev.tidemark.protocol.client;

import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.http.Transport;
import dev.tidemark.protocol.jar.ChunkStore;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.SourceRequest;
import dev.tidemark.protocol.security.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Fetches chunks, from other workers where the leader's tracker knows of some.
 *
 * <p>Chunks are asked for a few at a time and in random order, so each worker is early for some
 * chunks and late for others, and the uploading is spread over all of them. A source may itself be
 * still fetching the chunk, and then holds the request; sources are always earlier askers, so such
 * waits form no cycle.
 */
final class ChunkFetcher implements AutoCloseable {
  private static final int MOST_CHUNKS_PER_ASK = 8;
  private static final int MOST_CHUNKS_TOLD = 256;
  private static final int LANES = 4;
  private static final int PEER_ROUNDS = 3;
  private static final int COORDINATOR_MILLIS = 20_000;
  private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Ways ways;
  private final ChunkStore store;
  private final @Nullable String worker;
  private final @Nullable Transport peers;
  private final @Nullable ChunkServer server;
  private final Map<String, CompletableFuture<Boolean>> arriving = new ConcurrentHashMap<>();
  private final Map<String, Long> failedAtNanos = new ConcurrentHashMap<>();

  /** Chunks that have come, of which the tracker has yet to hear. */
  private final BlockingQueue<String> untold = new ArrayBlockingQueue<>(MOST_CHUNKS_TOLD);

  ChunkFetcher(ClusterClient client, ChunkStore store, @Nullable String worker, int port)
      throws IOException {
    ways = client.ways();
    this.store = store;
    this.worker = worker;
    ClusterFile file = client.file();
    if (worker == null || file.workerAuthority() == null) {
      peers = null;
      server = null;
    } else {
      SSLContext tls = ChunkServer.tls(file);
      server = new ChunkServer(tls, file.coordinators(), port, this::serve);
      peers = ChunkServer.dialler(tls);
    }
  }

  /** Brings in those of the chunks that are absent. */
  void fetch(List<String> digests) {
    List<String> absent = new ArrayList<>(digests.stream().filter(d -> !store.has(d)).toList());
    Collections.shuffle(absent);
    List<List<String>> asks = new ArrayList<>();
    for (int i = 0, each; i < absent.size(); i += each) {
      // The first asks are small, since the tracker does not know yet which workers are slow.
      each = Math.min(MOST_CHUNKS_PER_ASK, 1 + asks.size() / 2);
      // Sorted, so that a source and those who wait for it get to a chunk at about the same time.
      asks.add(absent.subList(i, Math.min(absent.size(), i + each)).stream().sorted().toList());
    }
    Threads.map("chunk-fetch", LANES, asks, this::fetchSome);
    if (!untold.isEmpty()) {
      try {
        sources(List.of());
      } catch (ApiException e) {
        // The chunks are here all the same, and the tracker only loses a hint.
      }
    }
  }

  /** Reads a chunk, and fetches it again if it is damaged or gone. */
  byte[] read(String sha256) {
    try {
      for (int attempt = 0; attempt < 3; attempt++) {
        byte[] bytes = serve(sha256);
        if (bytes != null) {
          return bytes;
        }
        fetchSome(List.of(sha256));
      }
      throw new IOException("The disk does not keep chunk " + sha256);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte @Nullable [] serve(String sha256) throws IOException {
    CompletableFuture<Boolean> underWay = arriving.get(sha256);
    if (underWay != null) {
      Threads.await(underWay);
    }
    return store.read(sha256);
  }

  private boolean fetchSome(List<String> digests) {
    List<String> mine =
        digests.stream()
            .filter(
                d -> !store.has(d) && arriving.putIfAbsent(d, new CompletableFuture<>()) == null)
            .collect(Collectors.toCollection(ArrayList::new));
    try {
      for (int round = 0; round <= PEER_ROUNDS && !mine.isEmpty(); round++) {
        List<String> wanted = List.copyOf(mine);
        List<List<String>> sources =
            round < PEER_ROUNDS ? sources(wanted) : Collections.nCopies(wanted.size(), List.of());
        for (int i = 0; i < wanted.size(); i++) {
          String sha256 = wanted.get(i);
          if (sources.get(i).isEmpty()
              ? fromCoordinator(sha256)
              : fromPeers(sha256, sources.get(i))) {
            mine.remove(sha256);
            untold.offer(sha256);
            requireNonNull(arriving.remove(sha256)).complete(true);
          }
        }
      }
      return mine.isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      mine.forEach(sha256 -> requireNonNull(arriving.remove(sha256)).complete(false));
    }
  }

  private List<List<String>> sources(List<String> digests) {
    if (worker == null || server == null) {
      return Collections.nCopies(digests.size(), List.of());
    }
    failedAtNanos.values().removeIf(atNanos -> System.nanoTime() - atNanos > SHUN_NANOS);
    List<String> got = new ArrayList<>();
    untold.drainTo(got);
    var request =
        new SourceRequest(worker, server.port(), digests, List.copyOf(failedAtNanos.keySet()), got);
    return ways.call(Call.post("/v1/chunks/sources", request))
        .as(SourceRequest.Reply.class)
        .sources();
  }

  private boolean fromPeers(String sha256, List<String> urls) throws IOException {
    for (String url : urls) {
      if (!failedAtNanos.containsKey(url)) {
        if (store.put(sha256, ChunkServer.ask(requireNonNull(peers), url, sha256))) {
          return true;
        }
        failedAtNanos.put(url, System.nanoTime());
      }
    }
    return false;
  }

  private boolean fromCoordinator(String sha256) throws IOException {
    return store.put(
        sha256, ways.apart(Call.get("/v1/chunks/" + sha256).within(COORDINATOR_MILLIS)).body());
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
    if (peers != null) {
      peers.close();
    }
  }
}
