package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sinks in the seeds that take their outside system away for a time. */
class OutagesIT {
  private static final String REPEATS = "contract.outputs.relayed.guarantee=at-least-once";
  private static final String STORE_CLIENT =
      "pipeline.jars=[target/sinks-job.jar, target/kafka-1/*.jar, target/store/*.jar]";
  private static final String TABLE =
      "pipeline.tables.relayed=CREATE TABLE relayed (card text, time bigint, cents bigint)";

  @ParameterizedTest
  @CsvSource({
    "kafka, swallows, throws",
    "producer, ignores, flush",
    "jdbc, drops, throws",
    "append, drops, throws",
    "commit, drops, throws",
    "async, ignores, throws",
    "folder, swallows, throws",
    "file, swallows, throws",
    "file, prints, throws"
  })
  void aSinkThatGoesOnAfterAFailureLosesRows_andItsTwinDoesNot(
      String sink, String wrong, String right) {
    try (Job job = open(sink, wrong)) {
      assertThat(outages(job).anyMatch(verdict -> Job.has(verdict, "lost"))).isTrue();
    }
    try (Job job = open(sink, right)) {
      assertThat(outages(job)).allSatisfy(Job::assertPass);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "future, false",
    "semaphore, false",
    "polls, false",
    "yields, false",
    "spins, false",
    "loops, false",
    "asks, false",
    "keeps-trying, false",
    "times-out, false",
    "last-future, true",
    "last-latch, true",
    "tries, true",
    "gives-up, true",
    "sleeps, true",
    "nothing, true"
  })
  void aKillLosesARecordOnlyIfNothingHasWaitedForItsReceipt(String how, boolean loses) {
    String kill = "faults.pinned=[{kind: kill, point: commit-gap, role: source, checkpoint: 3}]";
    try (Job job = open("producer", how, "faults.search=none", kill)) {
      if (loses) {
        assertThat(job.verdicts(4).anyMatch(verdict -> Job.has(verdict, "lost"))).isTrue();
      } else {
        assertThat(job.verdicts(4)).allSatisfy(Job::assertPass);
      }
    }
  }

  /** About one outage in three begins at a flush, outlasts its records and then ends. */
  @Test
  void aTransactionsFlushTellsOnlyItsRecordsOfAFailure() {
    long losing;
    try (Job job = open("transactions", "ignores")) {
      losing =
          LongStream.iterate(3, seed -> seed < 160, seed -> seed + 4)
              .filter(seed -> Job.has(job.run(seed), "lost"))
              .findFirst()
              .orElseThrow();
    }
    try (Job job = open("transactions", "throws")) {
      Job.assertPass(job.run(losing));
    }
  }

  @Test
  void aLookupThatAProducersCallbackAnswersPasses() {
    try (Job job = open("async", "throws")) {
      assertThat(job.verdicts(8)).allSatisfy(Job::assertPass);
    }
  }

  /** With no stalls, only an outage outlasts the retries. */
  @Test
  void aLookupThatGivesUpAfterAMinuteLosesRows_andItsTwinDoesNot() {
    String noStalls = "faults.exclude=[reply-lost]";
    try (Job job = open("async", "drops", noStalls)) {
      assertThat(outages(job).anyMatch(verdict -> Job.has(verdict, "lost"))).isTrue();
    }
    try (Job job = open("async", "retries", noStalls)) {
      assertThat(outages(job)).allSatisfy(Job::assertPass);
    }
    try (Job job = open("async", "drops", noStalls, "assume.reliable-lookups=true")) {
      assertThat(outages(job)).allSatisfy(Job::assertPass);
    }
  }

  private static Job open(String sink, String how, String... more) {
    List<String> settings = new ArrayList<>(List.of(more));
    settings.addAll(List.of("sink=" + sink, "how=" + how, REPEATS));
    if (sink.equals("jdbc")) {
      settings.add(TABLE);
    }
    if (sink.equals("append") || sink.equals("commit") || sink.equals("transactions")) {
      settings.add(STORE_CLIENT);
    }
    if (sink.equals("async")) {
      settings.add("pipeline.stubs.send=itself");
    }
    return Job.open("relay", settings.toArray(String[]::new));
  }

  private static Stream<Verdict> outages(Job job) {
    return LongStream.of(3, 7, 11, 15, 19, 23).mapToObj(job::run);
  }
}
