package dev.tidemark.coordinator.service;

import dev.tidemark.consensus.RefusedException;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.StopPermits;
import dev.tidemark.coordinator.state.StopPermits.Permit;
import dev.tidemark.protocol.client.StopRule;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.message.SubmissionRules;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which coordinators may be stopped or removed, so that all of that together leaves
 * service.
 */
public final class StopService {
  private static final long PERMIT_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** A permit's start, if the member did not answer. */
  private static final long UNKNOWN_START = 0;

  /** Throws if the member cannot be done without. */
  private interface Rule {
    void check(Map<String, NodeStatus> statuses, Set<String> leaving);
  }

  private final Proposer proposer;
  private final Queries queries;
  private final NodeService node;
  private final VersionService versions;

  /** By this node's clock, a time at which each permit had already been given. */
  private final Map<Permit, Long> seenAtMillis = new ConcurrentHashMap<>();

  public StopService(
      Proposer proposer, Queries queries, NodeService node, VersionService versions) {
    this.proposer = proposer;
    this.queries = queries;
    this.node = node;
    this.versions = versions;
  }

  /** Blocks. Throws, with the reason, unless the member may stop. */
  public NodeStatus permit(String id) {
    grant(id, (statuses, leaving) -> StopRule.check(id, statuses.values(), leaving));
    return node.status();
  }

  /** Blocks. Removing one that is not a member succeeds, so that the call can be repeated. */
  public NodeStatus remove(String id) {
    List<String> members = node.settledMembers().stream().map(Member::id).toList();
    if (members.contains(id)) {
      List<String> rest = members.stream().filter(member -> !member.equals(id)).toList();
      // As a permit, so that an operator who asks meanwhile does not count on this member.
      Runnable withdraw = grant(id, (statuses, leaving) -> checkRest(id, rest, statuses, leaving));
      try {
        node.remove(id);
      } catch (RefusedException e) {
        // A repeat of this call may have got there first.
        if (node.settledMembers().stream().anyMatch(member -> member.id().equals(id))) {
          withdraw.run();
          throw e;
        }
      }
    }
    return node.status();
  }

  /** The old member leaves only once the new one is whole. */
  public NodeStatus replace(String id, Member member) {
    SubmissionRules.require(!id.equals(member.id()), "A replacement needs a new name");
    node.add(member);
    return remove(id);
  }

  private static void checkRest(
      String id, List<String> rest, Map<String, NodeStatus> statuses, Set<String> leaving) {
    long staying =
        statuses.values().stream()
            .filter(
                status ->
                    status.ready() && rest.contains(status.id()) && !leaving.contains(status.id()))
            .count();
    if (staying <= rest.size() / 2) {
      List<String> told = rest.stream().filter(leaving::contains).toList();
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "Without "
              + id
              + ", no majority of the coordinators would be up and hold every jar"
              + (told.isEmpty()
                  ? ""
                  : ". Somebody was told that " + String.join(" and ", told) + " may stop."));
    }
  }

  /** Returns a way to take the permit back. */
  private Runnable grant(String id, Rule rule) {
    versions.round();
    StopPermits before = Threads.await(proposer.read(queries::stopPermits));
    long ageMillis = queries.counters().ageMillis();
    long askedAtMillis = Leadership.monotonicMillis();
    seenAtMillis.keySet().retainAll(before.permits());
    before.permits().forEach(permit -> seenAtMillis.putIfAbsent(permit, askedAtMillis));
    Map<String, NodeStatus> statuses = node.statuses();
    List<Permit> standing =
        before.permits().stream()
            .filter(permit -> !permit.member().equals(id) && ageMillis < permit.untilAgeMillis())
            .filter(permit -> !isBack(permit, statuses.get(permit.member()), askedAtMillis))
            .toList();
    rule.check(statuses, standing.stream().map(Permit::member).collect(Collectors.toSet()));
    // The log takes no permit yet, and a lost member that holds it back must be removable.
    if (!proposer.allows(ClusterVersion.PREVIOUS)) {
      return () -> {};
    }
    NodeStatus own = statuses.get(id);
    Permit granted =
        new Permit(id, own == null ? UNKNOWN_START : own.start(), ageMillis + PERMIT_MILLIS);
    store(before.version() + 1, Stream.concat(standing.stream(), Stream.of(granted)).toList());
    seenAtMillis.put(granted, Leadership.monotonicMillis());
    return () -> store(before.version() + 2, before.permits());
  }

  private void store(long version, List<Permit> permits) {
    Threads.await(proposer.propose(new Command.PermitStop(new StopPermits(version, permits))));
  }

  private boolean isBack(Permit permit, @Nullable NodeStatus status, long askedAtMillis) {
    if (status == null || !status.ready()) {
      return false;
    }
    if (permit.start() != UNKNOWN_START) {
      return status.start() != permit.start();
    }
    // It may only have been slow.
    long permitAgeMillis = askedAtMillis - seenAtMillis.getOrDefault(permit, askedAtMillis);
    return status.upMillis() < permitAgeMillis;
  }
}
