package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.TimeRun.Basis.COMPARE;
import static dev.tidemark.dist.flink.TimeRun.Basis.QUERY;
import static dev.tidemark.dist.flink.TimeRun.Basis.STAGES;
import static dev.tidemark.dist.flink.TimeRun.Basis.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.SeenJob;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.PlannedSeeds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each kind of gap that bars a pass has a job that it stops, and a spec that lifts it. */
class GapsIT {
  private static final String CALM = "faults.search=none";
  private static final String PLAIN = "workload.edges=never";
  private static final String EVENTS = "contract.inputs.events.";
  private static final String SCRIPT =
      """
      SET 'execution.checkpointing.interval' = '30 s';
      CREATE TABLE cards (id STRING PRIMARY KEY NOT ENFORCED, cents BIGINT) WITH ('topic' = 'cards', %1$s);
      CREATE TABLE copies (id STRING PRIMARY KEY NOT ENFORCED, cents BIGINT) WITH ('topic' = 'copies', %1$s);
      INSERT INTO copies SELECT * FROM cards;
      """
          .formatted(
              "'connector' = 'upsert-kafka', 'properties.bootstrap.servers' = 'kafka:9092', 'properties.isolation.level' = 'read_committed', 'key.format' = 'json', 'value.format' = 'json'");

  @TempDir Path folder;

  static Stream<GapKind> barring() {
    return Stream.of(GapKind.values()).filter(kind -> kind.effect() == GapKind.Effect.BARS);
  }

  @ParameterizedTest
  @MethodSource("barring")
  void aGapBarsAPassUntilItIsLifted(GapKind kind) throws Exception {
    switch (kind) {
      case NOTHING_PROVED -> check("nothing was proved", run(COMPARE, CALM), run(QUERY, CALM));
      case HAZARD -> {
        lifts(
            "hazard fixed-parallelism",
            WINDOW,
            List.of("readers=3"),
            "assume.fixed-parallelism=['Source: events']");
        check("hazard script-tables", script(), script("assume.script-tables=true"));
      }
      case TABLE -> {
        Files.writeString(folder.resolve("other.sql"), SCRIPT.replace("'cards'", "'prod.cards'"));
        Files.writeString(folder.resolve("same.sql"), SCRIPT);
        check("the table cards", script("contract.ddl=other.sql"), script("contract.ddl=same.sql"));
      }
      case UNCOMPARED_FORMULA ->
          lifts(
              "no checked field depends",
              STAGES,
              List.of(
                  CALM,
                  "contract.stages.sum.fields={total: sum(amount)}",
                  "contract.outputs.results.fields={start: window.start, '*': ignored}"),
              "contract.outputs.results.fields.amount=total");
      case CUT_WORKLOAD ->
          check(
              "workload.only",
              run(WINDOW, 1, List.of(CALM, "workload.only=[0, 1]")),
              run(WINDOW, CALM));
      case LATE_EVENT ->
          lifts(
              "no event was late",
              WINDOW,
              List.of(CALM, PLAIN, "workload.late=0", "workload.too-late=0.000001"),
              "workload.too-late=0");
      case EMPTY_OUTPUT ->
          lifts(
              "output weeks: it got no row",
              QUERY,
              List.of(CALM, "silent=weeks", "contract.outputs.weeks={}"),
              "contract.outputs.weeks.holds=unchecked");
      case ROWS_BEFORE_THE_END ->
          lifts(
              "only because a trial's input ends",
              COMPARE,
              List.of(CALM, PLAIN, "fires-after=PT16H"),
              "workload.span=2d");
      case STILL_EVENT_TIME -> {
        List<String> starved =
            List.of(
                "assigned=starved",
                EVENTS + "watermarks.per-partition=false",
                "workload.events=400");
        check(
            "it stood still",
            run(
                WINDOW,
                12,
                starved,
                "marks=never-idle",
                "assume.no-spare-readers=true",
                EVENTS + "watermarks.idleness=0"),
            run(WINDOW, 12, starved));
      }
      case PRODUCER_VERSION ->
          lifts(
              "version rare",
              WINDOW,
              List.of(
                  CALM,
                  EVENTS + "versions={usual: {}, rare: {}}",
                  "workload.inputs.events.versions={usual: 0.999999, rare: 0.000001}"),
              "workload.inputs.events.versions={usual: 1, rare: 0}");
      case BOUNDARY ->
          lifts(
              "never equal",
              WINDOW,
              List.of(CALM, "contract.outputs.results.filter=count() < 900"),
              "assume.unreached-boundaries=[count() < 900]");
      case UNPLAYED_SCENE -> {
        long first = PlannedSeeds.ROUND * (1L << 40);
        TimeRun playing = TimeRun.ofSeed(folder, WINDOW, first, CALM);
        TimeRun other = TimeRun.ofSeed(folder, WINDOW, first + 1, CALM);
        check(
            "no seed played their scenes",
            other,
            new TimeRun(List.of(other.verdicts().get(0), playing.verdicts().get(0))));
      }
      case LAST_DELETE ->
          check(
              "no key ended with one",
              script("assume.script-tables=true", "workload.events=1", "workload.keys=1"),
              script("assume.script-tables=true"));
      case STEP_OF_A_LIFE -> check("no life came so far", orders(1), orders(200));
      case TELLING_COPIES ->
          check(
              "a lost event",
              SampledUpsertIT.ofOneSeed(folder, true),
              SampledUpsertIT.ofOneSeed(folder, false));
      case FIELD_OF_A_LOG -> {
        Files.writeString(
            folder.resolve("events.jsonl"),
            IntStream.range(0, 200)
                .mapToObj(
                    n ->
                        "{\"key\": \"a\", \"time\": %d, \"amount\": 1}\n"
                            .formatted(1_767_600_000_000L + 5_000L * n))
                .collect(Collectors.joining()));
        List<String> recorded =
            List.of(
                CALM, EVENTS + "time-unit=millis", "workload.inputs.events.recorded=events.jsonl");
        check(
            "no record has that field",
            run(
                WINDOW,
                1,
                recorded,
                EVENTS + "fields.fee=long or null",
                EVENTS + "filter=coalesce(fee, 0) >= 0"),
            run(WINDOW, 1, recorded));
      }
      case VALUES_BEHIND_A_LOG -> {
        TimeRun stopped = ValuesBehindLogsIT.ofRealKeys(folder);
        String words = "no generated events have tried them";
        check(
            words,
            stopped,
            ValuesBehindLogsIT.ofRealKeys(folder, "assume.sufficient-records=true"));
        check(
            words,
            stopped,
            ValuesBehindLogsIT.ofRealKeys(folder, EVENTS + "fields.key=string real-# keys"));
      }
      case ROWS_ACROSS_UPGRADE ->
          check(
              "compatible-state: true",
              ChangedContractIT.doubled(folder),
              ChangedContractIT.doubled(folder, "assume.compatible-state=true"));
      case MISSING_SEED -> {
        TimeRun four = run(WINDOW, 4, List.of(CALM));
        needsMoreTrials("every trial took shortcuts", four);
        needsMoreTrials("state as RocksDB keeps it", four);
      }
      case OWN_SPAN ->
          needsMoreTrials(
              "every trial drew a longer one", run(WINDOW, 8, List.of(CALM, "then=heartbeat/P1D")));
      case FINE_TIMES -> needsMoreTrials("digits below a millisecond", copiesOfMicros());
      case FAULT ->
          lifts(
              "no fault struck",
              WINDOW,
              List.of("faults.crashes=0.000001", "faults.lesser=0"),
              CALM);
      case PINNED_FAULT ->
          lifts(
              "never struck",
              WINDOW,
              List.of(CALM, "faults.pinned=[{kind: kill, at: 900d}]"),
              "faults.pinned=[]");
      case UPGRADE -> {
        List<String> two = List.of("pipeline.consumers={old: {}, new: {}}");
        needsMoreTrials("the upgrade from consumer old", run(WINDOW, 8, two));
        assertThat(run(WINDOW, 1, two, "faults.exclude=[upgrade]").shortfall())
            .doesNotContain("upgrade");
      }
      case SPLITS_BACK -> {
        List<String> own =
            List.of(
                "numbers=yes",
                "pipeline.bindings.numbers=itself",
                "contract.outputs.console.holds=unchecked");
        needsMoreTrials("addSplitsBack", run(WINDOW, 4, own));
        TimeRun spared = run(WINDOW, 1, own, "faults.exclude=[kill, close]");
        assertThat(spared.shortfall()).doesNotContain("addSplitsBack");
      }
      case LAST_RESTART ->
          lifts(
              "the last restart",
              WINDOW,
              List.of(
                  "pipeline.configuration={restart-strategy.type: fixed-delay, restart-strategy.fixed-delay.attempts: 999}"),
              "assume.resubmitted-after-failure=true");
      case UNNAMED_DEPLOYMENT ->
          lifts(
              "tidemark.guard.timeline: first",
              WINDOW,
              List.of(PLAIN, "unnamed=true", "workload.too-late=0.000001"),
              "pipeline.configuration={tidemark.guard.timeline: first, tidemark.guard.drop-late: true}");
      case PENDING_WORK ->
          check(
              "no work pending at any barrier",
              TimeRun.inARunner(folder, WINDOW, "then=hand-off"),
              TimeRun.inARunner(
                  folder, WINDOW, "then=hand-off", "assume.harmless-pools=[HandOff]"));
      default -> throw new AssertionError(kind + " needs a case here");
    }
  }

  private void lifts(String words, Basis basis, List<String> job, String line) throws Exception {
    check(words, run(basis, 1, job), run(basis, 1, job, line));
  }

  private static void check(String words, TimeRun stopped, TimeRun lifted) {
    assertThat(stopped.verdicts()).as(words).noneMatch(each -> each.outcome() == Outcome.FAIL);
    assertThat(stopped.shortfall()).as("%s", stopped).contains(words);
    lifted.assertEachTrialPasses();
    assertThat(lifted.shortfall()).doesNotContain(words);
  }

  private static void needsMoreTrials(String words, TimeRun whole) {
    TimeRun some =
        new TimeRun(
            whole.verdicts().stream()
                .filter(each -> new TimeRun(List.of(each)).shortfall().contains(words))
                .toList());
    check(words, some, whole);
  }

  private TimeRun run(Basis basis, String setting) throws Exception {
    return run(basis, 1, List.of(setting));
  }

  private TimeRun run(Basis basis, int seeds, List<String> job, String... lines) throws Exception {
    return TimeRun.of(
        folder, basis, seeds, Stream.concat(job.stream(), Stream.of(lines)).toArray(String[]::new));
  }

  private TimeRun script(String... settings) throws Exception {
    Files.writeString(folder.resolve("job.sql"), SCRIPT);
    String spec =
        "{pipeline: {sql: job.sql}, workload: {events: 500, keys: 20}, faults: {search: none}}";
    return TimeRun.of(folder, spec, LongStream.of(1), settings);
  }

  private TimeRun orders(int events) throws Exception {
    Files.writeString(
        folder.resolve("job.sql"),
        """
        SET 'execution.checkpointing.interval' = '30 s';
        CREATE TABLE orders (id STRING, kind STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = 'orders', 'scan.startup.mode' = 'earliest-offset', %1$s);
        CREATE TABLE copies (id STRING, kind STRING) WITH ('topic' = 'copies', %1$s);
        INSERT INTO copies SELECT id, kind FROM orders;
        """
            .formatted(
                "'connector' = 'kafka', 'properties.bootstrap.servers' = 'kafka:9092', 'properties.isolation.level' = 'read_committed', 'format' = 'json'"));
    String spec =
        """
        pipeline: {sql: job.sql}
        workload: {events: %d, span: 10m}
        contract: {inputs: {orders: {key: id, life: {field: kind, steps: [PLACED, PAID], lasts: 1m}}}}
        assume: {script-tables: true}
        """
            .formatted(events);
    return TimeRun.of(folder, spec, LongStream.of(1), CALM);
  }

  private TimeRun copiesOfMicros() throws Exception {
    Files.writeString(folder.resolve("payment.avsc"), SeenJob.SCHEMA);
    String spec =
        """
        pipeline: {name: seen, engine: flink, jars: ['%s', '%s', '%s'], entry-point: %s, parallelism: 1}
        workload: {events: 200, keys: 10, span: 5m}
        contract:
          inputs: {events: {key: card, time: ts, watermarks: 5s, format: avro, schema: payment.avsc, fields: {cents: long 1..1000}}}
          stages: {kept: {filter: 'true'}}
          outputs: {copies: {fields: {card: card, cents: cents, ts: 'if(cents > 500, ts, 0)'}, format: avro, schema: payment.avsc}}
        """
            .formatted(
                HostedJob.pack(folder),
                Examples.file("flink-risk", "target/flink-risk.jar"),
                Examples.file("flink-jdbc", "target/flink-jdbc.jar"),
                SeenJob.class.getName());
    return TimeRun.of(folder, spec, LongStream.of(0, 1), CALM, "way=keeps");
  }
}
