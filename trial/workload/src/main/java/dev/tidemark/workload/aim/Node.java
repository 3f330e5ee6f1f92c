package dev.tidemark.workload.aim;

import dev.tidemark.workload.draw.Dice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A record of one step. It knows the records that it is made from, and is computed again, when it
 * is next asked for, once one of those has changed.
 */
abstract class Node {
  /** Whether a job may well make another record here, as when one of its events is late. */
  boolean unsure;

  /** Whether a {@link Step.Sink} reads it. */
  boolean shown;

  /** Null if a formula has overflowed. It is computed even if the record does not pass. */
  long @Nullable [] values;

  long time;

  /** Whether every filter so far lets it through. */
  boolean passes;

  final List<Node> readers = new ArrayList<>(0);

  private boolean stale = true;

  /** By the walk in hand. A set would ask for identity hashes, which are dear inside a trial. */
  private boolean isFound;

  /** Sets {@link #time}, {@link #passes} and {@link #values}. */
  abstract void compute();

  /** The first is the one that it stands for, and not a partner. */
  abstract List<? extends Node> sources();

  /** Returns itself, up to date. */
  final Node fresh() {
    if (stale) {
      stale = false;
      try {
        compute();
      } catch (ArithmeticException overflow) {
        values = null;
      }
    }
    return this;
  }

  final void changed() {
    if (!stale) {
      stale = true;
      for (int i = 0; i < readers.size(); i++) {
        readers.get(i).changed();
      }
    }
  }

  /** Tells apart the records that differ at some places. */
  final long keyAt(int[] places) {
    long[] own = fresh().values;
    long key = 0;
    for (int i = 0; own != null && i < places.length; i++) {
      key = Dice.mix(key + own[places[i]] + Dice.GAMMA);
    }
    return key;
  }

  /** The event that it stands for, or null if it is a total of several. */
  @Nullable Leaf carrier() {
    return sources().get(0).carrier();
  }

  /** How many of some records, which are in order of time, are not after a time. */
  static int countUpTo(List<Node> records, long time) {
    int low = 0;
    for (int high = records.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (records.get(middle).time <= time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** What a job would write of it. */
  final String written() {
    return fresh().passes ? Arrays.toString(values) : "";
  }

  /** Those of one class among itself and all that it is made from. */
  final <T extends Node> List<T> lineage(Class<T> kind) {
    List<T> found = new ArrayList<>();
    for (Node node : walk(List.of(this), each -> each.fresh().sources())) {
      if (kind.isInstance(node)) {
        found.add(kind.cast(node));
      }
    }
    return found;
  }

  /** The windows that it is made from with no other window between. */
  final List<Folded> lastWindows() {
    return walk(List.of(this), node -> node instanceof Folded ? List.of() : node.fresh().sources())
        .stream()
        .filter(Folded.class::isInstance)
        .map(Folded.class::cast)
        .toList();
  }

  /** Some records, and all that is made from them. */
  static List<Node> offspring(List<? extends Node> records) {
    return walk(records, node -> node.readers);
  }

  private static List<Node> walk(
      List<? extends Node> first, Function<Node, List<? extends Node>> next) {
    List<Node> found = new ArrayList<>(first);
    for (Node node : first) {
      node.isFound = true;
    }
    try {
      for (int i = 0; i < found.size(); i++) {
        for (Node node : next.apply(found.get(i))) {
          if (!node.isFound) {
            node.isFound = true;
            found.add(node);
          }
        }
      }
      return found;
    } finally {
      for (Node node : found) {
        node.isFound = false;
      }
    }
  }
}
