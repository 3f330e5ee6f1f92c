package dev.tidemark.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReplaysJdkTest {
  @Test
  void bothJdksAreNamedOnlyIfTheyAreKnownToDiffer() {
    int own = Runtime.version().feature();

    assertThat(saidOf(99).orElseThrow()).contains("JDK " + own, "JDK 99");
    assertThat(saidOf(own)).isEmpty();
    assertThat(saidOf(null)).isEmpty();
  }

  private static Optional<String> saidOf(@Nullable Integer jdk) {
    var saved = new SavedVerdict(Verdict.inconclusive(0, "any"), false, List.of(), jdk);
    return new Replay(new Subject("{}", List.of()), 0, saved).otherJdk();
  }
}
