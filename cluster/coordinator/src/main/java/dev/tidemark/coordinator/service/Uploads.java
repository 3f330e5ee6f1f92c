package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.artifact.LocalChunks;
import dev.tidemark.coordinator.state.Ownership;
import dev.tidemark.coordinator.state.Queries;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Which team has lately sent this node which chunks. A digest is no secret, so a team may name a
 * chunk only if it has sent the bytes, or may read them anyway. After an election it sends them
 * again.
 */
public final class Uploads {
  private record Sent(List<String> teams, String sha256) {}

  private final Queries queries;
  private final Ownership ownership;
  private final Map<Sent, Long> sentAtEpoch = new ConcurrentHashMap<>();
  private final AtomicLong prunedAtEpoch = new AtomicLong();

  public Uploads(Queries queries, Ownership ownership) {
    this.queries = queries;
    this.ownership = ownership;
  }

  public void note(List<String> teams, String sha256) {
    long epoch = queries.counters().epoch();
    if (prunedAtEpoch.getAndSet(epoch) != epoch) {
      sentAtEpoch.values().removeIf(sentAt -> LocalChunks.lapsed(sentAt, epoch));
    }
    sentAtEpoch.put(new Sent(teams, sha256), epoch);
  }

  /** A long upload asks again what is missing, and so keeps what it has sent. */
  public void renew(List<String> teams, List<String> chunks) {
    long epoch = queries.counters().epoch();
    chunks.forEach(sha256 -> sentAtEpoch.replace(new Sent(teams, sha256), epoch));
  }

  /** Those that the team must send, even if the cluster has them. */
  public Set<String> unproved(List<String> teams, List<String> chunks) {
    return ownership.closedTo(
        teams,
        chunks.stream()
            .filter(sha256 -> !sentAtEpoch.containsKey(new Sent(teams, sha256)))
            .toList());
  }

  /** From now on the team has them through its pipeline, and loses them with it. */
  public void submitted(List<String> teams, List<String> chunks) {
    chunks.stream()
        .map(sha256 -> new Sent(teams, sha256))
        .filter(sent -> sentAtEpoch.containsKey(sent) && queries.usesChunk(sent.sha256))
        .forEach(sentAtEpoch::remove);
  }
}
