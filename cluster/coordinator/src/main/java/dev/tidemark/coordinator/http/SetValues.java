package dev.tidemark.coordinator.http;

import dev.tidemark.coordinator.setup.Caller;
import dev.tidemark.coordinator.setup.Right;
import dev.tidemark.protocol.message.Pipelines;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import java.util.List;

/**
 * The values of a run's {@code --set} flags are part of its spec, so another team sees only which
 * keys were set.
 */
record SetValues(Caller caller) {
  RunStatus hiddenIn(RunStatus run) {
    return isOpen(run.team(), run.sets()) ? run : run.withSets(hidden(run.sets()));
  }

  RunPage hiddenIn(RunPage page) {
    return new RunPage(hiddenIn(page.runs()), page.next());
  }

  Pipelines hiddenIn(Pipelines all) {
    return new Pipelines(
        hiddenIn(all.latest()),
        all.deployed(),
        hiddenIn(all.turnedRed()),
        hiddenIn(all.deployedRuns()));
  }

  private List<RunPage.Summary> hiddenIn(List<RunPage.Summary> runs) {
    return runs.stream()
        .map(run -> isOpen(run.team(), run.sets()) ? run : run.withSets(hidden(run.sets())))
        .toList();
  }

  private boolean isOpen(String owner, List<String> sets) {
    return sets.isEmpty()
        || caller.teams().contains(owner)
        || caller.rights().contains(Right.ADMINISTER);
  }

  private static List<String> hidden(List<String> sets) {
    return sets.stream().map(set -> set.substring(0, set.indexOf('=') + 1) + "(hidden)").toList();
  }
}
