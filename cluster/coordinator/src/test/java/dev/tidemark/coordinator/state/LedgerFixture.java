package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Database;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.coordinator.store.Store;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The state machine on a real database, with no log: commands are applied as they are given. */
public final class LedgerFixture implements AutoCloseable {
  public final Queries queries;
  public final List<Effects.Listener> listeners = new ArrayList<>();
  final Ledger ledger;
  private final Database database;
  private long index;

  Consumer<Command> log = command -> {};

  /** Sees each change before it is written. It may throw, as a crash would end the command. */
  Consumer<Change> beforeWrite = change -> {};

  public LedgerFixture(Path folder) throws IOException {
    database = new Database(folder.resolve("state"));
    queries = new Queries(database);
    ledger = new Ledger(watched(), listeners, () -> true);
  }

  private Store watched() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("write")) {
                beforeWrite.accept((Change) arguments[0]);
              }
              try {
                return method.invoke(database, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  /** Of every row but the applied index. */
  String digest() {
    List<String> rows = new ArrayList<>();
    database.scan(
        new byte[0],
        new byte[0],
        (key, value) ->
            Arrays.equals(key, Key.appliedIndex())
                || rows.add(Digests.of(key) + Digests.of(value)));
    return Digests.of(rows);
  }

  public Command.Reply apply(Command command) {
    log.accept(command);
    try {
      Command.Reply reply =
          Documents.read(ledger.apply(++index, Documents.write(command)), Command.Reply.class);
      if (reply.refusal() != null) {
        throw new ApiException(reply.refusal().code(), reply.refusal().message());
      }
      return reply;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As a client of this release sends it. */
  RunStatus share(Submission submission) {
    var submit = new Command.Submit(submission, queries.counters().epoch(), 1_000);
    return status(apply(new Command.Share(new Command.Accept(submit, Command.SLICE_BYTES))).run());
  }

  static Submission submission(String label, String content, RunOptions options) {
    Jar jar =
        new Jar(
            "job.jar",
            Stubs.digest(content, 0),
            1,
            List.of(new Jar.Chunk(Stubs.digest(content, 1), 1)));
    return new Submission("risk", label, TestCluster.HARNESS, "{}", List.of(jar), options, 7);
  }

  public RunStatus submit(String label, RunOptions options) {
    return submit(submission(label, label, options));
  }

  public RunStatus submit(String label, RunOptions options, long uploadMillis) {
    Submission quick = submission(label, label, options);
    return submit(quick.withJars(quick.jars(), uploadMillis));
  }

  /** Each size is another commit of one build. */
  public RunStatus submitAt(String size, RunOptions options) {
    List<Jar> jars = submission(size, "build", options).jars();
    return share(
        new Submission("risk", size, TestCluster.HARNESS, size, jars, options, 7)
            .withBuild(new Submission.Build(Stubs.digest("spec", 0), 1, null)));
  }

  /** To a pipeline that is named after the team. */
  public RunStatus submitAs(String team, String label, RunOptions options) {
    return submitAs(team, team, label, 0, options);
  }

  /**
   * @param events of each trial; 0 for a spec that does not say
   */
  public RunStatus submitAs(
      String team, String pipeline, String label, long events, RunOptions options) {
    var submission =
        new Submission(
            pipeline,
            label,
            TestCluster.HARNESS,
            events == 0 ? "{}" : "{\"workload\": {\"events\": %d}}".formatted(events),
            submission(label, label, options).jars(),
            options,
            7);
    return status(
        apply(
                new Command.OfTeam(
                    team,
                    pipeline,
                    new Command.Accept(
                        new Command.Submit(submission, queries.counters().epoch(), 1_000),
                        Command.SLICE_BYTES)))
            .run());
  }

  RunStatus submit(Submission submission) {
    return status(apply(new Command.Submit(submission, queries.counters().epoch(), 1_000)).run());
  }

  Rows rows() {
    return database;
  }

  int rowsUnder(byte[] prefix) {
    List<byte[]> keys = new ArrayList<>();
    database.scan(prefix, prefix, (key, value) -> keys.add(key));
    return keys.size();
  }

  /** As the leader does for a reader, where all jars differ. */
  public void settle(String commit, long nowMillis) {
    while (queries
        .toSettle(commit, (one, other) -> Optional.empty(), nowMillis)
        .map(this::apply)
        .isPresent()) {
      // Each step is a slice.
    }
  }

  public RunStatus status(String run) {
    return queries.status(run, any -> Optional.empty());
  }

  /** By a worker that has one process, of its own number. */
  Receipt.Fate save(RunStatus run, Verdict verdict, int worker) {
    return save(run.commitId(), verdict, worker, worker, new Ruling.Save(false, false, false));
  }

  public Receipt.Fate save(
      String commit, Verdict verdict, int worker, int process, Ruling.Save ruling) {
    BitSet coverage = new BitSet();
    coverage.set(0, verdict.coverage().size());
    var execution =
        new Command.Execution(
            commit,
            verdict.seed(),
            VerdictCodec.encode(verdict),
            coverage.toByteArray(),
            worker,
            process,
            5,
            ruling.confirmed(),
            ruling.alone(),
            ruling.locating() ? null : "They part at event 12.",
            ruling.locating(),
            null);
    return apply(
            new Command.Save(List.of(execution), verdict.coverage(), List.of(), List.of(), 2_000))
        .fates()
        .get(0);
  }

  /** By a worker that has yet to find where its trace differs. */
  void forewarn(RunStatus run, Verdict verdict, int worker) {
    save(run.commitId(), verdict, worker, worker, new Ruling.Save(false, false, true));
  }

  @Override
  public void close() {
    database.close();
  }
}
