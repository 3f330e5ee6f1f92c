package dev.tidemark.spec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedTopicTest {
  private static final Path SPEC = Path.of("../../examples/reference/tidemark.yaml");
  private static final String TOPIC =
      """
      key: account
      time: time
      fields: {limit: long 1..100_000}
      schema: beside.avsc
      watermarks: {disorder: 9s, idleness: 2m}
      """;

  private Path topic;

  @BeforeEach
  void writeTopic(@TempDir Path folder) throws IOException {
    Files.copy(SPEC.resolveSibling("schemas/limit.avsc"), folder.resolve("beside.avsc"));
    topic = Files.writeString(folder.resolve("limits.yaml"), TOPIC);
  }

  private Spec including() {
    String input = "{include: '%s', watermarks: {disorder: 5s}, unreadable: dead-letters}";
    return SpecFile.loadWithoutJars(
        SPEC, List.of("contract.inputs.limits=" + input.formatted(topic)));
  }

  @Test
  void anIncludedTopicIsTheSameSpecAsOneWrittenOut() {
    assertThat(SpecJson.write(including()))
        .isEqualTo(SpecJson.write(SpecFile.loadWithoutJars(SPEC, List.of())));
  }

  @Test
  void anUnconfirmedLineStaysSoInAnIncludedFile() throws IOException {
    Files.writeString(topic, TOPIC + "# CONFIRM\n");

    assertThat(including().assume().drafted()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"kye: account, limits.yaml:1", "include: limits.yaml, cannot include", "[], pairs"})
  void aMistakeInTheFileIsNamed(String text, String message) throws IOException {
    Files.writeString(topic, text);

    assertThatThrownBy(this::including).hasMessageContaining(message);
  }
}
