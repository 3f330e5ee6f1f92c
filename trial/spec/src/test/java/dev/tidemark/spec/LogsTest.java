package dev.tidemark.spec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogsTest {
  @TempDir Path folder;

  private Path job(String name, String inputs) throws IOException {
    Files.writeString(folder.resolve(name + ".jar"), "");
    return Files.writeString(
        folder.resolve(name + ".yaml"),
        """
        pipeline: {name: %s, entry-point: Job, jars: %1$s.jar}
        contract:
          compare: fault-free
          inputs: {%s}
          outputs: {rows: {format: json}, rest: {holds: unchecked}}
        """
            .formatted(name, inputs));
  }

  private static String from(String input, String source) {
    return "%s: {key: k, from: '%s'}".formatted(input, source);
  }

  @Test
  void aCommitHasTheSpecAndTheJarsOfEveryJobUpstream() throws IOException {
    job("a", "in: {key: k}");
    job("b", from("in", "a.yaml#rows"));
    job("c", "in: {key: k}");
    Path last = job("d", from("one", "b.yaml#rows") + ", " + from("two", "c.yaml#rows"));

    LoadedSpec loaded = SpecFile.load(last, List.of());

    assertThat(loaded.jars())
        .map(jar -> "" + jar.getFileName())
        .containsExactly("a.jar", "b.jar", "c.jar", "d.jar");
    assertThat(loaded.classPath()).containsExactly(folder.resolve("d.jar"));
    assertThat(loaded.job("b").orElseThrow().jars()).isEqualTo(loaded.jars().subList(0, 2));
    String stored = SpecJson.write(loaded.spec());
    assertThat(SpecJson.write(SpecJson.read(stored))).isEqualTo(stored);

    job("a", "in: {key: other}");
    assertThat(SpecJson.write(SpecFile.load(last, List.of()).spec())).isNotEqualTo(stored);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          last.yaml#rows | cannot have a cycle
          back.yaml#rows | back.yaml reads from
          a.yaml         | name a spec and one of its outputs
          a.yaml#rws     | rows
          a.yaml#rest    | is unchecked
          none.yaml#rows | there is no file
          """)
  void aLinkThatCannotBeFollowedIsRefused(String source, String why) throws IOException {
    job("a", "in: {key: k}");
    job("back", from("in", "./last.yaml#rows"));
    Path last = job("last", from("in", source));

    assertThatThrownBy(() -> SpecFile.load(last, List.of()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("contract.inputs.in.from", why);
  }

  @Test
  void aRecordingDoesNotMeetTheOutputOfAGeneratedJob() throws IOException {
    job("a", "in: {key: k}");
    Files.writeString(folder.resolve("two.jsonl"), "{}");
    Path last = job("last", from("one", "a.yaml#rows") + ", two: {key: k}");

    assertThatThrownBy(() -> SpecFile.load(last, List.of("workload.inputs.two.recorded=two.jsonl")))
        .hasMessageContaining("another year");
    assertThatThrownBy(() -> SpecFile.load(last, List.of("workload.inputs.one.recorded=two.jsonl")))
        .hasMessageContaining("cannot be recorded too");
  }

  @Test
  void twoJarsMustAgreeOnTheTopic() throws IOException {
    Path writer = job("a", "in: {key: k}");
    Path last = job("last", from("in", "a.yaml#rows"));
    Files.writeString(
        writer,
        Files.readString(writer)
            .replace("pipeline: {", "pipeline: {engine: flink, bindings: {prod.mid: rows}, "));
    Function<String, Map<String, String>> reading =
        topic ->
            LinkedTopics.differences(
                SpecFile.load(
                        last,
                        List.of(
                            "pipeline.engine=flink", "pipeline.bindings={%s: in}".formatted(topic)))
                    .spec());

    assertThat(reading.apply("prod.mid")).isEmpty();
    assertThat(reading.apply("staging.mid"))
        .containsEntry("in", "a writes prod.mid, and last reads staging.mid.");
  }

  /** Copies the table {@code a} to {@code b}, each of which has these options too. */
  private Path script(String name, String ofSource, String ofSink, String input)
      throws IOException {
    String table =
        "CREATE TABLE %s (k STRING, n BIGINT) WITH ('connector'='kafka', 'format'='json', %s);\n";
    Files.writeString(
        folder.resolve(name + ".sql"),
        table.formatted("a", ofSource)
            + table.formatted("b", ofSink)
            + "INSERT INTO b SELECT * FROM a;");
    return Files.writeString(
        folder.resolve(name + ".yaml"),
        "{pipeline: {sql: %s.sql}, contract: {inputs: {%s}, outputs: {b: {}}}}"
            .formatted(name, input));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'topic'='mid'          | avro |
          'topic'='mid-v2'       | avro | the topic mid
          'topic'='mid'          | raw  | keys in avro
          """)
  void twoScriptsMustAgreeOnTheTopicAndItsKeys(String topic, String keys, @Nullable String why)
      throws IOException {
    String keyed = "%s, 'key.fields'='k', 'key.format'='%s'";
    script("up", "'topic'='in'", keyed.formatted("'topic'='mid'", "avro"), "a: {key: k}");
    String source = keyed.formatted(topic, keys) + ", 'value.fields-include'='EXCEPT_KEY'";
    Path last = script("last", source, "'topic'='out'", from("a", "up.yaml#b"));

    if (why == null) {
      assertThat(SpecFile.load(last, List.of()).spec().chain()).hasSize(2);
    } else {
      assertThatThrownBy(() -> SpecFile.load(last, List.of())).hasMessageContaining(why);
    }
  }
}
