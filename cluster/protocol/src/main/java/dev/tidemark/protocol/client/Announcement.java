package dev.tidemark.protocol.client;

import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.jar.SplitJar;
import dev.tidemark.protocol.message.Chunks;
import dev.tidemark.protocol.message.Limits;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends ahead what a worker needs to begin: the jars' indexes, and the chunks with the job's own
 * package, or all that changed if those are few. Idle workers fetch those while the rest is
 * uploaded.
 *
 * <p>It is only a hint. All of it goes by digest, and a worker uses none that the accepted commit
 * and the leader's own index do not name.
 */
record Announcement(
    Failover failover,
    List<SplitJar> jars,
    String entryPoint,
    List<String> changed,
    Function<String, byte[]> chunks)
    implements Runnable {
  private static final int FEW_CHUNKS = 6;
  private static final int STREAMS = 4;

  @Override
  public void run() {
    try {
      Map<String, Supplier<byte[]>> first = firstNeeded();
      if (changed.size() <= FEW_CHUNKS) {
        changed.forEach(sha256 -> first.put(sha256, () -> chunks.apply(sha256)));
      }
      Chunks digests = new Chunks(first.keySet().stream().limit(Limits.EXPECTED_CHUNKS).toList());
      Threads.map(
          "announce",
          STREAMS,
          failover.call(Call.post("/v1/chunks/missing", digests)).as(Chunks.class).sha256(),
          sha256 ->
              failover.call(
                  Call.put("/v1/chunks/" + sha256, requireNonNull(first.get(sha256)).get())));
      failover.call(Call.post("/v1/chunks/expected", digests));
    } catch (RuntimeException e) {
      // The upload has ended, or will meet the same trouble.
    }
  }

  private Map<String, Supplier<byte[]>> firstNeeded() {
    String folder = entryPoint.substring(0, entryPoint.lastIndexOf('.') + 1).replace('.', '/');
    Map<String, Supplier<byte[]>> first = new LinkedHashMap<>();
    for (SplitJar jar : jars) {
      jar.index().parts().forEach((sha256, part) -> first.put(sha256, () -> part));
      jar.chunksOfManifestAnd(folder).stream()
          .limit(FEW_CHUNKS)
          .forEach(sha256 -> first.put(sha256, () -> chunks.apply(sha256)));
    }
    return first;
  }
}
