package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.FleetSize;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.message.Workers;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The live workers. Times here are by the leader's monotonic clock. */
final class Fleet {
  /** Every live worker has found a new leader by then. */
  static final long MUSTER_MILLIS = 3_000;

  static final long SILENCE_MILLIS = 4_000;
  private static final int WORKERS = 20_000;

  /** A fleet that has been smaller for so long has shrunk, and nobody is merely away. */
  private static final long MEMORY_MILLIS = 3_600_000;

  /**
   * Goodbyes shrink the usual fleet to no fewer. Or a sick machine would be believed alone whenever
   * the sound ones restart, or if it is the first to come after a night without any.
   */
  private static final int FEWEST_AFTER_GOODBYES = Witnesses.CERTAIN;

  static final int STARTS_PER_TURN = 10;
  private static final double SHORTEST_TURN_MILLIS = 10_000;

  private final Map<String, WorkerState> agents = new LinkedHashMap<>();

  /**
   * The processes that said goodbye last. A late message of one must not pass for a second machine.
   */
  private final Set<WorkerInfo> departed = new LinkedHashSet<>();

  /** By name, in the order in which they went silent. Only people read it. */
  private final Map<String, Silence> lost = new LinkedHashMap<>();

  private record Silence(WorkerInfo info, long sinceMillis) {}

  private final Pulse pulse;
  private long musteredAtMillis;
  private int joined;
  private int slots;
  private double trialMillis;
  private StartCost start = StartCost.UNMEASURED;
  private final Set<String> harnesses = new HashSet<>();
  private FleetSize usual;
  private long usualAtMillis;
  private Trust trust = Trust.UNSTATED;
  private Set<String> distrusted = Set.of();

  /**
   * @param hasPast whether there may be workers that an earlier leader knew
   */
  Fleet(boolean hasPast, FleetSize usual, long nowMillis) {
    this.usual = usual;
    pulse = new Pulse(nowMillis);
    usualAtMillis = nowMillis;
    musteredAtMillis = nowMillis + (hasPast ? MUSTER_MILLIS : 0);
  }

  WorkerState hear(WorkerInfo info, long nowMillis) {
    if (departed.contains(info)) {
      throw new ApiException(ApiError.Code.CONFLICT, "Worker " + info.id() + " has said goodbye");
    }
    WorkerState agent = agents.get(info.id());
    if (agent == null) {
      SubmissionRules.limit("The cluster", agents.size() + 1L, WORKERS, "workers");
      agent = new WorkerState(info, ++joined, nowMillis);
      agents.put(info.id(), agent);
      lost.remove(info.id());
    } else {
      agent.namesakes.admit(agent.info, info, nowMillis);
      if (agent.info.process() != info.process()) {
        agent.leaving = false;
      }
      slots -= agent.info.slots();
    }
    slots += info.slots();
    agent.info = info;
    agent.distrusted = distrusted.contains(info.machine());
    agent.heardAtMillis = nowMillis;
    agent.heardAtRound = pulse.rounds(agents.size(), nowMillis);
    return agent;
  }

  WorkerState hearHeartbeat(WorkerInfo info, long nowMillis) {
    pulse.beat(agents.size());
    return hear(info, nowMillis);
  }

  void follow(Trust stated) {
    trust = stated;
    distrusted = Set.copyOf(trust.distrusted());
    all().forEach(agent -> agent.distrusted = distrusted.contains(agent.machine()));
  }

  /** How many machines must see a failure. */
  int witnesses() {
    return trust.witnesses();
  }

  /** Whether one witness was to do only until now. */
  boolean isNoLongerAlone() {
    return trust.whileAlone()
        && all().stream().map(WorkerState::machine).distinct().limit(2).count() == 2;
  }

  Set<String> distrusted() {
    return distrusted;
  }

  /** Takes a goodbye. Null if that process is not here, as when the goodbye is repeated. */
  @Nullable WorkerState remove(WorkerInfo info) {
    if (departed.add(info) && departed.size() > WORKERS) {
      departed.remove(departed.iterator().next());
    }
    WorkerState agent = agents.get(info.id());
    if (agent == null || agent.info.process() != info.process()) {
      return null;
    }
    forget(agent);
    if (usual.workers() > FEWEST_AFTER_GOODBYES) {
      usual = new FleetSize(usual.workers() - 1, usual.heapMebibytes(), usual.stallSeconds());
    }
    return agent;
  }

  private void forget(WorkerState agent) {
    agents.remove(agent.id);
    slots -= agent.info.slots();
    agent.serve(null);
  }

  List<WorkerState> removeSilent(long nowMillis) {
    double round = pulse.rounds(agents.size(), nowMillis);
    List<WorkerState> silent =
        agents.values().stream()
            .filter(a -> Pulse.isSilence(nowMillis - a.heardAtMillis, round - a.heardAtRound))
            .toList();
    for (WorkerState agent : silent) {
      forget(agent);
      lost.put(agent.id, new Silence(agent.info, agent.heardAtMillis));
    }
    for (var oldest = lost.values().iterator(); oldest.hasNext(); oldest.remove()) {
      if (nowMillis - oldest.next().sinceMillis <= MEMORY_MILLIS && lost.size() <= WORKERS) {
        break;
      }
    }
    if (agents.size() < silent.size()) {
      // Most went silent at once, so it may be this node that was paused or cut off.
      musteredAtMillis = nowMillis + MUSTER_MILLIS;
    }
    return silent;
  }

  /** Brings {@link #usual} up to date. */
  void measure(long nowMillis) {
    harnesses.clear();
    all().forEach(agent -> harnesses.add(agent.info.harness()));
    FleetSize live =
        FleetSize.of(
            all().stream().filter(agent -> !agent.leaving).map(agent -> agent.info).toList());
    usual = nowMillis - usualAtMillis > MEMORY_MILLIS ? live : usual.max(live);
    // After a night without workers, the first to come back is not the whole fleet.
    if (usual.equals(live) || agents.isEmpty()) {
      usualAtMillis = nowMillis;
    }
  }

  /** The most that the cluster has lately had at once, under this leader or an earlier one. */
  FleetSize usual() {
    return usual;
  }

  /** Whether nearly all the usual workers are here. */
  boolean nobodyIsAway() {
    return usual.isNearlyAll(agents.size());
  }

  /** Whether no more than a few workers have been silent since then. */
  boolean allHeardSince(long sinceMillis) {
    return usual.isNearlyAll(
        all().stream().filter(agent -> agent.heardAtMillis >= sinceMillis).count());
  }

  /** As of the last {@link #measure}. */
  boolean hasHarness(String harness) {
    return harnesses.contains(harness);
  }

  /** False during an upgrade of the workers. */
  boolean everyMachineHas(String harness) {
    return all().stream().allMatch(agent -> agent.info.harness().equals(harness));
  }

  /** Whether a worker that is not known can be taken not to exist. */
  boolean mustered(long nowMillis) {
    return nowMillis >= musteredAtMillis;
  }

  @Nullable WorkerState get(String id) {
    return agents.get(id);
  }

  /** False for one that went silent, even if a worker of its name has come back. */
  boolean has(WorkerState agent) {
    return agent.equals(agents.get(agent.id));
  }

  Collection<WorkerState> all() {
    return agents.values();
  }

  int slots() {
    return Math.max(1, slots);
  }

  /** The median over the workers, since any one may just have run a cold or costly trial. */
  double typicalTrialMillis() {
    double[] known =
        agents.values().stream()
            .mapToDouble(agent -> agent.trialMillis)
            .filter(millis -> millis > 0)
            .sorted()
            .toArray();
    return known.length == 0 ? 0 : known[known.length / 2];
  }

  void runs(double meanTrialMillis) {
    trialMillis = meanTrialMillis;
  }

  void measured(StartCost cost) {
    start = cost;
  }

  /** What a new runner has cost a slot lately. */
  StartCost start() {
    return start;
  }

  double startMillis() {
    return start.millis();
  }

  /**
   * Over how long a debt of CPU time is repaid, and so how long workers that must take turns stay
   * with one commit. A start then costs them about a tenth.
   */
  double turnMillis() {
    return Math.max(SHORTEST_TURN_MILLIS, STARTS_PER_TURN * start.millisBeside(trialMillis));
  }

  Workers view(long nowMillis) {
    return new Workers(
        agents.values().stream()
            .sorted(Comparator.comparing(agent -> agent.id))
            .map(
                a ->
                    new Workers.Worker(
                        a.info,
                        a.running,
                        a.holds.size(),
                        a.results,
                        nowMillis - a.heardAtMillis,
                        a.setAside(nowMillis),
                        a.namesakes.alive(nowMillis),
                        0))
            .toList(),
        lost.values().stream()
            .map(each -> new Workers.Lost(each.info, nowMillis - each.sinceMillis))
            .toList());
  }
}
