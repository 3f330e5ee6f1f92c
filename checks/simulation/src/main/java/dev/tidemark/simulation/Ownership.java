package dev.tidemark.simulation;

import dev.tidemark.coordinator.setup.Right;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The teams of one history. One owns the pipeline, and a rival keeps trying to cancel its runs and
 * to submit under its name, through whatever faults there are.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each answer is checked when it comes.
final class Ownership {
  static final String OWNER = "risk";
  private static final String RIVAL = "rival";

  private final Cluster cluster;
  private final Caller rival;
  private final Set<String> contested = new HashSet<>();

  Ownership(Cluster cluster) {
    this.cluster = cluster;
    Host host = new Host(RIVAL, cluster.events);
    rival = new Caller(cluster, host, host.start(), 30_000);
  }

  static dev.tidemark.coordinator.setup.Caller tokenOf(String team) {
    return new dev.tidemark.coordinator.setup.Caller(
        team + "-ci", team, Set.of(Right.READ, Right.SUBMIT));
  }

  static CompletableFuture<RunStatus> submit(
      CoordinatorNode.Services node, String team, Submission submission, long epochMillis) {
    return node.runs()
        .submit(
            new Command.Submit(submission, node.queries().counters().epoch(), epochMillis),
            tokenOf(team));
  }

  /** The owner has been told that the run was accepted. */
  void contest(Submission submission, RunStatus run) {
    if (!run.team().equals(OWNER)) {
      cluster.promises.broken(Promise.OWNERSHIP, run.run() + " belongs to " + run.team());
    }
    if (contested.add(run.run())) {
      expectRefusal("cancel " + run.run(), node -> node.runs().cancel(run.run(), tokenOf(RIVAL)));
      expectRefusal("submit " + submission.label(), node -> submit(node, RIVAL, submission, 0));
    }
  }

  private void expectRefusal(
      String what, Function<CoordinatorNode.Services, CompletableFuture<RunStatus>> action) {
    rival
        .call(0, action)
        .whenComplete(
            (run, failure) -> {
              if (failure == null) {
                cluster.promises.broken(Promise.OWNERSHIP, "Another team could " + what);
              } else if (((ApiException) failure).code() == ApiError.Code.FORBIDDEN) {
                cluster.count("rivals refused");
              }
            });
  }
}
