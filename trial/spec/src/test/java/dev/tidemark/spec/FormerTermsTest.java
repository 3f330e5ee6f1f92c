package dev.tidemark.spec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormerTermsTest {
  private static final String SPEC =
      """
      pipeline: {name: spend, engine: flink, entry-point: a.Job}
      contract:
        inputs:
          pay: {key: card, time: ts, fields: {cents: long 1..9}, watermarks: {disorder: 5s, idleness: 1m}}
        window: {tumbling: 1m, late: dropped}
        outputs:
          totals: {format: json, fields: {card: key, end: window.end, cents: sum(cents)}}
      """;

  private static final List<String> SETTINGS =
      List.of(
          "pipeline.entry-point=a.Other",
          "pipeline.options={a: b}",
          "pipeline.arguments=[c]",
          "pipeline.parallelism=2",
          "pipeline.configuration={d: e}",
          "pipeline.environment={F: g}",
          "pipeline.bindings={sink: totals}",
          "pipeline.stubs={lookup: itself}",
          "pipeline.tables={totals: create table totals (card text)}",
          "pipeline.job=2");

  @Test
  void eachReleaseIsSubmittedWithItsOwnSettingsAfterTheSpecIsStored() {
    Random random = new Random(1);
    for (int pair = 0; pair < 200; pair++) {
      Spec deployed = drawn(random);
      Spec next = drawn(random);
      PipelineSpec stored = after(deployed, next).pipeline();

      assertThat(stored.submittedAs(stored.consumers().get(0)).alone())
          .isEqualTo(deployed.pipeline());
      assertThat(stored.alone()).isEqualTo(next.pipeline());
      assertThat(next.pipeline().after(stored.wholePrevious())).isEqualTo(stored);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a b, a b, b",
    "a b, b c, b",
    "a b, a b c, b",
    "a b, a c, c",
    "a b, c d, c",
    "a b c, a b, b"
  })
  void theDeployedReleaseIsUpgradedToNoOlderConsumerThanItMust(
      String then, String now, String successor) {
    PipelineSpec stored = after(withConsumers(then), withConsumers(now)).pipeline();

    assertThat(stored.counterpartOf(stored.consumers().get(0)).name()).isEqualTo(successor);
  }

  private static Spec withConsumers(String names) {
    return parse("pipeline.consumers={" + names.replaceAll("(\\w) ?", "$1: {v: $1},") + "}");
  }

  private static Spec drawn(Random random) {
    return parse(SETTINGS.stream().filter(any -> random.nextBoolean()).toArray(String[]::new));
  }

  private static Spec after(Spec deployed, Spec next) {
    PipelineSpec both = next.pipeline().after(FormerTerms.releaseOf(deployed, next));
    return SpecJson.read(SpecJson.write(next.withPipeline(both)));
  }

  private static Spec parse(String... sets) {
    return SpecFile.parse(SPEC, Path.of(""), List.of(sets));
  }
}
