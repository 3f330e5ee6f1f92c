package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.HabitsJob;
import dev.tidemark.dist.flink.jobs.MirrorJob;
import dev.tidemark.dist.flink.jobs.TimeJob;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A right job passes in whichever ordinary way it is written, and its wrong twin still fails. */
class OtherHabitsIT {
  private static final String JOB = "pipeline.entry-point=" + HabitsJob.class.getName();
  private static final String OUTPUT = "contract.outputs.results.";
  private static final String FILTER = "contract.inputs.events.filter=amount > 10";

  @TempDir Path folder;

  @Test
  void aTimerMayReleaseAllThatIsDue() throws Exception {
    assertOnlyTheRightOnePasses(
        "drains", Basis.STAGES, TimeRun.modelledBy(TimeJob.StageModel.class));
  }

  @Test
  void aWindowMaySendItsTotalToASideOutput() throws Exception {
    assertOnlyTheRightOnePasses(
        "parts",
        Basis.STAGES,
        "contract.stages={sum: {key: key, window: {tumbling: 1m, late: dropped}, fields: {amount: sum(amount)}}, large: {filter: amount > 60},"
            + " five: {key: key, window: {tumbling: 5m, late: dropped}, fields: {start: window.start, amount: sum(amount)}}}",
        OUTPUT + "from=five",
        fields("start", "amount"));
  }

  @Test
  void aWindowsFunctionMayFilter() throws Exception {
    assertOnlyTheRightOnePasses(
        "filters", Basis.WINDOW, FILTER, fields("window.start", "sum(amount)"));
  }

  @Test
  void alsoIfAFieldBesideTheSumIsIgnored() throws Exception {
    assertOnlyTheRightOnePasses(
        "filters",
        Basis.WINDOW,
        FILTER,
        fields("window.start", "sum(amount)"),
        OUTPUT + "fields.time=ignored");
  }

  @Test
  void aForgottenFilterFailsThoughTheTotalIsIgnored() throws Exception {
    assertThat(
            run("filters", true, Basis.WINDOW, FILTER, fields("window.start", "ignored"))
                .verdicts())
        .map(Verdict::outcome)
        .contains(Outcome.FAIL);
  }

  @Test
  void butAFunctionThatFiltersIsThenOnlyUndecided() throws Exception {
    assertThat(
            run("filters", false, Basis.WINDOW, FILTER, fields("window.start", "ignored"))
                .verdicts())
        .allSatisfy(
            verdict -> assertThat(verdict.reason()).contains("Give a sum or a count its formula"));
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "STAGES"})
  void anUpsertMaySkipARowThatHasNotChanged(Basis basis) throws Exception {
    String key = basis == Basis.STAGES ? OUTPUT + "key=[key, start]" : JOB;
    assertOnlyTheRightOnePasses(
        "skips", basis, minutes(basis, "max(amount)", OUTPUT + "guarantee=upsert", key));
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "STAGES"})
  void updatesMayBeCombined(Basis basis) throws Exception {
    assertOnlyTheRightOnePasses("combines", basis, minutes(basis, "sum(amount)"));
  }

  @ParameterizedTest
  @CsvSource({"waits, latest", "joins, as-of"})
  void aJoinMayReleaseSeveralRecordsAtOnce(String habit, String kind) throws Exception {
    String[] settings = {
      "contract.inputs.events.fields.count=id",
      "contract.inputs.rates={key: key, time: time, fields: {rate: long 1..999}, watermarks: {disorder: 5s, idleness: 2m}}",
      "workload.inputs.rates.share=10%",
      "workload.events=4000",
      "contract.stages.sum={from: events, key: key, join: {with: rates, kind: %s, drop-unmatched: %s}}"
          .formatted(kind, kind.equals("latest")),
      OUTPUT
          + "fields={key: key, count: count, amount: amount, rate: 'coalesce(partner.rate, 0)', time: ignored, start: 0, end: 0}"
    };
    run(habit, false, Basis.STAGES, settings).assertEachTrialPasses();
    // A drain's lineage is in doubt once anything disagrees.
    assertThat(run(habit, true, Basis.STAGES, settings).verdicts())
        .map(Verdict::outcome)
        .containsOnly(kind.equals("latest") ? Outcome.FAIL : Outcome.INCONCLUSIVE);
  }

  @Test
  void aModelDoesNotShareItsJobsWrongOrderOfChanges() throws Exception {
    assertOnlyTheRightOnePasses(
        "mirrors",
        Basis.MODEL,
        "pipeline.entry-point=" + MirrorJob.class.getName(),
        "contract.model.class=" + MirrorJob.Model.class.getName(),
        "contract.inputs.events.changelog=upsert",
        "workload={events: 6000, keys: 100, span: 5m}",
        OUTPUT + "guarantee=upsert",
        OUTPUT + "key=[key, start]");
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "STAGES"})
  void aResendMayOvertakeItsOriginal(Basis basis) throws Exception {
    assertOnlyTheRightOnePasses(
        "deals",
        basis,
        minutes(
            basis,
            "sum(amount)",
            "contract.inputs.events.fields.rate=id",
            "contract.inputs.events.deduplicate-by=rate",
            "workload.events=4000"));
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "STAGES"})
  void anotherBranchMayHaveItsOwnWatermarks(Basis basis) throws Exception {
    run(
            "branches",
            false,
            basis,
            minutes(basis, "sum(amount)", "contract.outputs.others.holds=unchecked"))
        .assertEachTrialPasses();
  }

  @Test
  void anUpgradeThatAddsAShuffleKeepsEachStagesWatermark() throws Exception {
    run(
            "grown",
            false,
            Basis.STAGES,
            "contract.inputs.events.fields.rate=id",
            "contract.stages={once: {deduplicate-by: rate}, sum: {key: key, window: {tumbling: 1m, lateness: 10m, late: dropped}}}",
            "pipeline.consumers={old: {habit: grows}, new: {}}",
            "faults.pinned=[{kind: upgrade, point: after-commit, checkpoint: 3}]")
        .assertEachTrialPasses();
  }

  private static String fields(String start, String amount) {
    return OUTPUT
        + "fields={key: key, start: %s, amount: %s, time: 0, count: 1, end: 0, rate: 0}"
            .formatted(start, amount);
  }

  /** Windows of a minute that late events update. */
  private static String[] minutes(Basis basis, String total, String... more) {
    Stream<String> contract =
        basis == Basis.WINDOW
            ? Stream.of("contract.window.lateness=10m", fields("window.start", total))
            : Stream.of(
                "contract.stages.sum={key: key, window: {tumbling: 1m, lateness: 10m, late: dropped}, fields: {start: window.start, amount: %s}}"
                    .formatted(total),
                fields("start", "amount"));
    return Stream.of(contract, Stream.of("workload.late=10%"), Stream.of(more))
        .flatMap(settings -> settings)
        .toArray(String[]::new);
  }

  private void assertOnlyTheRightOnePasses(String habit, Basis basis, String... settings)
      throws Exception {
    run(habit, false, basis, settings).assertEachTrialPasses();
    assertThat(run(habit, true, basis, settings).verdicts())
        .map(Verdict::outcome)
        .contains(Outcome.FAIL);
  }

  private TimeRun run(String habit, boolean wrong, Basis basis, String... settings)
      throws Exception {
    return TimeRun.of(
        folder,
        basis,
        2,
        Stream.concat(Stream.of(JOB, "habit=" + habit, "wrong=" + wrong), Stream.of(settings))
            .toArray(String[]::new));
  }
}
