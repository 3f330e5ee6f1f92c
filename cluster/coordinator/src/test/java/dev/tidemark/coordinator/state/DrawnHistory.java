package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Draws what clients, machines and operators do to a {@link ReuseFixture}, and tells a model. */
final class DrawnHistory {
  final FailureModel model = new FailureModel();

  /** The runs that are kept, oldest first. */
  final Map<String, FailureModel.Tested> runs = new LinkedHashMap<>();

  private final ReuseFixture cluster;
  private final Random random;
  private int steps;
  private int distrusts;

  DrawnHistory(ReuseFixture cluster, Random random) {
    this.cluster = cluster;
    this.random = random;
    // So that a sick machine can save a failure by itself.
    cluster.state.apply(new Command.ChangeTrust(Trust.Change.toWitnesses(1), false, 0));
  }

  void step() {
    steps++;
    int draw = random.nextInt(100);
    if (draw < 20 || runs.isEmpty()) {
      submit();
    } else if (draw < 24) {
      cluster.state.apply(
          new Command.Stop(recentRun(), RunStatus.State.CANCELLED, "Cancelled", 3_000));
    } else if (draw < 28) {
      cluster.state.apply(new Command.Tick(random.nextInt(90), ReuseFixture.RETENTION));
    } else if (draw < 29) {
      String label = cluster.state.queries.run(recentRun()).plan.label();
      cluster.state.apply(new Command.Deploy(new Deployment.Request("risk", label, null), 0));
    } else if (draw < 34) {
      cluster.spread();
    } else if (draw < 38) {
      contradictAPass();
    } else if (draw < 41) {
      cluster.state.apply(new Command.ChangeTrust(Trust.Change.distrusting(sick()), true, 0));
      model.distrust(sick());
      distrusts++;
    } else {
      workOnASeed();
    }
  }

  private String sick() {
    return "sick-" + distrusts;
  }

  private String recentRun() {
    return List.copyOf(runs.keySet())
        .get(runs.size() - 1 - random.nextInt(Math.min(4, runs.size())));
  }

  private void submit() {
    String jar = "" + oneOf("aaaaaaaaaaaabX") + oneOf("aaabX") + oneOf("abcdef");
    String size = random.nextInt(5) == 0 ? "large" : "usual";
    RunOptions options =
        new RunOptions(
            List.of(3, 3, 3, 6).get(random.nextInt(4)),
            random.nextBoolean() ? null : Long.valueOf(random.nextInt(4) == 0 ? 2 : 0),
            0.3,
            random.nextInt(4) == 0,
            random.nextInt(4) == 0,
            random.nextInt(3) == 0 ? "main" : null);
    boolean noReuse =
        random.nextInt(10) == 0 && cluster.state.queries.version().isAtLeast(ClusterVersion.V0_10);
    boolean withHosts = random.nextInt(10) != 0;
    RunStatus run =
        withHosts
            ? cluster.submitAt(size, "c" + steps, jar, options, noReuse)
            : cluster.submitAt(size, "c" + steps, jar, options, null);
    if (withHosts) {
      model.submittedWithHosts.add(run.commitId());
    }
    runs.put(run.run(), new FailureModel.Tested(run.commitId(), jar, size));
  }

  private char oneOf(String choices) {
    return choices.charAt(random.nextInt(choices.length()));
  }

  private FailureModel.Tested testedBy(Plan run) {
    return runs.get(run.id());
  }

  /** A sick machine's late copy of a seed that has passed. */
  private void contradictAPass() {
    Plan source = cluster.state.queries.run(recentRun()).source();
    cluster.status(source.id());
    Run run = cluster.state.queries.run(source.id());
    List<Long> passed =
        cluster.state.queries.verdicts(source.id(), 0).verdicts().stream()
            .filter(each -> each.verdict().outcome() == Outcome.PASS && each.beside().isEmpty())
            .map(each -> each.verdict().seed())
            .toList();
    if (passed.isEmpty() || run.isCounting() || run.unvouched > 0) {
      return;
    }
    long seed = passed.get(random.nextInt(passed.size()));
    var execution = new FailureModel.Execution(testedBy(source), seed, sick());
    if (random.nextBoolean()) {
      cluster.save(source.commit(), Stubs.pass(seed, "sick"), ReuseFixture.readsOf(seed), sick());
      model.oddPasses.add(execution);
    } else {
      cluster.withhold(source.commit(), ReuseFixture.trial("XXX", seed), sick());
      model.unconfirmed.add(execution);
    }
  }

  /** Returns false if no run has trials to lease. */
  boolean workOnASeed() {
    List<Run> active = cluster.count();
    if (active.isEmpty()) {
      return false;
    }
    Run run = active.get(random.nextInt(active.size()));
    FailureModel.Tested tested = testedBy(run.plan);
    List<Long> left = cluster.seedsLeft(run);
    if (left.isEmpty()) {
      // It cannot end before the leader has looked through its passes.
      return cluster.spread();
    }
    long seed = left.get(random.nextInt(left.size()));
    Verdict verdict = ReuseFixture.trial(tested.jar(), seed);
    boolean isFresh =
        cluster.state.queries.verdicts(run.plan.id(), 0).verdicts().stream()
                .noneMatch(each -> each.verdict().seed() == seed)
            && model.unconfirmed.stream()
                .noneMatch(each -> each.of().equals(tested) && each.seed() == seed);
    int draw = isFresh ? random.nextInt(100) : 100;
    if (draw < 30 && verdict.outcome() == Outcome.FAIL) {
      cluster.withhold(tested.commit(), verdict, "one");
      model.unconfirmed.add(new FailureModel.Execution(tested, seed, "one"));
    } else if (draw < (verdict.outcome() == Outcome.FAIL ? 50 : 15)) {
      cluster.save(tested.commit(), verdict, ReuseFixture.readsOf(seed), sick());
      model.concluded(tested, seed, sick());
    } else if (draw == 50
        && cluster.state.queries.runs(null, null, 1_000).runs().stream()
            .noneMatch(each -> sharesWithOthers(each, tested))) {
      cluster.save(
          tested.commit(),
          Verdict.inconclusive(seed, new Ending(Ending.Kind.STOPPED, "It loops")),
          null,
          "one");
    } else {
      cluster.execute(tested.commit(), seed);
      model.concluded(tested, seed, "one");
    }
    return true;
  }

  /** A time-out beside an echoed verdict would be no verdict of its own. */
  private boolean sharesWithOthers(RunPage.Summary run, FailureModel.Tested tested) {
    return tested.equals(runs.get(run.run())) && run.sharedWith() != null;
  }

  /** Drops the runs that have expired, and returns the failures that went with them. */
  List<FailureModel.Execution> dropExpired() {
    List<String> gone =
        runs.values().stream()
            .map(FailureModel.Tested::commit)
            .filter(commit -> cluster.state.queries.harnessOf(commit).isEmpty())
            .toList();
    runs.values().removeIf(tested -> gone.contains(tested.commit()));
    return gone.stream().flatMap(commit -> model.expire(commit).stream()).toList();
  }
}
