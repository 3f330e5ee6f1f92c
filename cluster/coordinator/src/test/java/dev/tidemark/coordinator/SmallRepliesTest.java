package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.coordinator.state.LedgerFixture;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.VerdictPage;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No request has a coordinator hold more of an answer than it can afford. */
@Timeout(120)
class SmallRepliesTest {
  @TempDir Path folder;

  @Test
  void aPageOfLargeVerdictsEndsEarly() throws IOException {
    try (LedgerFixture state = new LedgerFixture(folder)) {
      RunStatus run = state.submit("large", RunOptions.of(20, 0L, 0));
      Ending wordy = new Ending(Ending.Kind.CRASH_LOOP, "x".repeat(450_000));
      for (int seed = 0; seed < 20; seed++) {
        state.save(
            run.commitId(),
            Stubs.fail(seed, FindingKind.LOST).endedBy(wordy),
            1,
            1,
            new Ruling.Save(false, false, false));
      }
      VerdictPage page = state.queries.verdicts(run.run(), 0);
      assertThat(page.verdicts()).hasSize(3);
      assertThat(page.next()).isEqualTo(3);
    }
  }
}
