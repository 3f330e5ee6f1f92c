package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An upgrade that changes the source, with a savepoint. Does the new one go on where the old was?
 */
class SourceMovesIT {

  @ParameterizedTest
  @CsvSource({
    "uid=source, uid=source, true",
    "consumer=yes, uid=source, false",
    "consumer=no, consumer=yes, false",
    "consumer=yes, committed=yes, true",
    "consumer=yes uid=old, committed=yes, true",
    "consumer=yes uid=old, committed=yes pipeline.from-savepoint=true, true",
    "consumer=yes uid=old commits=false, committed=yes, false",
    "topic=payments, topic=renamed pipeline.bindings.renamed=payments, false",
    "topic=renamed, pattern=ren.* pipeline.bindings.source=payments, true",
    "topic=renamed pattern=none, pattern=ren.* pipeline.bindings.source=payments, true",
    "topic=renamed pattern=none, pattern=(payments|renamed) pipeline.bindings.renamed=payments, true",
    "uid=old, committed=yes, true",
    "uid=old commits=false, committed=yes, false"
  })
  void offsetsCrossOnlyInTheSameStateOrThroughTheGroup(String before, String after, boolean cross) {
    List<String> settings =
        new ArrayList<>(
            List.of(
                "pipeline.previous.jars=[target/sinks-job.jar, target/kafka-1/*.jar]",
                "pipeline.previous.options={" + before.replace(" ", ", ").replace("=", ": ") + "}",
                "pipeline.configuration.execution.state-recovery.ignore-unclaimed-state=true",
                "faults.search=none",
                "faults.pinned=[{kind: upgrade, point: any-time, at: 30m}]"));
    settings.addAll(List.of(after.split(" ")));
    try (Job job = Job.open("relay", settings.toArray(String[]::new))) {
      Verdict upgraded =
          job.verdicts(20)
              .filter(
                  verdict ->
                      verdict.coverage().stream().anyMatch(cell -> cell.endsWith("/upgrade")))
              .findFirst()
              .orElseThrow();

      if (cross) {
        Job.assertPass(upgraded);
      } else {
        assertThat(Job.has(upgraded, "duplicate")).as("%s", upgraded).isTrue();
      }
    }
  }
}
