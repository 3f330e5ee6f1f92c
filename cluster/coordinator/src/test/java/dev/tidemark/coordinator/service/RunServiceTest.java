package dev.tidemark.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.NodeClock;
import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.LedgerFixture;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunServiceTest {
  /** It applies each command at once. */
  private static ReplicatedLog logOf(LedgerFixture state) {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            ReplicatedLog.class.getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "readBarrier" -> CompletableFuture.completedFuture(null);
                  case "submit" ->
                      CompletableFuture.completedFuture(
                          Documents.write(
                              state.apply(Documents.read((byte[]) arguments[0], Command.class))));
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListShowsNoOutcomeThatALaterLeaderCouldReadOtherwise(
      boolean ofPipelines, @TempDir Path folder) throws IOException {
    try (LedgerFixture state = new LedgerFixture(folder)) {
      state.apply(new Command.Raise(ClusterVersion.CURRENT));
      RunStatus run = state.submit("c1", RunOptions.of(1, 0L, 0));
      state.save(run.commitId(), Stubs.pass(0), 1, 1, new Ruling.Save(false, false, false));
      assertThat(state.queries.toConclude(run.run())).isPresent();
      Proposer proposer = new Proposer(logOf(state), state.queries, Runnable::run);
      Settler settler =
          new Settler(
              proposer,
              state.queries,
              (one, other) -> Optional.empty(),
              new NodeClock(() -> 0, () -> 0),
              Runnable::run,
              never -> {});
      RunService runs = new RunService(proposer, state.queries, null, null, settler, Runnable::run);

      assertThat(
              ofPipelines
                  ? runs.pipelines().join().latest()
                  : runs.page(all -> all.runs(null, null, 10)).join().runs())
          .hasSize(1);

      assertThat(state.queries.toConclude(run.run())).isEmpty();
    }
  }
}
