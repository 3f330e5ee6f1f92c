package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.artifact.Peers;
import dev.tidemark.coordinator.state.Effects;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.StopPermits.Permit;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * For how long each yes of {@code may-stop} has stood, at least. Every node times them from when it
 * applied them, by its own monotonic clock, so that the answer outlives a leader.
 */
public final class PermitAges implements Effects.Listener {
  private static final int ASK_MILLIS = 3_000;

  /** One node has known of a permit for so long. */
  public record Age(Permit permit, long millis) {}

  /** All that one node knows of. */
  public record All(List<Age> ages) {}

  private final Queries queries;
  private final Peers peers;
  private final Map<Permit, Long> seenAtMillis = new HashMap<>();

  public PermitAges(Queries queries, Peers peers) {
    this.queries = queries;
    this.peers = peers;
  }

  @Override
  public void applied(Effects effects) {
    if (effects.runs().isEmpty()) {
      look();
    }
  }

  @Override
  public void replaced() {
    look();
  }

  synchronized void look() {
    List<Permit> permits = queries.stopPermits().permits();
    seenAtMillis.keySet().retainAll(permits);
    permits.forEach(permit -> seenAtMillis.putIfAbsent(permit, Leadership.monotonicMillis()));
  }

  public synchronized All own() {
    long nowMillis = Leadership.monotonicMillis();
    return new All(
        seenAtMillis.entrySet().stream()
            .map(seen -> new Age(seen.getKey(), nowMillis - seen.getValue()))
            .toList());
  }

  /** Blocks. The longest that any member that answers has known of each. */
  Map<Permit, Long> longestMillis() {
    Call ask = Call.get("/v1/replica/permits").within(ASK_MILLIS);
    Stream<All> others =
        Threads.map("permit-ages", 8, peers.others(), member -> peers.call(member, ask)).stream()
            .flatMap(Optional::stream)
            .map(answer -> answer.as(All.class));
    return Stream.concat(others, Stream.of(own()))
        .flatMap(all -> all.ages.stream())
        .collect(Collectors.toMap(Age::permit, Age::millis, Math::max));
  }
}
