package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a time keeps the digits that its column in a lake has room for. */
class FineTimesInLakesIT {
  @ParameterizedTest
  @ValueSource(strings = {"micros", "iceberg"})
  void cutMicrosecondsFail(String sink) {
    Job.assertPass(run(sink));
    assertThat(run(sink, "cuts=true").findings())
        .singleElement()
        .asString()
        .contains("has lost digits");
  }

  @Test
  void aColumnOfMillisecondsHasNoRoomForThem() {
    Job.assertPass(run("millis"));
  }

  private static Verdict run(String sink, String... more) {
    List<String> settings = new ArrayList<>(List.of(more));
    settings.addAll(List.of("sink=" + sink, "workload.events=200"));
    if (sink.equals("iceberg")) {
      settings.add(
          "pipeline.tables.archive=CREATE TABLE cards.archive (card string, paid timestamp) USING iceberg");
    }
    try (Job job = Job.open("archive", settings.toArray(String[]::new))) {
      return job.run(0);
    }
  }
}
