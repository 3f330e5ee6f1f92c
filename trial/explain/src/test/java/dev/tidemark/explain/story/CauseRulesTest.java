package dev.tidemark.explain.story;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.explain.evidence.KeyHistory;
import dev.tidemark.oracle.model.Route;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.taps.Stretch;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CauseRulesTest {
  static final String SPEC =
      """
      pipeline: {name: balances, jars: job.jar, entry-point: Job}
      contract:
        inputs:
          payments: {key: account, time: time, fields: {cents: long 1..9}, watermarks: 5s}
        model: {class: Balance}
        outputs:
          out: {guarantee: upsert, key: account}
      """;

  @Test
  void theModelIsNotBlamedForRowsThatSeveralTasksWrote() {
    Observations dealtOut = writtenBy("sink[2]", "sink[0]", "sink[2]");
    assertThat(CauseRules.causeOf(dealtOut)).isEqualTo(Cause.UNKNOWN);
    assertThat(Facts.of(dealtOut)).anyMatch(line -> line.contains("by sink[0] and sink[2],"));
    assertThat(CauseRules.causeOf(writtenBy("sink[2]", "sink[2]")))
        .isEqualTo(Cause.MODEL_DISAGREES);
  }

  @Test
  void aKeyMovesOnlyIfTwoTasksOfTheWindowTookItsEvents() {
    assertThat(CauseRules.keyMoves(withSecondEvent(Route.ON_TIME, "window[1]"))).isTrue();
    assertThat(CauseRules.keyMoves(withSecondEvent(Route.FILTERED, "source[0]"))).isFalse();
    assertThat(CauseRules.keyMoves(withSecondEvent(Route.UNREADABLE, "source[0]"))).isFalse();
  }

  @Test
  void aKeyHasNotMovedIfOneSubtaskFailsToo() {
    assertThat(CauseRules.keyMoves(withSecondEvent(Route.ON_TIME, "window[1]", false))).isFalse();
  }

  private static Observations withSecondEvent(Route route, String task) {
    return withSecondEvent(route, task, true);
  }

  private static Observations withSecondEvent(Route route, String task, boolean passesAlone) {
    String windowed =
        SPEC.replace("model: {class: Balance}", "window: {tumbling: 1m, late: dropped}")
            .replace(
                "guarantee: upsert, key: account",
                "fields: {account: key, start: window.start, cents: sum(cents)}");
    List<KeyHistory.Input> events = List.of(event(Route.ON_TIME, "window[0]"), event(route, task));
    return new Observations(
        SpecFile.parse(windowed, Path.of("."), List.of()),
        null,
        new KeyHistory(null, null, 2, events, null, List.of(), List.of(), List.of(), List.of()),
        new CommitRulesTest.NothingChanges() {
          @Override
          public boolean needsSeveralSubtasks() {
            return passesAlone;
          }
        });
  }

  private static KeyHistory.Input event(Route route, String task) {
    return new KeyHistory.Input(task, true, true, true, 0, 0, "v1", "", route, task, 0, true);
  }

  private static Observations writtenBy(String... tasks) {
    List<KeyHistory.Row> rows =
        Stream.of(tasks)
            .map(
                task ->
                    new KeyHistory.Row(
                        "out", true, "t", task, 5, Stretch.Fate.SURVIVED, 7, "", null, null))
            .toList();
    return new Observations(
        SpecFile.parse(SPEC, Path.of("."), List.of()),
        new Finding(FindingKind.WRONG_TOTAL, 1, 9, "", "out", "a", null, null, null, "t"),
        new KeyHistory(null, null, 1, List.of(), null, rows, List.of(), List.of(), List.of()),
        new CommitRulesTest.NothingChanges());
  }
}
