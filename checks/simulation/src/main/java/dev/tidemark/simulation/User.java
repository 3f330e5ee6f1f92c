package dev.tidemark.simulation;

import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.stream.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A CI job. It submits a commit, follows the run and reads its verdicts. It may cancel, it submits
 * again what ended early, and it may then ask for more seeds.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every call leads to the next.
final class User {
  private static final double RECHECK = 0.25;
  private static final int RETRY_MILLIS = 5_000;

  final Host host;
  private final Cluster cluster;
  private final Events events;
  private final Promises promises;
  private final EventLoop process;
  private final Caller caller;
  private final Ownership ownership;
  private final String label;
  private final Pipeline pipeline;
  private int trials;
  private long submittedAtMillis;
  private boolean done;

  User(String name, Cluster cluster, String label, Pipeline pipeline, int trials) {
    this.cluster = cluster;
    this.label = label;
    this.pipeline = pipeline;
    this.trials = trials;
    events = cluster.events;
    promises = cluster.promises;
    ownership = new Ownership(cluster);
    host = new Host(name, events);
    process = host.start();
    caller = new Caller(cluster, host, process, events.oneOf(List.of(2_000, 300_000)));
  }

  boolean isDone() {
    return done;
  }

  void submit() {
    submittedAtMillis = events.nowMillis();
    Jar jar = new Jar("job.jar", Digests.of(List.of(pipeline.spec())), 0, List.of());
    Submission submission =
        new Submission(
            "risk",
            label,
            Cluster.HARNESS,
            pipeline.spec(),
            List.of(jar),
            RunOptions.of(trials, 0L, RECHECK),
            0);
    call(
        node -> Ownership.submit(node, Ownership.OWNER, submission, 0),
        (run, askedAtMillis) -> {
          promises.accepted(submission, pipeline, run);
          ownership.contest(submission, run);
          shown(run, askedAtMillis);
        });
  }

  private void shown(RunStatus run, long askedAtMillis) {
    events.note(
        () ->
            "%s sees %s %s, %d of %d saved %s"
                .formatted(
                    host.name,
                    run.run(),
                    run.state(),
                    run.saved(),
                    run.trials(),
                    Objects.toString(run.ended() ? run.reason() : run.waitingFor(), "")));
    promises.shown(run, askedAtMillis);
    if (run.ended()) {
      readVerdicts(run, () -> ended(run));
    } else if (events.chance(0.1)) {
      readVerdicts(run, () -> follow(run));
    } else if (!cluster.isCalm() && events.chance(0.005)) {
      call(node -> node.runs().cancel(run.run(), Ownership.tokenOf(Ownership.OWNER)), this::shown);
    } else {
      follow(run);
    }
  }

  private void follow(RunStatus run) {
    process.after(
        events.between(50, cluster.isCalm() ? 5_000 : 900),
        () -> call(node -> node.runs().status(run.run(), -1, 0), this::shown));
  }

  private void readVerdicts(RunStatus run, Runnable then) {
    call(
        node -> node.proposer().read(() -> node.queries().verdicts(run.run(), 0)),
        (page, askedAtMillis) -> {
          promises.listed(run, page.verdicts());
          then.run();
        });
  }

  private void ended(RunStatus run) {
    cluster.count("runs " + run.state() + ", " + run.outcome());
    boolean inCalm = submittedAtMillis >= cluster.calmAtMillis;
    if (inCalm
        && !cluster.operator.wasDoneBy(submittedAtMillis)
        && promises.runsEnd.isUndecidable(run, submittedAtMillis)) {
      cluster.operator.mend(this::submit);
      return;
    }
    if (run.state() == RunStatus.State.COMPLETE && !run.unconfirmed().isEmpty()) {
      cluster.count("completed runs with an unconfirmed failure");
    } else if (run.state() == RunStatus.State.COMPLETE) {
      done = trials > 20 || events.chance(0.6);
      trials += events.between(0, 8);
    } else if (run.state() == RunStatus.State.ABANDONED && inCalm) {
      promises.runsEnd.abandonedInCalm(run, submittedAtMillis);
      done = true;
    }
    if (!done) {
      // An alarm ends each new run at once, and nobody would try again ten times a second.
      if (run.state() == RunStatus.State.ABANDONED
          && String.valueOf(run.reason()).startsWith("Determinism alarm")) {
        process.after(RETRY_MILLIS, this::submit);
      } else {
        submit();
      }
    }
  }

  private <T> void call(
      Function<CoordinatorNode.Services, CompletableFuture<T>> action, BiConsumer<T, Long> then) {
    long askedAtMillis = events.nowMillis();
    caller
        .call(0, action)
        .whenComplete(
            (value, failure) ->
                cluster.guarded(
                    () -> {
                      if (failure == null) {
                        then.accept(value, askedAtMillis);
                      } else if (((ApiException) failure).code() == ApiError.Code.UNAVAILABLE) {
                        process.after(500, () -> call(action, then));
                      } else {
                        promises.refused(label, pipeline, (ApiException) failure);
                        done = true;
                      }
                    }));
  }
}
