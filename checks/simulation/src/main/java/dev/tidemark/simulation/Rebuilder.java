package dev.tidemark.simulation;

import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.reuse.Questions;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.verdict.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A CI job of one of several commits that have one spec and other jars, so that they may reuse each
 * other's verdicts. It follows one run to its end, and holds all that it is shown to its own jar.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every call leads to the next.
final class Rebuilder {
  /** The million histories from this seed on have them. */
  static final long FIRST_SEED = 3_000_000_000L;

  /**
   * So do the million from this one on, which also have two sizes, other first seeds, runs that
   * reuse nothing, and jobs that do not replay.
   */
  static final long FIRST_VARIED_SEED = FIRST_SEED + 1_000_000;

  static final String PIPELINE = "rebuilt";

  private static final String SPEC = "rebuilt-spec";

  private final Cluster cluster;
  private final Events events;
  private final EventLoop process;
  private final Caller caller;
  private final Pipeline pipeline;
  private final Submission submission;
  private @Nullable RunStatus last;
  private long submittedAtMillis;
  private boolean done;

  /**
   * @param varied null unless the history is one of those from {@link #FIRST_VARIED_SEED}
   */
  private Rebuilder(String name, Cluster cluster, Pipeline.@Nullable Nature varied) {
    this.cluster = cluster;
    events = cluster.events;
    Host host = new Host(name, events);
    process = host.start();
    caller = new Caller(cluster, host, process, events.oneOf(List.of(2_000, 300_000)));
    String jar =
        varied == null
            ? drawFrom("aaaaaab") + drawFrom("aaaabXX") + drawFrom("abcdefgh")
            : "a" + drawFrom(varied == Pipeline.Nature.ERRATIC ? "a" : "aXX") + drawFrom("abc");
    String spec = varied != null && events.chance(0.3) ? SPEC + "-large" : SPEC;
    pipeline = new Pipeline(spec, Objects.requireNonNullElse(varied, Pipeline.Nature.CORRECT), jar);
    cluster.pipelines.put(spec + jar, pipeline);
    RunOptions options =
        new RunOptions(
            events.oneOf(varied == null ? List.of(3, 6, 6, 6, 12) : List.of(3, 3, 3, 6)),
            varied != null && events.chance(0.2) ? 2L : 0L,
            varied == null ? 0.25 : 0,
            events.chance(0.2),
            events.chance(0.2),
            events.chance(0.3) ? "main" : null);
    List<Jar> jars = List.of(new Jar(jar, Digests.of(List.of(jar)), 0, List.of()));
    Submission plain =
        new Submission(PIPELINE, name, Cluster.HARNESS, spec, jars, options, 0, name)
            .withHosts(Pipeline.HOSTS);
    submission =
        varied == null
            ? plain
            : plain
                .withBuild(new Submission.Build(Digests.of(List.of(SPEC)), 1, null))
                .withNoReuse(events.chance(0.25));
  }

  private String drawFrom(String letters) {
    return events.oneOf(List.of(letters.split("")));
  }

  static boolean areIn(long seed) {
    return seed >= FIRST_SEED && seed < FIRST_VARIED_SEED + 1_000_000;
  }

  static List<Rebuilder> add(Cluster cluster, int faultyMillis, long seed) {
    Events events = cluster.events;
    Pipeline.Nature varied =
        seed < FIRST_VARIED_SEED
            ? null
            : events.oneOf(List.of(Pipeline.Nature.CORRECT, Pipeline.Nature.ERRATIC));
    List<Rebuilder> all = new ArrayList<>();
    for (int i = 1, count = events.between(3, 7); i <= count; i++) {
      Rebuilder rebuilder = new Rebuilder("rebuild-" + i, cluster, varied);
      all.add(rebuilder);
      events.after(
          events.between(0, faultyMillis * events.oneOf(List.of(1, 1, 4))), rebuilder::submit);
    }
    return all;
  }

  /** A rebuilt jar's name spells its entries. No other commit's trials say what they read. */
  static Optional<Questions> changes(List<Jar> one, List<Jar> other) {
    return Optional.of(Pipeline.changesBetween(one.get(0).name(), other.get(0).name()));
  }

  boolean isDone() {
    return done;
  }

  void checkInTheEnd(MemoryStore store) {
    Queries state = new Queries(store);
    RunStatus run = store.settled(Objects.requireNonNull(last).run());
    check(run, state.verdicts(run.run(), 0).verdicts(), Long.MAX_VALUE);
  }

  private void submit() {
    submittedAtMillis = events.nowMillis();
    call(
        node ->
            node.runs()
                .submit(
                    new Command.Submit(submission, node.queries().counters().epoch(), 0),
                    Rebuilder::changes,
                    Ownership.tokenOf(Ownership.OWNER)),
        run -> {
          if (run.waitingFor() != null && run.waitingFor().contains("reused")) {
            cluster.count("rebuilds that waited");
          }
          shown(run);
        });
  }

  private void shown(RunStatus run) {
    require(
        last == null || (run.saved() >= last.saved() && run.revision() >= last.revision()),
        Promise.PROGRESS_NEVER_FALLS,
        run);
    last = run;
    call(
        node -> node.proposer().read(() -> node.queries().verdicts(run.run(), 0)),
        page -> {
          check(run, page.verdicts(), submittedAtMillis);
          if (run.ended()) {
            cluster.count("rebuilds that %s %s".formatted(reused(run), run.outcome()));
            done = true;
          } else {
            process.after(
                events.between(200, 3_000),
                () -> call(node -> node.runs().status(run.run(), -1, 0), this::shown));
          }
        });
  }

  private static String reused(RunStatus run) {
    return run.reused() == 0
        ? "reused nothing,"
        : run.reused() < run.saved() ? "reused some," : "reused all,";
  }

  private void check(RunStatus run, List<SavedVerdict> verdicts, long knownMillis) {
    cluster.promises.alike.requireOneVerdict(run, verdicts);
    cluster.promises.alike.requireNoPassBesideAFailure(pipeline, run, verdicts, knownMillis);
    require(verdicts.size() >= run.saved(), Promise.SAVED_IS_DURABLE, run);
    for (SavedVerdict each : verdicts) {
      require(
          cluster.promises.replay.wasExecutedAlike(pipeline, each.verdict()),
          Promise.REPLAY_IS_EXACT,
          run);
    }
    long passes =
        verdicts.stream().filter(each -> each.verdict().outcome() == Outcome.PASS).count();
    require(
        switch (run.outcome()) {
          case PASS -> passes == run.trials();
          case FAIL -> pipeline.mayFail();
          case RUNNING, INCONCLUSIVE -> true;
        },
        Promise.NO_FALSE_PASS,
        run);
  }

  private void require(boolean holds, Promise promise, RunStatus run) {
    if (!holds) {
      cluster.promises.broken(
          promise,
          "Run %s of the jar %s shows what is not its own: %s, %s"
              .formatted(run.run(), pipeline.jar(), run.outcome(), run.reason()));
    }
  }

  private <T> void call(
      Function<CoordinatorNode.Services, CompletableFuture<T>> action, Consumer<T> then) {
    caller
        .call(0, action)
        .whenComplete(
            (value, failure) ->
                cluster.guarded(
                    () -> {
                      if (failure == null) {
                        then.accept(value);
                      } else if (((ApiException) failure).code() == ApiError.Code.UNAVAILABLE) {
                        process.after(500, () -> call(action, then));
                      } else {
                        throw (ApiException) failure;
                      }
                    }));
  }
}
