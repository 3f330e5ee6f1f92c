package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Database;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.protocol.message.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What keeps a release from data that it would misread. */
class VersionFenceTest {
  @TempDir Path folder;

  @Test
  void theVersionOnlyRisesAndLeavesAFormatThatOlderReleasesRefuse() throws IOException {
    try (LedgerFixture state = new LedgerFixture(folder)) {
      state.apply(new Command.Agree(List.of("agree-1")));
      assertThat(state.queries.version()).isEqualTo(ClusterVersion.NONE);
      state.apply(new Command.Seal(new Command.Agree(List.of("agree-2"))));
      assertThat(state.queries.version()).isEqualTo(new ClusterVersion(0, 6));
      state.apply(new Command.Raise(ClusterVersion.CURRENT));
      state.apply(new Command.Raise(ClusterVersion.PREVIOUS));
      assertThat(state.queries.version()).isEqualTo(ClusterVersion.CURRENT);
      state.ledger.prepareCheckpoint();
    }
    try (Database database = new Database(folder.resolve("state"))) {
      assertThat(database.get(Key.format())).asString(UTF_8).isEqualTo("3");
      assertThat(new Ledger(database, List.of(), () -> true).appliedIndex()).isEqualTo(4);
    }
  }

  @Test
  void thisReleaseRefusesALaterVersionInTheLogAndInTheState() throws IOException {
    ClusterVersion later = ClusterVersion.of("0.100.0+1");
    try (LedgerFixture state = new LedgerFixture(folder)) {
      assertThatThrownBy(() -> state.apply(new Command.Raise(later)))
          .hasMessageContaining("at version 0.100");
    }
    try (Database database = new Database(folder.resolve("state"))) {
      Change change = new Change(database);
      change.putJson(Key.version(), later);
      database.write(change);
      assertThatThrownBy(new Ledger(database, List.of(), () -> true)::appliedIndex)
          .hasMessageContaining("Start the newer one");
    }
  }
}
