package dev.tidemark.generator.mutations;

import static dev.tidemark.generator.job.Sink.Guarantee.AT_LEAST_ONCE;
import static dev.tidemark.generator.job.Sink.Guarantee.EXACTLY_ONCE;
import static dev.tidemark.generator.job.Sink.Guarantee.UPSERT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.tidemark.generator.job.Sink;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A mutant that passes is excused only by these comparisons, so they must not be too lenient. */
class CommittedTest {
  /** Each row is a key's letter and a count. */
  private static Committed rows(Sink.Guarantee guarantee, String rows) {
    Sink sink = new Sink(Sink.Store.KAFKA, guarantee, true, List.of("account"), false);
    return new Committed(sink, Stream.of(rows.split(" ")).map(CommittedTest::row).toList());
  }

  private static JsonNode row(String text) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("account", text.substring(0, 1))
        .put("events", Long.parseLong(text.substring(1)));
  }

  private static boolean differ(Sink.Guarantee guarantee, String one, String other) {
    return rows(guarantee, one).differsFrom(rows(guarantee, other));
  }

  @Test
  void aRepeatShowsOnlyInAnExactlyOnceOutput() {
    assertThat(differ(EXACTLY_ONCE, "a1 b1", "b1 a1")).isFalse();
    assertThat(differ(EXACTLY_ONCE, "a1 b1", "a1 b1 a1")).isTrue();
    assertThat(differ(AT_LEAST_ONCE, "a1 b1", "a1 b1 a1")).isFalse();
    assertThat(differ(AT_LEAST_ONCE, "a1 b1", "a1 a1")).isTrue();
  }

  @Test
  void anUpsertShowsEachKeysLastRow() {
    assertThat(differ(UPSERT, "a1 a2 b1", "b1 a2")).isFalse();
    assertThat(differ(UPSERT, "a1 a2 b1", "a2 a1 b1")).isTrue();
  }

  @Test
  void orderCountsOnlyWithinAKey() {
    assertThat(rows(EXACTLY_ONCE, "a2 b1 a2").stepsBack("events")).isFalse();
    assertThat(rows(EXACTLY_ONCE, "a2 b3 a1").stepsBack("events")).isTrue();
  }
}
