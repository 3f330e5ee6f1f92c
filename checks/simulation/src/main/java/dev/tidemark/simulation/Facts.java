package dev.tidemark.simulation;

import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the machines really executed and what callers were told. Every promise is held to this. */
final class Facts {
  /** What is known of one seed of one content. */
  static final class Trial {
    final List<Execution> executed = new ArrayList<>();

    /** Those that a receipt called saved, agreed or beside. */
    final List<Acknowledged> acknowledged = new ArrayList<>();

    @Nullable Verdict saved;

    boolean gave(Verdict verdict) {
      return executed.stream().anyMatch(each -> same(each.verdict(), verdict));
    }
  }

  record Acknowledged(Execution execution, long atMillis) {}

  record Sight(long atMillis, RunStatus status) {}

  private record Key(Pipeline pipeline, long seed) {}

  final Cluster cluster;

  /** By run. */
  final Map<String, Submission> accepted = new TreeMap<>();

  private final Map<Key, Trial> trials = new HashMap<>();
  private final IdentityHashMap<Verdict, Execution> byVerdict = new IdentityHashMap<>();
  private final Map<String, List<Sight>> sights = new HashMap<>();
  private final Set<String> liars = new HashSet<>();

  Facts(Cluster cluster) {
    this.cluster = cluster;
  }

  void executed(Execution execution) {
    byVerdict.put(execution.verdict(), execution);
    trial(execution.pipeline(), execution.verdict().seed()).executed.add(execution);
    if (execution.wrong()) {
      liars.add(execution.machine());
    }
  }

  Execution executionOf(Report.Result result) {
    return requireNonNull(byVerdict.get(result.verdict()));
  }

  boolean hasLied(String machine) {
    return liars.contains(machine);
  }

  /** Whether a machine gave this verdict that no sound one would have given. */
  boolean isALie(Verdict verdict) {
    return byVerdict.values().stream()
        .anyMatch(each -> each.wrong() && same(each.verdict(), verdict));
  }

  Trial trial(Pipeline pipeline, long seed) {
    return trials.computeIfAbsent(new Key(pipeline, seed), key -> new Trial());
  }

  Trial trial(String commit, long seed) {
    return trial(pipelineOf(commit), seed);
  }

  Pipeline pipelineOf(String commit) {
    return cluster.pipeline(Cluster.nameOf(cluster.commit(commit)));
  }

  /** The first answer with each revision of the run, oldest first. */
  List<Sight> sightsOf(String run) {
    return sights.computeIfAbsent(run, id -> new ArrayList<>());
  }

  void shown(RunStatus run) {
    List<Sight> earlier = sightsOf(run.run());
    if (earlier.isEmpty() || earlier.get(earlier.size() - 1).status.revision() != run.revision()) {
      earlier.add(new Sight(nowMillis(), run));
    }
  }

  /** Whether two acknowledged results had differed by then, and the operator discounts neither. */
  boolean wasContradicted(Trial trial, long beforeMillis) {
    List<Verdict> trusted =
        trial.acknowledged.stream()
            .filter(each -> each.atMillis < beforeMillis)
            .map(Acknowledged::execution)
            .filter(each -> each.isConclusive() && !cluster.operator.mayDiscount(each))
            .map(Execution::verdict)
            .toList();
    return trusted.stream().anyMatch(one -> !trusted.stream().allMatch(other -> same(one, other)));
  }

  boolean hasInconclusiveSeed(RunStatus run) {
    return seedsOf(run).stream()
        .anyMatch(seed -> cluster.cannotConclude(pipelineOf(run.commitId()), seed));
  }

  long nowMillis() {
    return cluster.events.nowMillis();
  }

  void require(boolean holds, Promise promise, String how, Object what) {
    if (!holds) {
      cluster.promises.broken(promise, how + ": " + what);
    }
  }

  /** Those that were asked for, and those whose findings it took up. */
  static List<Long> seedsOf(RunStatus run) {
    return LongStream.concat(
            LongStream.range(0, run.trials() - run.extraSeeds().size()),
            run.extraSeeds().stream().mapToLong(Long::parseLong))
        .boxed()
        .toList();
  }

  static boolean same(Verdict one, Verdict other) {
    return one.outcome() == other.outcome()
        && Objects.equals(one.traceSha256(), other.traceSha256())
        && Objects.equals(one.outputSha256(), other.outputSha256());
  }

  /** Whether some seed of the run has only distrusted machines' results, or a wrong pass of one. */
  boolean lacksATrustedWord(RunStatus run) {
    return seedsOf(run).stream().anyMatch(seed -> lacksATrustedWord(trial(run.commitId(), seed)));
  }

  private boolean lacksATrustedWord(Trial trial) {
    Predicate<Execution> isDistrusted = each -> cluster.operator.hasAskedToDistrust(each.machine());
    return trial.executed.stream()
            .filter(isDistrusted)
            .anyMatch(each -> each.wrong() && each.verdict().outcome() == Outcome.PASS)
        || trial.acknowledged.stream()
            .map(Acknowledged::execution)
            .filter(Execution::isConclusive)
            .allMatch(isDistrusted);
  }
}
