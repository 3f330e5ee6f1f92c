package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.Examples.verdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources and sinks other than KafkaSource and KafkaSink, and what jobs do between them. */
class BindingsIT {
  private static final int SEEDS = 12;
  private static final int SEEDS_TO_FIND = 60;
  private static final String FEED = " pipeline.bindings.feed=trades";
  private static final String TABLE = " pipeline.bindings.table=averages";
  private static final String ONCE = " contract.outputs.averages.guarantee=exactly-once";
  private static final String TRUSTED = " assume.sink-guarantee=[averages]";

  private static final String REWINDS = " assume.source-rewinds=[trades]";

  private static final String PER_TASK = " contract.inputs.trades.watermarks.per-partition=false";
  private static final String STAMPED = " contract.inputs.trades.timestamp=event-time";
  private static final String SPARE_READERS =
      " pipeline.parallelism=6 contract.inputs.trades.watermarks.idleness=0";
  private static final String RULES =
      " contract.inputs.rules={\"key\":\"symbol\",\"watermarks\":\"5s\"}";
  private static final String PRELOADED =
      RULES + " workload.inputs={\"rules\":{\"share\":0.005,\"preloaded\":true}}";
  private static final String COMPARED =
      " contract.window=null contract.compare=fault-free contract.outputs.averages.fields={\"emitted\":\"ignored\"}";
  private static final String WITH_STORE = " pipeline.options.store=yes";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "source=consumer",
        "source=kafka-time" + STAMPED,
        "source=consumer-then-stamp" + PER_TASK,
        "source=function" + FEED + STAMPED + REWINDS,
        "source=function pipeline.bindings.Queue=trades" + STAMPED + REWINDS,
        "source=text-then-stamp" + FEED + PER_TASK + REWINDS,
        "source=generator" + FEED + REWINDS,
        "sink=EXACTLY_ONCE" + ONCE,
        "producer=acks:1 assume.settings=[acks]",
        "source=never-idle" + SPARE_READERS,
        "sink=print" + TABLE + TRUSTED,
        "sink=print-v2" + TABLE + TRUSTED,
        "sink=print" + TABLE + ONCE + TRUSTED,
        "sink=operators" + TABLE + TRUSTED,
        "sink=two-phase" + WITH_STORE + ONCE,
        "sink=two-phase pipeline.bindings.TableSink=averages" + ONCE + TRUSTED,
        "debug=yes contract.outputs.console.holds=unchecked",
        "rocksdb=yes",
        "step=expire-never assume.harmless-expiry=[KeyedProcess after 60d]",
        "step=expire-harmlessly",
        "step=keep-last",
        "step=broadcast",
        "source=stamp-elsewhere" + PER_TASK,
        "source=stamp-elsewhere-by-record" + PER_TASK + STAMPED,
        "source=file" + FEED + PER_TASK + REWINDS,
        "source=aligned" + FEED + REWINDS,
        "step=rules" + RULES,
        "step=rules-fixed pipeline.bindings.fixed=rules assume.source-rewinds=[rules]" + PRELOADED,
        "step=rules-timeless pipeline.bounded=[rules]" + PRELOADED
      })
  void whenABoundJobKeepsItsContract_everySeedPasses(String sets) {
    try (Harness harness = open(sets)) {
      assertThat(verdicts(harness, SEEDS).filter(verdict -> verdict.outcome() != Outcome.PASS))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "source=no-watermarks, bad-watermark",
    "source=ending, lost",
    "producer=acks:0, lost",
    "producer=max.request.size:20, crash-loop",
    "producer=acks:1 pipeline.options.sink=EXACTLY_ONCE" + ONCE + ", crash-loop",
    "producer=enable.idempotence:false pipeline.options.sink=EXACTLY_ONCE" + ONCE + ", crash-loop",
    "source=function-with-schema" + FEED + STAMPED + ", wrong-total",
    "sink=AT_LEAST_ONCE" + ONCE + ", duplicate",
    "sink=two-phase-forgetful" + WITH_STORE + ONCE + ", lost",
    "sink=ahead-values" + WITH_STORE + COMPARED + ", lost",
    "step=expire-soon, lost",
    "step=emit-last, lost",
    "step=broadcast-bans, lost",
    "'step=rules-bans" + RULES + "', lost",
    "'step=rules-timeless" + RULES + "', bad-watermark",
    "'step=rules-timeless" + PRELOADED + "', bad-watermark",
    "source=stamp-elsewhere contract.inputs.trades.watermarks.disorder=6s, bad-watermark",
    "source=stamp-nowhere, bad-watermark"
  })
  void whenABoundJobBreaksItsContract_someSeedFindsIt(String sets, String finding) {
    try (Harness harness = open(sets)) {
      assertThat(
              verdicts(harness, SEEDS_TO_FIND)
                  .flatMap(verdict -> verdict.findings().stream())
                  .anyMatch(each -> each.kind().toString().equals(finding)))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "source=kafka-time",
        "ingestion-time=yes",
        "source=function" + FEED,
        "source=generator-time" + FEED,
        "source=stamp-elsewhere-by-record" + PER_TASK
      })
  void whenAJobTakesTheTimeOfSendingForEventTime_everySeedFails(String sets) {
    try (Harness harness = open(sets)) {
      assertThat(verdicts(harness, 3).map(Verdict::outcome)).containsOnly(Outcome.FAIL);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "source=function, stands for no input",
    "step=rules, reads the topic \"rules\"",
    "source=consumer-then-stamp" + PER_TASK + SPARE_READERS + ", 6 readers for",
    "prints=yes, Print to Std. Out#2",
    "debug=yes, stands for no output",
    "source=numbers" + FEED + ", cannot be made from a JSON object"
  })
  void whenAConnectorCannotBeBound_theJobIsRefused(String sets, String reason) {
    assertThatThrownBy(() -> open(sets))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void whenAJobNeedsAClassThatTheJdkLacks_theTrialIsInconclusive() {
    try (Harness harness = open("step=unlinked faults.search=none")) {
      assertInconclusive(harness, "a part of the JDK that Java");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sink=ahead-rows", "sink=ahead-values"})
  void whenASinkHoldsRowsOverABarrierAndDoesNotSaveThem_aCrashLosesThem(String sink) {
    try (Harness harness = open(sink + WITH_STORE + " faults.search=none")) {
      assertThat(verdicts(harness, 3).map(Verdict::outcome)).containsOnly(Outcome.PASS);
    }
    try (Harness harness = open(sink + WITH_STORE)) {
      assertThat(
              verdicts(harness, 20)
                  .flatMap(verdict -> verdict.findings().stream())
                  .map(Finding::kind))
          .contains(FindingKind.LOST);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "step=rules-bans" + PRELOADED,
        "step=pattern assume.no-too-late-after-restore=true",
        "source=kafka-time" + STAMPED,
        "source=consumer-then-stamp" + PER_TASK,
        "source=file" + FEED + PER_TASK + REWINDS,
        "source=aligned" + FEED + REWINDS,
        "source=no-watermarks pipeline.bounded=[trades]"
      })
  void whenNoContractFitsAJob_itPassesAComparison(String sets) {
    try (Harness harness = open(sets + COMPARED)) {
      assertThat(verdicts(harness, SEEDS).filter(verdict -> verdict.outcome() != Outcome.PASS))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "source=kafka-time, withTimestampAssigner",
    "source=function" + FEED + ", withTimestampAssigner",
    "source=stamp-elsewhere-by-record" + PER_TASK + ", withTimestampAssigner",
    "source=no-watermarks, no watermarks from the input \"trades\"",
    "source=timeless-generator" + FEED + ", no watermarks from the input \"trades\"",
    "source=stamp-nowhere, no watermarks from the input \"trades\"",
    "'step=rules-timeless" + RULES + "', no watermarks from the input \"rules\""
  })
  void whenEventTimeIsNotTheEvents_aComparisonIsInconclusive(String sets, String reason) {
    try (Harness harness = open(sets + COMPARED)) {
      assertInconclusive(harness, reason);
    }
  }

  @Test
  void whenFlinkStampsRecordsByTheClock_theReasonIsTheClockAndNotALackOfWatermarks() {
    try (Harness harness =
        open("source=no-watermarks pipeline.options.ingestion-time=yes" + COMPARED)) {
      assertInconclusive(harness, "without faults");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sink=print" + TABLE,
        "sink=print" + TABLE + ONCE,
        "sink=operators" + TABLE,
        "sink=two-phase pipeline.bindings.TableSink=averages" + ONCE,
        "sink=two-phase-weak pipeline.bindings.TableSink=averages" + ONCE
      })
  void whenASinkIsReplaced_noSeedPassesUntilItsGuaranteeIsAssumed(String sets) {
    try (Harness harness = open(sets)) {
      assertInconclusive(harness, "sink-guarantee");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"source=function" + FEED + STAMPED, "source=file" + FEED + PER_TASK})
  void whenASourceIsReplaced_noSeedPassesUntilItIsAssumedToRewind(String sets) {
    try (Harness harness = open(sets)) {
      assertInconclusive(harness, "source-rewinds: [trades]");
    }
  }

  private static void assertInconclusive(Harness harness, String reason) {
    assertThat(verdicts(harness, 3))
        .allSatisfy(
            verdict -> {
              assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
              assertThat(verdict.reason()).contains(reason);
            });
  }

  /** Takes one of the job's options, and then other overrides. */
  private Harness open(String sets) {
    List<String> all = new ArrayList<>(LegacyJob.sets(folder, sets.contains(WITH_STORE)));
    all.addAll(List.of(("pipeline.options." + sets).split(" (?=\\S+=)")));
    LoadedSpec loaded = SpecFile.load(LegacyJob.SPEC, all);
    return Harness.open(loaded.spec(), loaded.jars());
  }
}
