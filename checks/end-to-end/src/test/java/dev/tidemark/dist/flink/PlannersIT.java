package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A SQL job is planned and run by the minor release of Flink that it is deployed on. */
class PlannersIT {
  /** Flink 2.3 demands an {@code ON CONFLICT} clause here, which no earlier release knows. */
  private static final String UPSERT =
      """
      pipeline.options.sql=CREATE TABLE totals (card STRING, cents BIGINT, PRIMARY KEY (card) NOT ENFORCED) WITH (
        'connector' = 'upsert-kafka', 'topic' = 'totals', 'key.format' = 'raw',
        'value.format' = 'json', 'properties.bootstrap.servers' = 'kafka:9092',
        'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = 'totals',
        'properties.transaction.timeout.ms' = '900000');
      INSERT INTO totals SELECT card, cents FROM payments""";

  @ParameterizedTest
  @ValueSource(strings = {"2.1", "2.2.0", "2.4"})
  void theRightJobPassesAndAWrongOneFails(String release) {
    try (Harness right = open(release, "tidemark.yaml");
        Harness wrong = open(release, "tidemark.yaml", "pipeline.options.bug=sum-distinct")) {
      assertThat(right.describe().get(0)).startsWith("Host: Flink " + release.substring(0, 3));
      assertThat(Examples.verdicts(right, 3)).map(Verdict::outcome).containsOnly(Outcome.PASS);
      assertThat(Examples.verdicts(wrong, 10).anyMatch(each -> each.outcome() == Outcome.FAIL))
          .isTrue();
    }
  }

  @Test
  void whatOnlyALaterPlannerRejectsIsAccepted() {
    String output = "contract.outputs={totals: {guarantee: upsert, key: [card]}}";

    open("2.2", "compare.yaml", UPSERT, output).close();
    assertThatThrownBy(() -> open("2.3", "compare.yaml", UPSERT, output))
        .hasMessageContaining("ON CONFLICT");
  }

  @Test
  void aReleaseWhosePlannerIsNotHereIsInconclusiveUntilAssumed() {
    try (Harness unassumed = open("2.0", "tidemark.yaml");
        Harness assumed = open("2.0", "tidemark.yaml", "assume.same-plan=true")) {
      assertThat(Examples.verdicts(unassumed, 1).limit(1))
          .singleElement()
          .satisfies(each -> assertThat(each.reason()).contains("Flink 2.0", "same-plan"));
      assertThat(Examples.verdicts(assumed, 1)).map(Verdict::outcome).containsOnly(Outcome.PASS);
    }
  }

  private static Harness open(String release, String spec, String... sets) {
    List<String> all = new ArrayList<>(List.of("workload.events=2000", "workload.keys=20"));
    all.add("pipeline.flink-version=" + release);
    all.addAll(List.of(sets));
    LoadedSpec loaded = SpecFile.load(Examples.file("flink-sql", spec), all);
    return Harness.open(loaded.spec(), loaded.jars());
  }
}
