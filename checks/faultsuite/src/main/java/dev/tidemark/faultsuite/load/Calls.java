package dev.tidemark.faultsuite.load;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.faultsuite.history.Event;
import dev.tidemark.faultsuite.history.Execution;
import dev.tidemark.faultsuite.history.History;
import dev.tidemark.faultsuite.history.Progress;
import dev.tidemark.faultsuite.history.Span;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.verdict.Ending;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes calls through the product's own client, and records each with its reply. */
final class Calls {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  /** What a submission holds, beside its label and seeds. */
  record Content(String pipeline, String harness, String spec, List<Path> jars) {}

  final History history;
  final Path folder;
  private final ClusterFile clientFile;
  private final ClusterFile workerFile;
  private final Supplier<List<String>> urls;

  Calls(History history, Path folder, Supplier<List<String>> urls) {
    this.history = history;
    this.folder = folder;
    this.urls = urls;
    clientFile = ClusterFile.read(folder.resolve(ClusterSetup.CLIENT));
    workerFile = ClusterFile.read(folder.resolve(ClusterSetup.WORKER));
  }

  /** The coordinators, in a new order each time. */
  List<String> urls() {
    List<String> shuffled = new ArrayList<>(urls.get());
    Collections.shuffle(shuffled);
    return shuffled;
  }

  ClusterFile clientFile() {
    return clientFile.withCoordinators(urls());
  }

  ClusterFile workerFile() {
    return workerFile.withCoordinators(urls());
  }

  /** A client that remembers nothing, and so can hide nothing. */
  ClusterClient fresh() {
    return new ClusterClient(clientFile(), PATIENCE);
  }

  /** A fresh client that knows of one coordinator, and asks it once. */
  ClusterClient pinned(String url) {
    return new ClusterClient(clientFile.withCoordinators(List.of(url)), Duration.ZERO);
  }

  RunStatus submit(ClusterClient client, Event.Ask ask, Content content) {
    long startMicros = history.nowMicros();
    try {
      RunOptions options = RunOptions.of(ask.trials(), ask.firstSeed(), ask.recheck());
      RunStatus status =
          client.submit(
              content.pipeline(),
              ask.label(),
              content.harness(),
              content.spec(),
              content.jars(),
              ask.extraSeed() == null ? options : options.withExtraSeed(ask.extraSeed()));
      history.add(new Event.Submitted(history.since(startMicros), ask, Progress.of(status), null));
      return observed(startMicros, status, false);
    } catch (ApiException e) {
      history.add(new Event.Submitted(history.since(startMicros), ask, null, e.code()));
      throw e;
    }
  }

  void cancel(ClusterClient client, String run) {
    long startMicros = history.nowMicros();
    try {
      observed(startMicros, known(run, () -> client.cancel(run)), false);
    } finally {
      history.add(new Event.Cancelled(history.since(startMicros), run));
    }
  }

  RunStatus status(ClusterClient client, String run, boolean settled) {
    long startMicros = history.nowMicros();
    return observed(startMicros, known(run, () -> client.status(run)), settled);
  }

  RunStatus awaitChange(ClusterClient client, RunStatus last) {
    long startMicros = history.nowMicros();
    return observed(
        startMicros,
        known(last.run(), () -> client.awaitChange(last.run(), last.revision(), 1_000)),
        false);
  }

  private RunStatus observed(long startMicros, RunStatus status, boolean settled) {
    history.add(new Event.Observed(history.since(startMicros), Progress.of(status), settled));
    return status;
  }

  void list(ClusterClient client, String run, boolean settled) {
    long startMicros = history.nowMicros();
    List<Event.Row> rows = new ArrayList<>();
    known(
        run,
        () -> {
          client.verdicts(
              run,
              saved ->
                  rows.add(
                      new Event.Row(
                          Execution.of(saved.verdict()),
                          List.copyOf(saved.beside().stream().map(Execution::of).toList()))));
          return rows;
        });
    history.add(new Event.Listed(history.since(startMicros), run, rows, settled));
  }

  private <T> T known(String run, Supplier<T> call) {
    long startMicros = history.nowMicros();
    try {
      return call.get();
    } catch (ApiException e) {
      if (e.code() == ApiError.Code.NOT_FOUND) {
        history.add(new Event.Denied(history.since(startMicros), run));
      }
      throw e;
    }
  }

  /** Records the report whether or not a receipt comes. */
  Receipt report(Report report, Supplier<Receipt> send) {
    long startMicros = history.nowMicros();
    Receipt receipt = null;
    try {
      receipt = send.get();
      return receipt;
    } finally {
      reported(startMicros, report, receipt);
    }
  }

  void reported(long startMicros, Report report, @Nullable Receipt receipt) {
    Span span = history.since(startMicros);
    Map<String, List<Event.Sent>> byCommit = new HashMap<>();
    for (int i = 0; i < report.results().size(); i++) {
      Report.Result result = report.results().get(i);
      byCommit
          .computeIfAbsent(result.commit(), commit -> new ArrayList<>())
          .add(
              new Event.Sent(
                  Execution.of(result.verdict()),
                  result.process(),
                  receipt == null ? null : receipt.fates().get(i),
                  result.provisional(),
                  List.of(Ending.Kind.CRASH_LOOP, Ending.Kind.NOT_RESTARTED)
                      .contains(result.verdict().ending())));
    }
    byCommit.forEach(
        (commit, sent) ->
            history.add(new Event.Reported(span, report.worker().id(), commit, sent)));
  }
}
