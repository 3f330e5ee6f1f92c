package dev.tidemark.determinism;

import dev.tidemark.determinism.ObjectGraph.Node;
import java.lang.reflect.Field;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reads what the samples of {@link SharedWrites} leave out, a few times in a process's life. That
 * cannot tell which task changed an object, so those that have changed become suspects, to be read
 * around each of the next turns.
 */
final class Census {
  /** A process grows so many times older from one to the next. */
  private static final int GROWTH = 4;

  private static final int MOST_SUSPECTS = 256;

  /** About how many of the suspects' values are read before they are let go. */
  private static final long EFFORT = 500_000;

  private static final int FEWEST_TURNS = 32;

  private List<Node> unsampled = List.of();
  private List<Node> suspects = List.of();
  private long nextTurn;
  private long lastTurnOfSuspects;

  /** Takes one, if that is due and the sample is not whole. */
  void consider(
      long turn, ObjectGraph sample, List<Field> roots, OwnCode own, Predicate<Node> unjudged) {
    if (turn < nextTurn || !sample.mayLackSome()) {
      return;
    }
    nextTurn = turn * GROWTH;
    suspects =
        unsampled.stream()
            .filter(node -> JdkSafety.isNotThreadSafe(node.object()) || node.changedSlot() >= 0)
            .filter(unjudged)
            .limit(MOST_SUSPECTS)
            .toList();
    long values = suspects.stream().mapToLong(node -> node.slots().size()).sum();
    lastTurnOfSuspects = turn + Math.max(FEWEST_TURNS, EFFORT / (values + 1));
    unsampled = List.of(); // The heap may have no room for two readings.
    unsampled =
        ObjectGraph.census(roots, own).nodes().stream()
            .filter(node -> !sample.hasAllOf(node.object()))
            .toList();
  }

  /** Whether one has been taken, and the next is due. */
  boolean isDue(long turn) {
    return nextTurn > 0 && turn == nextTurn;
  }

  List<Node> suspectsIn(long turn) {
    return turn <= lastTurnOfSuspects ? suspects : List.of();
  }
}
