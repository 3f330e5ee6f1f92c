package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.LengthsRun.FIELDS;
import static dev.tidemark.dist.flink.LengthsRun.input;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.jobs.LengthsJob;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job has another duration than its contract, and the spec's span is too short to show it. */
class DurationsIT {
  private static final String EVENTS = input("events", true);
  private static final String BOTH = EVENTS + ", " + input("partners", true);
  private static final String PARTNERS =
      "workload.inputs={events: {share: 50%}, partners: {partitions: 2, share: 50%}}";

  private static final String DEDUPLICATION =
      "inputs: {%s}, stages: {sum: {deduplicate-by: count}}, outputs: {sum: {from: sum, fields: {key: key, amount: amount, %s}}}"
          .formatted(EVENTS, FIELDS);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aModelsTimerThatTheJobLacks(boolean asAStage) throws Exception {
    tellsApart(LengthsRun.underAModel(LengthsJob.DailyTotals.class, asAStage, true), "P1D", "PT0S");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatAModelOnlyComparesWith(boolean asAStage) throws Exception {
    String contract = LengthsRun.underAModel(LengthsJob.OncePerMonth.class, asAStage, true);

    tellsApart(contract, "P30D", "P20D", "step=rare");
    assertThat(
            new LengthsRun(folder, contract)
                .of(LongStream.of(0), "step=rare", "length=P20D")
                .shortfall())
        .contains("model has a duration that is 30d long");
  }

  @Test
  void oneThatTheModelsCodeDoesNotSpell_inEightSeeds() throws Exception {
    LengthsRun run =
        new LengthsRun(
            folder, LengthsRun.underAModel(LengthsJob.OncePerSetting.class, false, true));

    run.of(LongStream.range(0, 8), "step=rare", "length=P30D").assertPasses();
    assertThat(run.of(LongStream.range(0, 8), "step=rare", "length=P20D").verdicts())
        .map(Verdict::outcome)
        .containsOnlyOnce(Outcome.FAIL);
  }

  @Test
  void anIdlenessTimeout() throws Exception {
    String contract =
        "inputs: {%s}, stages: {sum: {key: key, window: {tumbling: 10m, late: dropped}, fields: {total: sum(amount)}}}, outputs: {sum: {from: sum, fields: {key: key, amount: total, %s}}}"
            .formatted(EVENTS.replace("5s", "{disorder: 5s, idleness: 4h}"), FIELDS);
    LengthsRun run = new LengthsRun(folder, contract);
    String silent = "workload.edges.idle-partition=always";

    run.with("step=window", "length=PT10M", "idleness=PT4H", silent).assertPasses();
    run.with("step=window", "length=PT10M", "idleness=PT1H", silent)
        .assertFailsWith(FindingKind.BAD_WATERMARK, "ran with workload.span=");
  }

  @Test
  void aPartnersAgeInAFormula() throws Exception {
    String contract =
        "inputs: {%s}, stages: {sum: {key: key, join: {with: partners, kind: latest}, fields: {total: 'amount + if(coalesce(time - partner.time <= 6 * 3600000, false), partner.amount, 0)'}}}, outputs: {sum: {from: sum, fields: {key: key, amount: total, %s}}}"
            .formatted(BOTH, FIELDS);
    tellsApart(contract, "PT6H", "PT4H", "step=fresh", PARTNERS);
  }

  @Test
  void aJoinsBound() throws Exception {
    tellsApart(join("24h"), "PT24H", "PT20H", "step=join", PARTNERS);
  }

  /** With too few events, the partners would all be late. */
  @Test
  void aJoinsBound_whenItsInputsCanGoIdle() throws Exception {
    String contract =
        join("6h").replace("watermarks: 5s", "watermarks: {disorder: 5s, idleness: 2m}");
    tellsApart(
        contract, "PT6H", "PT4H", "step=join", "idleness=PT2M", "workload.keys=200", PARTNERS);
  }

  @Test
  void anIntervalSinceAKeysLastEventNeedsAQuietKey() throws Exception {
    String query =
        "SELECT `key`, amount FROM (SELECT *, LAG(`time`) OVER (PARTITION BY `key` ORDER BY `count`) AS previous FROM events)"
            + " WHERE previous IS NULL OR `time` >= previous + INTERVAL '30' MINUTE";
    tellsApart(
        LengthsRun.underAQuery(query, EVENTS),
        "PT30M",
        "PT40M",
        "step=after-quiet",
        "workload.keys=5");
  }

  @Test
  void aQuerysInterval() throws Exception {
    String query =
        "SELECT e.`key`, e.amount + p.amount AS amount FROM events e JOIN partners p ON e.`key` = p.`key`"
            + " AND p.`time` BETWEEN e.`time` AND e.`time` + INTERVAL '24' HOUR";
    tellsApart(LengthsRun.underAQuery(query, BOTH), "PT24H", "PT30H", "step=join", PARTNERS);
  }

  @Test
  void aWindowsLength() throws Exception {
    String query =
        "SELECT `key`, SUM(amount) AS amount FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL '7' DAY))"
            + " GROUP BY `key`, window_start";
    tellsApart(LengthsRun.underAQuery(query, EVENTS), "P7D", "P1D", "step=window");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PT25M", "PT45M"})
  void aSessionsGap_whenNoKeyIsEverSoQuiet(String wrong) throws Exception {
    String contract =
        "inputs: {%s}, stages: {sum: {key: key, window: {session: 30m, late: dropped}, fields: {total: sum(amount)}}}, outputs: {sum: {from: sum, fields: {key: key, amount: total, %s}}}"
            .formatted(EVENTS, FIELDS);
    tellsApart(contract, "PT30M", wrong, "step=session", "workload.keys=5");
  }

  @Test
  void aBoundThatNoSpanHoldsKeepsTheRunFromPassing_unlessItIsAssumed() throws Exception {
    LengthsRun run = new LengthsRun(folder, join("3000d"));

    assertThat(run.with("step=join", "length=P3000D", PARTNERS).shortfall())
        .contains("hazard harmless-expiry sum", "bound of 3000d");
    run.with("step=join", "length=P3000D", PARTNERS, "assume.harmless-expiry=[sum]").assertPasses();
  }

  @ParameterizedTest
  @ValueSource(strings = {"seen", "seen after 24h"})
  void aTimeToLiveBelowTheOneThatIsTrusted(String trusted) throws Exception {
    String assumed = "assume.harmless-expiry=[" + trusted + "]";
    LengthsRun run = new LengthsRun(folder, DEDUPLICATION);

    tellsApart(DEDUPLICATION, "PT24H", "PT24M", "step=first", assumed);

    run.with("step=first", "length=PT24M", "assume.harmless-expiry=[seen after 24m]")
        .assertPasses();
  }

  @ParameterizedTest
  @CsvSource({"first, seen", "first-by-timer, KeyedProcess"})
  void aMonthThatIsCutToThreeDays(String step, String name) throws Exception {
    tellsApart(
        DEDUPLICATION,
        "P30D",
        "P3D",
        "step=" + step,
        "assume.harmless-expiry=[" + name + " after 30d]");
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 3})
  void aStatesNameAloneTrustsOnlyADay(int days) throws Exception {
    LengthsRun run = new LengthsRun(folder, DEDUPLICATION);

    assertThat(
            run.with("step=first", "length=P" + days + "D", "assume.harmless-expiry=[seen]")
                .verdicts())
        .allSatisfy(
            each ->
                assertThat(each.reason())
                    .contains("exactly a day", "harmless-expiry: [seen after " + days + "d]"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"KeyedProcess", "sum after 24h"})
  void aTimerBelowTheOneThatIsTrusted(String trusted) throws Exception {
    tellsApart(
        DEDUPLICATION,
        "PT24H",
        "PT24M",
        "step=first-by-timer",
        "assume.harmless-expiry=[" + trusted + "]");
  }

  /** Each timer clears a total that the model keeps, but only after the spec's span. */
  @ParameterizedTest
  @ValueSource(strings = {"PT3H", "P3D"})
  void anOperatorsNameAloneTrustsOnlyTimersOfADay(String length) throws Exception {
    String contract = LengthsRun.underAModel(LengthsJob.Totals.class, false, true);
    tellsApart(contract, "P1D", length, "assume.harmless-expiry=[KeyedProcess]");
  }

  private static String join(String bound) {
    return "inputs: {%s}, stages: {sum: {from: events, key: key, join: {with: partners, kind: interval, from: 0, to: %s}}}, outputs: {sum: {from: sum, fields: {key: key, amount: amount + partner.amount, %s}}}"
        .formatted(BOTH, bound, FIELDS);
  }

  private void tellsApart(String contract, String right, String wrong, String... settings)
      throws Exception {
    LengthsRun run = new LengthsRun(folder, contract);

    run.with(with("length=" + right, settings)).assertPasses();
    assertThat(run.with(with("length=" + wrong, settings)).verdicts())
        .map(Verdict::outcome)
        .filteredOn(Outcome.FAIL::equals)
        .hasSizeGreaterThan(1);
  }

  private static String[] with(String first, String... settings) {
    return Stream.concat(Stream.of(first), Stream.of(settings)).toArray(String[]::new);
  }
}
