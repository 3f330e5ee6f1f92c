package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.store.Database;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * During an upgrade, replicas of two releases apply one log, and must come to one state. The
 * fixture is 0.8.0's own output and must never be made again. It has 800 drawn commands, at cluster
 * versions 0.7 and 0.8, each with that release's {@link Answers}. They hold sizes that were stated
 * and guessed, rebuilds, stamps that were read, superseding, deployments, repeats and expiry.
 */
class EarlierLogTest {
  @Test
  void everyEntryIsAppliedAsTheLastReleaseAppliedIt(@TempDir Path folder) throws IOException {
    List<String> lines;
    try (InputStream in =
        new GZIPInputStream(EarlierLogTest.class.getResourceAsStream("/log-0.8.0.txt.gz"))) {
      lines = new String(in.readAllBytes(), UTF_8).lines().toList();
    }
    assertThat(lines).hasSizeGreaterThan(700);

    try (Database database = new Database(folder.resolve("state"))) {
      Ledger ledger = new Ledger(database, List.of(), () -> true);
      long index = 0;
      for (String line : lines) {
        String[] commandAndAnswers = line.split("\t", 2);
        byte[] reply = ledger.apply(++index, commandAndAnswers[0].getBytes(UTF_8));
        assertThat(Answers.after(reply, database))
            .as("entry %d: %s", index, commandAndAnswers[0])
            .isEqualTo(commandAndAnswers[1]);
      }
    }
  }
}
