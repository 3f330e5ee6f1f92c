package dev.tidemark.coordinator.service;

import dev.tidemark.consensus.LogStatus;
import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.consensus.gate.Position;
import dev.tidemark.coordinator.artifact.ChunkRepair;
import dev.tidemark.coordinator.artifact.LocalChunks;
import dev.tidemark.coordinator.artifact.Peers;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.Policy;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Routing;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.message.SubmissionRules;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * This node's view of itself, and changes to the set of coordinators. The log looks after its own
 * entries in such a change; this class makes sure that the jars stay on a majority too.
 */
public final class NodeService {
  private static final int ASK_MILLIS = 3_000;
  private static final long HEAL_MILLIS = TimeUnit.MINUTES.toMillis(25);

  private final Member self;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Peers peers;
  private final LocalChunks localChunks;
  private final ChunkRepair repair;
  private final PolicyService policies;
  private final Supplier<Optional<String>> obstacle;

  /** How often this node has removed each name, which can come back into use. */
  private final Map<String, Integer> removals = new ConcurrentHashMap<>();

  private final long start = new SecureRandom().nextLong();
  private final long startedAtMillis = Leadership.monotonicMillis();
  private final LongAdder chunkBytesSent = new LongAdder();

  /**
   * @param obstacle what else keeps this node from being ready
   */
  public NodeService(
      Member self,
      ReplicatedLog log,
      Proposer proposer,
      Peers peers,
      LocalChunks localChunks,
      ChunkRepair repair,
      PolicyService policies,
      Supplier<Optional<String>> obstacle) {
    this.obstacle = obstacle;
    this.policies = policies;
    this.self = self;
    this.log = log;
    this.proposer = proposer;
    this.peers = peers;
    this.localChunks = localChunks;
    this.repair = repair;
  }

  public Policy policy() {
    return policies.own();
  }

  public boolean canDirectClients() {
    return log.leader().isPresent() && log.status().hasCaughtUp();
  }

  public boolean awaitsFounding() {
    return log.status().phase() == LogStatus.Phase.UNFOUNDED;
  }

  public NodeStatus found() {
    log.found();
    return status();
  }

  /** The member that this node believes to lead, unless that is itself. */
  public Optional<Member> otherLeader() {
    return log.leader().map(Members::fromLog).filter(member -> !peers.isSelf(member));
  }

  public List<String> memberUrls() {
    return Members.of(log).stream().map(Member::url).toList();
  }

  /** Blocks. Calls the leader, which has heard from nobody, and so wants to know if anybody can. */
  public NodeStatus callLeader() {
    otherLeader()
        .ifPresent(leader -> peers.call(leader, Call.get("/v1/node").within(Routing.PROBE_MILLIS)));
    return status();
  }

  public NodeStatus status() {
    LogStatus status = log.status();
    String role =
        switch (status.phase()) {
          case REJOINING, CATCHING_UP -> "rejoining";
          case UNFOUNDED -> NodeStatus.UNFOUNDED;
          case HEALING, RECOVERED -> status.leader() ? "leader" : "follower";
          case STOPPED -> "out";
        };
    boolean recovered = status.phase() == LogStatus.Phase.RECOVERED;
    Optional<String> hindrance =
        localChunks.hasRoom()
            ? obstacle.get()
            : Optional.of("Its disk is nearly full, so it takes no more jars.");
    String leader = log.leader().map(member -> member.serviceAddress()).orElse(null);
    return new NodeStatus(
        self.id(),
        role,
        recovered && leader != null && repair.whole() && hindrance.isEmpty(),
        status.explanation() + hindrance.map(why -> " " + why).orElse(""),
        leader,
        Members.of(log),
        status.appliedIndex(),
        repair.missingChunks(),
        chunkBytesSent.sum(),
        localChunks.freeBytes(),
        ClusterVersion.CURRENT,
        start,
        Leadership.monotonicMillis() - startedAtMillis,
        log.landmark().map(Position::text).orElse(null));
  }

  /**
   * @param localOnly true for another coordinator, so that two never ask each other in a circle
   */
  public byte[] chunk(String sha256, boolean localOnly) {
    SubmissionRules.checkDigest(sha256);
    byte[] bytes = localOnly ? localChunks.readLocal(sha256) : localChunks.read(sha256);
    if (bytes == null) {
      if (!localOnly) {
        proposer.catchUp();
      }
      throw new ApiException(
          ApiError.Code.NOT_FOUND,
          "No coordinator that answers has a sound copy of chunk " + sha256);
    }
    chunkBytesSent.add(bytes.length);
    return bytes;
  }

  /** Blocks until the new member votes and holds every jar. */
  public NodeStatus add(Member member) {
    return add(member, false);
  }

  /**
   * @param vacant whether it only takes the place of the member that left last
   */
  NodeStatus add(Member member, boolean vacant) {
    ClusterSetup.check(member);
    int removedBefore = removals.getOrDefault(member.id(), 0);
    long term = log.status().term();
    if (!settledMembers().contains(member)) {
      requireFitToJoin(member);
      requireMajorityWithout(member);
      Threads.await(
          vacant ? log.fillVacancy(Members.toLog(member)) : log.addMember(Members.toLog(member)));
    }
    long giveUpMillis = Leadership.monotonicMillis() + HEAL_MILLIS;
    while (true) {
      boolean ready = ready(member);
      // The caller may be long gone. A later node of that name is not the one that it asked for.
      if (!proposer.leads() || log.status().term() != term) {
        throw proposer.notLeading();
      }
      if (removals.getOrDefault(member.id(), 0) != removedBefore) {
        throw new ApiException(
            ApiError.Code.CONFLICT, member.id() + " was removed before it had every jar");
      }
      if (ready) {
        return status();
      }
      if (Leadership.monotonicMillis() > giveUpMillis) {
        throw new ApiException(
            ApiError.Code.UNAVAILABLE, member.id() + " votes, but is still copying jars");
      }
      Threads.await(
          new CompletableFuture<Boolean>().completeOnTimeout(true, 200, TimeUnit.MILLISECONDS));
    }
  }

  /** A newcomer that restarts can rejoin only under a leader, or once every member answers. */
  private void requireMajorityWithout(Member newcomer) {
    List<String> members = Members.of(log).stream().map(Member::id).toList();
    Set<String> up = statuses().keySet();
    List<String> silent = members.stream().filter(id -> !up.contains(id)).toList();
    if (!silent.isEmpty() && 2 * (members.size() - silent.size()) <= members.size() + 1) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "A majority would need %s, and its restart would end service. First start, replace or remove %s."
              .formatted(newcomer.id(), String.join(" or ", silent)));
    }
  }

  /** Blocks. */
  void requireFitToJoin(Member member) {
    Optional<NodeStatus> joiner = ask(member).filter(status -> status.id().equals(member.id()));
    if (joiner.isEmpty()) {
      // Not bad input: it may be restarting, with an earlier attempt's admission on its disk.
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "No coordinator named %s answers at %s; start it first, and ask again"
              .formatted(member.id(), member.url()));
    }
    SubmissionRules.require(
        joiner.orElseThrow().knows(ClusterVersion.CURRENT),
        member.id() + " runs an older release than the leader; upgrade it first");
    policies.requireAlike(member);
  }

  /** Blocks. The members, once no change of them could still be undone. */
  List<Member> settledMembers() {
    proposer.requireLeader();
    return Threads.await(log.settledMembers()).stream().map(Members::fromLog).toList();
  }

  /** Blocks. {@link StopService} decides whether the rest can do without it. */
  void remove(String id) {
    removals.merge(id, 1, Integer::sum);
    Threads.await(log.removeMember(id));
  }

  /** Blocks. The same, and the other gets its vote. A dead member goes first. */
  void swap(String id, Member member) {
    removals.merge(id, 1, Integer::sum);
    Threads.await(log.replaceMember(id, Members.toLog(member)));
  }

  public NodeStatus declareGone(String id, String who) {
    Threads.await(log.declareGone(id, "declared gone by the holder of " + who));
    return status();
  }

  /** Blocks. What each coordinator that answers says of itself, by its id. */
  public Map<String, NodeStatus> statuses() {
    List<Member> members = Members.of(log);
    Map<String, NodeStatus> byId = new HashMap<>();
    Threads.map("node-status", members.size(), members, this::ask)
        .forEach(answer -> answer.ifPresent(status -> byId.put(status.id(), status)));
    return byId;
  }

  private boolean ready(Member member) {
    return ask(member).filter(NodeStatus::ready).isPresent();
  }

  private Optional<NodeStatus> ask(Member member) {
    return peers.isSelf(member)
        ? Optional.of(status())
        : peers
            .call(member, Call.get("/v1/node").within(ASK_MILLIS))
            .map(answer -> answer.as(NodeStatus.class));
  }
}
