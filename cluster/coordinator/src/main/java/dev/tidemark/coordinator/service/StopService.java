package dev.tidemark.coordinator.service;

import dev.tidemark.consensus.RefusedException;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.StopPermits;
import dev.tidemark.coordinator.state.StopPermits.Permit;
import dev.tidemark.coordinator.state.StopPermits.Removal;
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
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which coordinators may be stopped or removed, so that all of that together leaves
 * service.
 */
public final class StopService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StopService.class);
  private static final long ROUND_MILLIS = 500;

  /** Ten minutes, and the one by which the cluster's age may be behind. */
  private static final long PERMIT_MILLIS = TimeUnit.MINUTES.toMillis(11);

  /** A permit's start, if the member did not answer. */
  private static final long UNKNOWN_START = 0;

  /** Throws if the member cannot be done without. */
  private interface Rule {
    void check(Map<String, NodeStatus> statuses, Set<String> leaving);
  }

  private final String cluster;
  private final Proposer proposer;
  private final Queries queries;
  private final NodeService node;
  private final VersionService versions;

  private final PermitAges ages;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("stop-permits"));

  public StopService(
      String cluster,
      Proposer proposer,
      Queries queries,
      NodeService node,
      VersionService versions,
      PermitAges ages) {
    this.cluster = cluster;
    this.ages = ages;
    this.proposer = proposer;
    this.queries = queries;
    this.node = node;
    this.versions = versions;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
  public void start() {
    thread.scheduleWithFixedDelay(this::dropUsedPermits, 0, ROUND_MILLIS, TimeUnit.MILLISECONDS);
  }

  public PermitAges ages() {
    return ages;
  }

  /** Blocks. Throws, with the reason, unless the member may stop. */
  public NodeStatus permit(String id) {
    grant(id, null, (statuses, leaving) -> StopRule.check(id, statuses.values(), leaving));
    return node.status();
  }

  /** Blocks. Removing one that is not a member succeeds, so that the call can be repeated. */
  public NodeStatus remove(String id) {
    List<String> members = node.settledMembers().stream().map(Member::id).toList();
    if (members.contains(id)) {
      dismiss(id, members, () -> node.remove(id));
    }
    return node.status();
  }

  private Removal removalOf(String id, List<String> members) {
    return new Removal(
        cluster, id, members.stream().filter(member -> !member.equals(id)).sorted().toList());
  }

  private void dismiss(String id, List<String> members, Runnable removal) {
    Removal begun = removalOf(id, members);
    // As a permit, so that an operator who asks meanwhile does not count on this member.
    Runnable withdraw =
        grant(id, begun, (statuses, leaving) -> checkRest(id, begun.rest(), statuses, leaving));
    try {
      removal.run();
    } catch (RefusedException e) {
      // A repeat of this call may have got there first.
      if (node.settledMembers().stream().anyMatch(member -> member.id().equals(id))) {
        withdraw.run();
        throw e;
      }
    }
  }

  /**
   * The old member leaves only once the new one is whole. But a dead one goes first if a majority
   * would otherwise need the newcomer, which could then not rejoin after a restart.
   */
  public NodeStatus replace(String id, Member member) {
    SubmissionRules.require(!id.equals(member.id()), "A replacement needs a new name");
    ClusterSetup.check(member);
    List<String> members = node.settledMembers().stream().map(Member::id).toList();
    if (members.contains(id) && !members.contains(member.id()) && goesFirst(id, members)) {
      node.requireFitToJoin(member);
      dismiss(id, members, () -> node.swap(id, member));
    }
    // An earlier attempt may have been cut short after the removal.
    boolean vacant =
        !members.contains(id) && removalOf(id, members).equals(queries.stopPermits().removal());
    node.add(member, vacant);
    return remove(id);
  }

  private boolean goesFirst(String id, List<String> members) {
    List<String> ready =
        node.statuses().values().stream()
            .filter(NodeStatus::ready)
            .map(NodeStatus::id)
            .filter(members::contains)
            .toList();
    return !ready.contains(id) && 2 * ready.size() == members.size() + 1;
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
  private Runnable grant(String id, @Nullable Removal removal, Rule rule) {
    versions.round();
    StopPermits before = Threads.await(proposer.read(queries::stopPermits));
    long ageMillis = queries.counters().ageMillis();
    Map<Permit, Long> stoodMillis = isAnyTimed(before) ? ages.longestMillis() : Map.of();
    Map<String, NodeStatus> statuses = node.statuses();
    List<Permit> standing =
        standing(before, stoodMillis, statuses)
            .filter(permit -> !permit.member().equals(id))
            .toList();
    rule.check(statuses, standing.stream().map(Permit::member).collect(Collectors.toSet()));
    // The log takes no permit yet, and a lost member that holds it back must be removable.
    if (!proposer.allows(ClusterVersion.PREVIOUS)) {
      return () -> {};
    }
    NodeStatus own = statuses.get(id);
    Permit granted =
        new Permit(id, own == null ? UNKNOWN_START : own.start(), ageMillis + PERMIT_MILLIS);
    store(
        before.version() + 1,
        Stream.concat(standing.stream(), Stream.of(granted)).toList(),
        removal != null && proposer.allows(StopPermits.WITH_REMOVAL) ? removal : before.removal());

    return () -> store(before.version() + 2, before.permits(), before.removal());
  }

  private void store(long version, List<Permit> permits, @Nullable Removal removal) {
    Threads.await(
        proposer.propose(new Command.PermitStop(new StopPermits(version, permits, removal))));
  }

  /** Before all the nodes that have timed a permit are restarted too. */
  private void dropUsedPermits() {
    try {
      ages.look();
      StopPermits before = queries.stopPermits();
      if (proposer.leads() && isAnyTimed(before)) {
        List<Permit> standing = standing(before, ages.longestMillis(), node.statuses()).toList();
        if (standing.size() < before.permits().size()) {
          store(before.version() + 1, standing, before.removal());
        }
      }
    } catch (RuntimeException e) {
      LOG.debug("The permits to stop will be looked at again", e);
    }
  }

  /** Whether a member that did not answer can be seen to have restarted only by its time up. */
  private boolean isAnyTimed(StopPermits permits) {
    List<String> members = node.status().members().stream().map(Member::id).toList();
    return permits.permits().stream()
        .anyMatch(permit -> permit.start() == UNKNOWN_START && members.contains(permit.member()));
  }

  /**
   * @param stoodMillis taken before the statuses
   */
  private Stream<Permit> standing(
      StopPermits permits, Map<Permit, Long> stoodMillis, Map<String, NodeStatus> statuses) {
    long ageMillis = queries.counters().ageMillis();
    return permits.permits().stream()
        .filter(permit -> ageMillis < permit.untilAgeMillis())
        .filter(
            permit ->
                !isBack(
                    permit, statuses.get(permit.member()), stoodMillis.getOrDefault(permit, 0L)));
  }

  private static boolean isBack(Permit permit, @Nullable NodeStatus status, long stoodMillis) {
    if (status == null || !status.ready()) {
      return false;
    }
    if (permit.start() != UNKNOWN_START) {
      return status.start() != permit.start();
    }
    // It may only have been slow.
    return status.upMillis() < stoodMillis;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
