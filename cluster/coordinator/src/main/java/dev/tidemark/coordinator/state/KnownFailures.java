package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Obstacles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the failures and alarms that any run of a commit's content, or of its {@link Builds} or
 * {@link Lenders}, has counted. Other seeds cannot make such a commit right, so none of its runs
 * passes. An instance serves one answer, and reads each commit's runs once.
 */
final class KnownFailures {
  private static final String ALIKE = " that is the same in all that its trials read";

  /** A run that has failed, and words for one of its failed trials. */
  record Failure(Obstacles.FailedRun run, String trial) {}

  /** A seed that gave two results, and a run that has it. */
  record Alarm(Plan run, long seed) {}

  /**
   * One of each for every run that has any.
   *
   * @param onOtherStamps runs of {@link Rebuilds} whose failure or alarm may be due to a stamp that
   *     differs here
   * @param unconfirmed runs of the build's other commits with a failure that waits for a witness
   */
  record Known(
      List<Failure> failures,
      List<Alarm> alarms,
      List<Plan> onOtherStamps,
      List<Plan> unconfirmed) {
    static final Known NOTHING = new Known(List.of(), List.of(), List.of(), List.of());
  }

  private final Rows rows;
  private final Map<String, Known> byCommit = new HashMap<>();

  KnownFailures(Rows rows) {
    this.rows = rows;
  }

  Known of(Plan plan) {
    Known known = byCommit.computeIfAbsent(plan.commit(), any -> find(plan));
    return new Known(
        known.failures,
        known.alarms,
        known.onOtherStamps.stream().filter(other -> isOfRevision(other, plan)).toList(),
        known.unconfirmed);
  }

  /** Other revisions may share the run's commit, and a new label is the cure for such a doubt. */
  private boolean isOfRevision(Plan other, Plan plan) {
    Revisions revisions = Revisions.of(rows, plan.pipeline());
    return revisions.labelsOf(revisions.revisionOf(plan.label())).stream()
        .anyMatch(label -> other.commit().equals(Labels.holder(rows, plan.pipeline(), label)));
  }

  /** The commit's own runs come first, and then those of the others that tried its content. */
  private Known find(Plan plan) {
    Book book = Book.find(rows, plan.commit());
    if (book == null) {
      return Known.NOTHING;
    }
    Set<String> ofContent = new LinkedHashSet<>(List.of(plan.commit()));
    ofContent.addAll(Sharing.commitsOf(rows, plan.pipeline(), book.harness(), book.content()));
    Known known =
        new Known(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (String commit : ofContent) {
      Sharing.runsOf(rows, commit).forEach(run -> add(run, "the same commit", known));
      Lenders.of(rows, commit).forEach(likeness -> addLent(likeness, plan, known));
    }
    for (String commit : Builds.othersOf(rows, plan.commit())) {
      if (!ofContent.contains(commit)) {
        Sharing.runsOf(rows, commit).forEach(run -> addOfBuild(run, false, plan, known));
        Lenders.spoiltRuns(rows, commit).forEach(run -> addOfBuild(run, true, plan, known));
      }
      if (!Builds.isAfterAnotherRelease(rows, commit, plan.commit())) {
        Findings.runWithOpenSeed(rows, commit).ifPresent(known.unconfirmed::add);
      }
    }
    return known;
  }

  private void addLent(Likeness likeness, Plan plan, Known known) {
    for (Run run : likeness.spoiltRuns(rows).toList()) {
      if (likeness.isOfTheSameSpec(run)) {
        add(run, "a commit" + ALIKE, known);
      } else {
        addOfBuild(run, true, plan, known);
      }
    }
  }

  /** An alarm of an upgrade that this run does not test may be the other release's doing. */
  private void addOfBuild(Run run, boolean lent, Plan plan, Known known) {
    boolean upgraded = Builds.isAfterAnotherRelease(rows, run.plan.commit(), plan.commit());
    boolean fails = upgraded ? run.failedWithoutPrevious : run.hasFailure();
    boolean alarms = !upgraded && run.tally.alarms.trials > 0;
    if (!(fails || alarms)) {
      return;
    }
    // After the run is read, so that the cells of its trials are there.
    if (!lent && Rebuilds.partedByAStamp(rows, run.plan.commit(), plan.commit())) {
      known.onOtherStamps.add(run.plan);
      return;
    }
    if (fails) {
      String whose = lent ? "a build" + ALIKE : "the same build";
      known.failures.add(
          new Failure(new Obstacles.FailedRun(run.plan.id(), upgraded), "a trial of " + whose));
    }
    if (alarms) {
      addAlarm(run, known);
    }
  }

  private static void add(Run run, String whose, Known known) {
    String id = run.plan.id();
    run.failedSeed()
        .ifPresent(
            seed ->
                known.failures.add(
                    new Failure(
                        new Obstacles.FailedRun(id, false), "seed " + seed + " of " + whose)));
    addAlarm(run, known);
  }

  private static void addAlarm(Run run, Known known) {
    run.tally.alarms.seeds.stream()
        .limit(1)
        .forEach(seed -> known.alarms.add(new Alarm(run.plan, seed)));
  }
}
