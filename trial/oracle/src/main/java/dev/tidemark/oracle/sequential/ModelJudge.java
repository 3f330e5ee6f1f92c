package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.Judge;
import dev.tidemark.oracle.RouteListener;
import dev.tidemark.oracle.checks.CheckContext;
import dev.tidemark.oracle.checks.EventAudit;
import dev.tidemark.oracle.checks.Hindsight;
import dev.tidemark.oracle.checks.Intake;
import dev.tidemark.oracle.checks.SideOutputs;
import dev.tidemark.oracle.claims.CheckpointWatermarks;
import dev.tidemark.oracle.claims.JobMonitor;
import dev.tidemark.oracle.claims.LostHistory;
import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.oracle.ledger.Commits;
import dev.tidemark.oracle.ledger.Ledger;
import dev.tidemark.oracle.ledger.Reporter;
import dev.tidemark.oracle.ledger.WriteLog;
import dev.tidemark.oracle.ledger.WriteOrder;
import dev.tidemark.oracle.model.Inputs;
import dev.tidemark.oracle.model.LogOrder;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.oracle.rows.CommittedRows;
import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.RowFindings;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.oracle.rows.RowTexts;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.taps.JobTimers;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.TaskTap;
import dev.tidemark.taps.TaskView;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Scope;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.code.UserModel;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a job to the user's model. Every event must reach the model's stage once. At the end the
 * model is given those {@link Arrivals}, and each output must hold exactly the rows that it emits.
 */
public final class ModelJudge implements Judge {
  private final Spec spec;
  private final Scenario scenario;
  private final Findings findings;
  private final Runnable onStep;
  private final List<Contract.Output> outputs;
  private final Inputs inputs;

  /** They count only if the model looks at watermarks; a job that needs none may send none. */
  private final Findings badWatermarks;

  private final JobMonitor monitor;
  private final EventAudit audit;
  private final SideOutputs unreadable;
  private final Arrivals arrivals;
  private final CommittedRows committed;
  private final UndonePredictions undone;
  private final List<Rows> deadLetters = new ArrayList<>();
  private final List<String> leftOut = new ArrayList<>();
  private final Ledger ledger;
  private final Commits sideRows;

  private JobTimers timers = JobTimers.NONE;

  private @Nullable String doubt;

  /**
   * @param onStep tells a watchdog that the model is getting on
   */
  public ModelJudge(
      Spec spec,
      Scenario scenario,
      Findings findings,
      RowTexts texts,
      RouteListener routes,
      Runnable onStep,
      Hindsight hindsight) {
    Spill spill = texts.spill;
    this.spec = spec;
    this.scenario = scenario;
    this.findings = findings;
    this.onStep = onStep;
    outputs = List.copyOf(spec.contract().outputs().values());
    inputs = new Inputs(spec, scenario);
    badWatermarks = findings.aside();
    monitor = new JobMonitor(spec, inputs, scenario.workload(), badWatermarks, spill, run -> {});
    ledger = new Ledger(spec, scenario, Reporter.to(findings), hindsight.rowsHeld(), spill);
    CheckContext context =
        new CheckContext(spec.contract(), scenario, inputs, findings, hindsight, ledger);
    audit = new EventAudit(context);
    unreadable = new SideOutputs(context, spill);
    sideRows = new Commits(ledger, unreadable::checkOf, findings, false, spill.rows);
    arrivals =
        new Arrivals(
            inputs,
            new Intake(
                context,
                audit,
                unreadable,
                (event, route, task) -> routes.routed(event, route, task.name(), Long.MIN_VALUE)),
            routes,
            spill);
    arrivals.excuses = monitor.overtaken;
    committed = new CommittedRows(spec, scenario.rows(), texts, findings);
    undone = new UndonePredictions(spec.contract(), monitor);
  }

  @Override
  public void watch(JobTimers jobs) {
    timers = jobs;
    ledger.watch(jobs);
  }

  @Override
  public TaskTap taskStarted(TaskView task) {
    ledger.taskStarted(task);
    return monitor.taskStarted(task);
  }

  @Override
  public void checkpointCompleted(long checkpoint, int oldestUncommitted) {

    CheckpointWatermarks reached = monitor.checkpointCompleted(checkpoint, arrivals);
    arrivals.saved(reached);
    ledger.checkpointCompleted(
        checkpoint,
        reached.passed(),
        Math.max(reached.windowHighest(), reached.windowByLastSnapshot()));
  }

  @Override
  public void rolledBack() {
    undone.rolledBack(
        arrivals, IntStream.range(0, outputs.size()).map(at -> committed.of(at).size()).toArray());
    if (monitor.rolledBack()) {
      arrivals.restored();
    }
  }

  @Override
  public void committed(Rows rows) {
    if (outputs.get(rows.output()).holds() == Contract.Holds.UNREADABLE) {
      deadLetters.add(rows);
    } else {

      committed.committed(rows);
    }
  }

  @Override
  public void neverCommitted(Rows rows) {
    committed.neverCommitted(rows);
  }

  @Override
  public void finish() {
    judgeRows();
    committed.postTo(ledger);
    deadLetters.forEach(sideRows::committed);
    sideRows.finish();
    unreadable.finish();
    audit.finish();
  }

  private void judgeRows() {
    Predictor predictor =
        new Predictor(outputs, scenario, arrivals, committed, onStep, timers.stoppedAfter());
    try {
      leaveOutWhatItNeverGives(predictor);
      predictor.playOnTheWay(undone.branches(predictor));
      RaceSearch search = new RaceSearch(predictor, spec.contract());
      boolean settled = search.settle();
      if (predictor.usedWatermarks()) {
        predictor.reportOvertaken(search.nearest());
        findings.addAll(badWatermarks);
      }
      if (settled) {
        report(search.nearest(), predictor);

        if (doubt == null) {
          post(search.nearest().rows());
          findings.last(
              () -> predictor.harmOfReordering(search.nearest()).forEach(this::reportReordered));
        }
        if (predictor.usedWatermarks()) {
          findings.last(
              () -> {
                monitor.finish(timers);
                findings.addAll(badWatermarks);
              });
        }
      } else {
        reportUnsettled(search.nearest());
      }
    } catch (UserModel.Broken broken) {
      doubt = broken.getMessage();
    }
  }

  /** The ledger says whether the right rows came in order and in time. */
  private void post(ModelRows rows) {
    findings.last(
        () -> {
          rows.postTo(ledger);
          ledger.reportStranded();
        });
    findings.last(() -> ledger.reportLate(rows.timers, null));
    findings.last(ledger::reportHeld);
  }

  private void reportReordered(int output, Difference harm) {
    findings.add(
        FindingKind.OUT_OF_ORDER,
        () ->
            new Evidence(
                    "Events of one key overtook each other on their way to the model's stage, so the rows are not those of the order that their input promises. "
                        + LogOrder.CAUSES)
                .output(List.copyOf(spec.contract().outputs().keySet()).get(output))
                .expected("the rows of the log's order")
                .actual(harm.example()));
  }

  private void leaveOutWhatItNeverGives(Predictor predictor) {
    List<Set<String>> untold = new ArrayList<>();
    for (int output = 0; output < outputs.size(); output++) {
      untold.add(new TreeSet<>(committed.of(output).optional()));
    }
    if (untold.stream().allMatch(Set::isEmpty)) {
      return;
    }
    UserModel.Run model =
        predictor.start((row, output) -> untold.get(output).removeAll(row.keySet()));
    arrivals.playTo(model, IntIterators.fromTo(0, arrivals.size()), Set.of(), onStep);
    List<String> names = List.copyOf(spec.contract().outputs().keySet());
    for (int output = 0; output < outputs.size(); output++) {
      for (String field : untold.get(output)) {
        committed.leaveOut(output, field);
        leftOut.add(Scope.field(field, names.get(output)));
      }
    }
  }

  @Override
  public List<String> leftOut() {
    return leftOut;
  }

  /** Rows that the job wrote and never committed are lost, however its timers fired. */
  private void reportUnsettled(Prediction nearest) {
    RowFindings report = new RowFindings(spec, scenario.workload(), findings, "the model");
    List<String> names = List.copyOf(spec.contract().outputs().keySet());
    for (int output = 0; output < names.size(); output++) {
      report.reportStranded(names.get(output), committed.of(output), committed.strandedOf(output));
    }
    doubt =
        "the rows are not the model's (%s), but after a restore its timers could rightly fire in more ways than were tried. Lower workload.events"
            .formatted(nearest.example());
  }

  private void report(Prediction nearest, Predictor predictor) {
    List<Difference> differences = nearest.differences;
    RowFindings report = new RowFindings(spec, scenario.workload(), findings, "the model");
    List<String> names = List.copyOf(spec.contract().outputs().keySet());
    for (int output = 0; output < names.size(); output++) {
      Difference difference = differences.get(output);
      if (difference.expected.missingKeyField() != null) {
        doubt =
            "no row that the model gave '%s' has the field '%s', which its key names"
                .formatted(names.get(output), difference.expected.missingKeyField());
      } else if (difference.breaksGuarantee()
          && !predictor.mayBeRightForALostHistory(output, difference)) {
        report.report(names.get(output), difference, committed.strandedOf(output));
      } else if (outputs.get(output).guarantee() != Contract.Guarantee.EXACTLY_ONCE) {
        reportRolledBack(
            names.get(output),
            committed.of(output),
            undone.judge(predictor, output, difference),
            report);
      } else if (arrivals.anyLate() && predictor.usedWatermarks() && keepsUpdatesInOrder(output)) {
        String name = names.get(output);
        RowTable rows = committed.of(output);
        new LateUpdates(predictor, output, nearest)
            .firstBreach()
            .ifPresent(
                breach ->
                    report.reportWrong(
                        name,
                        rows,
                        breach.written(),
                        WriteOrder.OLDER_TOTAL,
                        "that row before " + breach.newer()));
      }
    }
    if (doubt == null
        && !spec.mayGiveNoResult()
        && differences.stream().allMatch(difference -> difference.expected.size() == 0)) {
      doubt =
          "the model emitted no row, so there was nothing to compare. Describe fields whose values make it emit some";
    }
  }

  private boolean keepsUpdatesInOrder(int output) {
    WriteLog writes = committed.writesOf(output);
    return writes.size() > 0
        && IntStream.range(0, writes.size())
            .mapToObj(writes::batch)
            .allMatch(
                batch ->
                    WriteOrder.bindsUpdates(
                        outputs.get(output).guarantee(), batch.stretch(), batch.unordered()));
  }

  private void reportRolledBack(
      String output, RowTable rows, UndonePredictions.Result found, RowFindings report) {
    found.wrong.forEach(
        row -> report.reportWrong(output, rows, row, LostHistory.DOES_NOT_GIVE_IT, "no such row"));
    found.stale.forEach(
        row ->
            report.reportWrong(
                output,
                rows,
                row,
                "A key's last row was written in a history that was rolled back, and lacks events that came on time.",
                "a newer row"));
    if (!found.undecided.isEmpty()) {
      doubt =
          "'%s' has a row from a history that was rolled back, and it could not be told whether that history gives it or may end with it: %s. Lower workload.events, or use a transactional sink"
              .formatted(output, rows.fields(found.undecided.iterator().nextInt()));
    }
  }

  @Override
  public @Nullable String doubt() {
    return doubt;
  }

  @Override
  public boolean sawLateEvent() {
    return arrivals.anyLate();
  }

  @Override
  public List<String> coverage() {
    return inputs.pairsRead();
  }
}
