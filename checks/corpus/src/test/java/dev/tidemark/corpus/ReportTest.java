package dev.tidemark.corpus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportTest {
  private static final String PASS = "1 pass finished - ppppp aaaaaa/bbbbbb 00000000";
  private static final String LOST = "1 fail finished lost pppfp aaaaaa/bbbbbb 00000000";
  private static final String TWICE = "1 fail finished duplicate ppfpp aaaaaa/bbbbbb 00000000";

  private final StringWriter said = new StringWriter();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 inconclusive finished lost pppfp aaaaaa/bbbbbb 00000000",
        "1 fail unresolved lost pppfp aaaaaa/bbbbbb 00000000",
        "1 fail finished lost,phantom pppfp aaaaaa/bbbbbb 00000000",
        "1 fail finished lost pipfp aaaaaa/bbbbbb 00000000"
      })
  void anotherOutcomeEndingKindOrAnswerIsAChange(String now) {
    assertThat(same(false, List.of(LOST), List.of(now))).isFalse();
    assertThat(said.toString()).contains("job", "seed 1: fail finished lost pppfp -> ");
  }

  @Test
  void otherDigestsAndGapsAreOnlyReported() {
    String now = "1 pass finished - ppppp cccccc/bbbbbb 11111111 | recovery";

    assertThat(same(false, List.of(PASS + " | output late"), List.of(now))).isTrue();
    assertThat(said.toString())
        .contains("not checked + recovery: job", "not checked - output late: job")
        .contains("other digests: job", "1 have other digests");
  }

  @Test
  void byJob_aFailureMayMoveToAnotherSeed() {
    assertThat(same(true, List.of(LOST, PASS), List.of(PASS, LOST))).isTrue();
  }

  @Test
  void byJob_aBugMustBeFoundAsBefore_andARightJobMustPass() {
    assertThat(same(true, List.of(LOST, PASS), List.of(PASS, PASS))).isFalse();
    assertThat(same(true, List.of(LOST, LOST, LOST), List.of(LOST, PASS, PASS))).isFalse();
    assertThat(same(true, List.of(LOST), List.of(TWICE))).isFalse();
    assertThat(same(true, List.of(PASS, PASS), List.of(PASS, LOST))).isFalse();
    assertThat(said.toString())
        .contains("TURNED job: {fail=3} {lost=3} -> {fail=1, pass=2} {lost=1}");
  }

  private boolean same(boolean byJob, List<String> before, List<String> after) {
    List<List<Entry>> sides =
        Stream.of(before, after)
            .map(lines -> lines.stream().map(line -> Entry.parse(line, List.of())).toList())
            .toList();
    Change change = new Change("job", sides.get(0), sides.get(1));
    return new Report(List.of(change), new PrintWriter(said)).print(byJob);
  }
}
