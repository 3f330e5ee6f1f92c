package dev.tidemark.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class EarlyRedTest {
  private final Map<String, Integer> failed = new HashMap<>();
  private final List<String> cancelled = new ArrayList<>();
  private long nowMillis;

  private RunStatus status(String id) {
    String state = cancelled.contains(id) ? "cancelled" : "running";
    return Json.MAPPER.convertValue(
        Map.of("run", id, "pipeline", id, "state", state, "failed", failed.getOrDefault(id, 0)),
        RunStatus.class);
  }

  private EarlyRed watching(boolean stopThemselves, Predicate<RunStatus> isRed, String... ids) {
    EarlyRed early = new EarlyRed(() -> nowMillis, stopThemselves);
    for (String id : ids) {
      early.watch(status(id), () -> status(id), isRed, () -> cancelled.add(id));
    }
    return early;
  }

  private void lookAgain(EarlyRed early) {
    nowMillis += 1_000;
    early.look();
  }

  @Test
  void aFailureOfOnePipelineCancelsTheOthers() {
    EarlyRed early = watching(true, run -> true, "a", "b", "c");
    lookAgain(early);
    assertThat(cancelled).isEmpty();

    failed.put("c", 1);
    lookAgain(early);
    lookAgain(early);

    assertThat(cancelled).containsExactly("a", "b");
  }

  @Test
  void underAListOnlyNewsCancelsAndTheFailedRunToo() {
    EarlyRed early = watching(false, run -> run.failed() > 5, "a", "b");
    failed.put("b", 5);
    lookAgain(early);
    assertThat(cancelled).isEmpty();

    failed.put("b", 6);
    lookAgain(early);

    assertThat(cancelled).containsExactly("a", "b");
  }

  @Test
  void aLocalRunThatHasFailedCancelsTheNext() {
    EarlyRed early = watching(true, run -> true, "a");
    failed.put("a", 1);
    early.ended(status("a"));
    early.forgetRuns();

    early.watch(status("b"), () -> status("b"), run -> true, () -> cancelled.add("b"));
    lookAgain(early);

    assertThat(cancelled).containsExactly("b");
  }
}
