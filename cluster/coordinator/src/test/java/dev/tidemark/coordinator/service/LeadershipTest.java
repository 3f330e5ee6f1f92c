package dev.tidemark.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.coordinator.schedule.NodeClock;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.LedgerFixture;
import dev.tidemark.coordinator.state.Retention;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.protocol.message.ClusterVersion;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeadershipTest {
  private long nowMillis;
  private long bookedMillis;

  @ParameterizedTest
  @ValueSource(strings = {"PT1M", "P90D"})
  void onlyTheTimeThatALeaderLedCountsTowardsRetention(Duration kept, @TempDir Path folder)
      throws IOException {
    try (var ledger = new LedgerFixture(folder);
        var leadership =
            new Leadership(
                ledger.queries,
                new Retention(kept.toMillis(), "test"),
                new NodeClock(() -> nowMillis, () -> nowMillis),
                Runnable::run)) {
      ledger.apply(new Command.Raise(ClusterVersion.CURRENT));
      var proposer = new Proposer(logOf(ledger), ledger.queries, Runnable::run);
      Runnable leadTenEpochs =
          () -> {
            bookedMillis = 0;
            for (long end = nowMillis + 10 * leadership.epochMillis(); nowMillis < end; ) {
              nowMillis += Leadership.TICK_MILLIS;
              leadership.tick(proposer);
            }
            assertThat(bookedMillis).isEqualTo(10 * leadership.epochMillis());
          };
      leadership.leading(true);
      leadTenEpochs.run();

      bookedMillis = 0;
      nowMillis += 2 * kept.toMillis();
      leadership.tick(proposer);

      assertThat(bookedMillis).as("of a freeze").isLessThanOrEqualTo(2 * leadership.epochMillis());
      // Nor is the freeze made up for later.
      leadTenEpochs.run();
    }
  }

  private ReplicatedLog logOf(LedgerFixture ledger) {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            ReplicatedLog.class.getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (proxy, method, arguments) -> {
              Command command = Documents.read((byte[]) arguments[0], Command.class);
              if (command instanceof Command.Tick tick) {
                bookedMillis += tick.elapsedMillis();
              }
              return CompletableFuture.completedFuture(Documents.write(ledger.apply(command)));
            });
  }
}
