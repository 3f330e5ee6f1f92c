package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * The runs that wait for a lender's run, as {@link ReuseRule} has it. Each wait ends in the very
 * command that gives the reason, so no leader has to remember it.
 */
final class WaitingRuns {
  private record Row(List<Long> runs) {}

  private WaitingRuns() {}

  static void add(Change change, Run run, Run ahead, long nowMillis) {
    run.awaits = ahead.plan.number();
    run.uncountedFrom = 0;
    change.put(Key.activeRun(run.plan.number()), new byte[0]);
    run.store(change, nowMillis);
    List<Long> waiting = waitingFor(change, ahead.plan);
    if (!waiting.contains(run.plan.number())) {
      waiting.add(run.plan.number());
      change.putJson(keyOf(ahead.plan), new Row(waiting));
    }
  }

  /** Follows every command. */
  static void review(Change change, Effects effects) {
    for (Run changed : List.copyOf(effects.runs())) {
      Readings.keepIfSpoilt(change, changed);
    }
    for (Run changed : List.copyOf(effects.runs())) {
      List<Long> waiting = waitingFor(change, changed.plan);
      if (waiting.removeIf(number -> !stillWaits(change, effects, number, changed.plan))) {
        if (waiting.isEmpty()) {
          change.delete(keyOf(changed.plan));
        } else {
          change.putJson(keyOf(changed.plan), new Row(waiting));
        }
      }
    }
    effects.runs().removeIf(Run::isWaiting);
  }

  private static boolean stillWaits(Change change, Effects effects, long number, Plan awaited) {
    Run run = Run.load(change, number);
    if (run == null || run.awaits == null || run.awaits != awaited.number()) {
      return false;
    }
    Run ahead = requireNonNull(Run.load(change, awaited.number()));
    boolean holds =
        Lenders.of(change, run.plan.commitNumber()).stream()
            .anyMatch(each -> each.lender().equals(awaited.commit()) && each.holds(change));
    if (holds && ReuseRule.isWorthWaitingFor(ahead, run.plan)) {
      return true;
    }
    long nowMillis = Math.max(run.plan.acceptedAtMillis(), ahead.endedAtMillis);
    run.awaits = null;
    ReuseRule reuse = new ReuseRule(change, effects, Book.of(change, run.plan.commit()), List.of());
    if (!reuse.answers(run, nowMillis)) {
      run.store(change, nowMillis);
    }
    reuse.finish();
    effects.runs().add(requireNonNull(Run.load(change, number)));
    return false;
  }

  private static List<Long> waitingFor(Change change, Plan ahead) {
    Row row = change.get(keyOf(ahead), Row.class);
    return row == null ? new ArrayList<>() : row.runs;
  }

  private static byte[] keyOf(Plan ahead) {
    return Key.waitingFor(ahead.commitNumber(), ahead.number());
  }
}
