package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.dist.flink.jobs.RestlessJob;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a watchdog sees of a job and of a {@link SequentialModel}, and what ends a busy loop. */
class HeadwayIT {
  private static final int EVENTS = 500;
  private static final long GUESSING_SEED = 15;
  private static final String SPEC =
      """
      pipeline:
        name: restless
        engine: flink
        jars: ['%s', '%s']
        entry-point: %s
        parallelism: 2
      workload: {events: %d, keys: 50, edges: never}
      contract:
        model: {class: %s$Model, stage: sum}
        inputs:
          events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
        outputs:
          results: {fields: {time: ignored, count: ignored, start: ignored, end: ignored, rate: ignored}}
      """;

  @TempDir Path folder;
  private final Progress progress = new Progress();

  @Test
  void eachTimerOfTheJobAndOfItsModelIsAStep() throws Exception {
    long timers = EVENTS * RestlessJob.TIMERS_PER_EVENT;

    Verdict verdict = run("");

    assertThat(verdict.outcome()).as("%s", verdict).isEqualTo(Outcome.PASS);
    // The rehearsal and the trial each fire them in the job and in the model.
    assertThat(progress.steps() - progress.turns()).isGreaterThan(timers * 7 / 2);
  }

  @ParameterizedTest
  @CsvSource({"timers, TracedTimers", "rows, Timers.processElement"})
  void aLoopOfStepsIsEndedByTheirCount(String endless, String place) throws Exception {
    Verdict verdict = run(endless);

    assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(verdict.ending()).isEqualTo(Ending.Kind.OUT_OF_BUDGET);
    assertThat(verdict.reason()).contains("over 20050000 steps", "endless loop", place);
  }

  @Test
  void timersThatNeverEndAreNoPassThoughOnlyAGuessedSpanShowsThem() throws Exception {
    Verdict verdict = run("idle-timers", GUESSING_SEED);

    assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(verdict.reason()).contains("endless loop", "workload.span=");
    assertThat(run("idle-timers").outcome()).isEqualTo(Outcome.PASS);
  }

  private Verdict run(String endless) throws Exception {
    return run(endless, 3);
  }

  private Verdict run(String endless, long seed) throws Exception {
    String job = RestlessJob.class.getName();
    String yaml =
        SPEC.formatted(
            HostedJob.pack(folder),
            Examples.file("flink-risk", "target/flink-risk.jar"),
            job,
            EVENTS,
            job);
    LoadedSpec spec =
        SpecFile.load(
            Files.writeString(folder.resolve("tidemark.yaml"), yaml),
            endless.isEmpty() ? List.of() : List.of("pipeline.options.endless=" + endless));
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      return harness.run(seed, progress);
    }
  }
}
