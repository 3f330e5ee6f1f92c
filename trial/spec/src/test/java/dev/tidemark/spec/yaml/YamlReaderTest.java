package dev.tidemark.spec.yaml;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.verdict.BadInputException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class YamlReaderTest {
  private static final List<String> PIECES =
      List.of(
          "x: |\"|'|\\U|\\x|FFFFFFFF|!<|!!|%20|%|>| |\n|- |[|]|{|}|&a |*a|? |<<: |%YAML |1.|99999999999|str |map "
              .split("\\|", -1));

  @Test
  void anyTextIsReadOrRefusedAsBadInput() {
    SplittableRandom random = new SplittableRandom(1);
    Stream<String> texts =
        Stream.generate(
            () ->
                random
                    .ints(1 + random.nextInt(8), 0, PIECES.size())
                    .mapToObj(PIECES::get)
                    .collect(Collectors.joining()));
    assertThat(
            texts
                .limit(30_000)
                .map(text -> catchThrowable(() -> YamlReader.read(text, "a.yaml")))
                .filter(Objects::nonNull)
                .map(Object::getClass)
                .distinct())
        .singleElement()
        .isEqualTo(BadInputException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\\UFFFFFFFF\"", "!<%20> a"})
  void aBadEscapeOrTagIsRefusedWithItsLine(String value) {
    assertThatThrownBy(() -> YamlReader.read("a: 1\nb: " + value + "\nc: 3\n", "a.yaml"))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("a.yaml:2: ");
  }

  @Test
  void aLinePastTheLimitIsRefused() {
    assertThatThrownBy(() -> YamlReader.read("a: 1\nb: " + "b".repeat(1_000_000), "a.yaml"))
        .hasMessageStartingWith("a.yaml:2: a line holds at most");
  }
}
