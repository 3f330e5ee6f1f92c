package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Seeds;
import dev.tidemark.verdict.Shortcuts;
import java.util.BitSet;

/**
 * The seeds of a run that were never handed out, by index, and the order in which they go.
 *
 * <p>A costly seed at the end of a run would hold it up while the other cores idle, and if all went
 * first, a broken commit's first failure would wait for them. So they go at three times the pace of
 * the rest, and are gone after a third of the run.
 */
final class FreshSeeds {
  private static final int COSTLY_PACE = 3;

  private static final class Lane {
    final BitSet fresh = new BitSet();
    int size;
    int left;
    int cursor;

    void add(int index) {
      fresh.set(index);
      size++;
      left++;
    }

    void remove(int index) {
      left -= fresh.get(index) ? 1 : 0;
      fresh.clear(index);
    }

    int take() {
      int ahead = fresh.nextSetBit(cursor);
      cursor = ahead < 0 ? fresh.nextSetBit(0) : ahead;
      remove(cursor);
      return cursor;
    }

    double shareGone() {
      return 1 - (double) left / size;
    }

    /** Moves to the middle of the widest stretch in which none has gone. */
    void skipAhead(BitSet members) {
      BitSet gone = (BitSet) members.clone();
      gone.andNot(fresh);
      int widest = 0;
      for (int from = fresh.nextSetBit(0); from >= 0; ) {
        int next = gone.nextSetBit(from);
        int to = next < 0 ? fresh.length() : next;
        if (to - from > widest) {
          widest = to - from;
          cursor = from + widest / 2;
        }
        from = fresh.nextSetBit(to);
      }
    }
  }

  private final Lane cheap = new Lane();
  private final Lane costly = new Lane();
  private final BitSet isCostly = new BitSet();

  FreshSeeds(Seeds seeds) {
    for (int index = 0; index < seeds.size(); index++) {
      isCostly.set(index, !Shortcuts.takenBy(seeds.at(index)));
      laneOf(index).add(index);
    }
  }

  /** There must be one left. */
  int take() {
    boolean costlyIsDue =
        costly.left > 0
            && (cheap.left == 0 || costly.shareGone() <= COSTLY_PACE * cheap.shareGone());
    return (costlyIsDue ? costly : cheap).take();
  }

  /** Returns whether it was fresh. */
  boolean remove(int index) {
    boolean wasFresh = laneOf(index).fresh.get(index);
    laneOf(index).remove(index);
    return wasFresh;
  }

  int left() {
    return cheap.left + costly.left;
  }

  /**
   * Workers still hold an earlier leader's leases, next to the saved seeds, and have not all said
   * so yet. So this leader starts far from those, and comes round to them last.
   */
  void avoidEarlierLeases() {
    int size = cheap.size + costly.size;
    if (left() < size) {
      BitSet isCheap = (BitSet) isCostly.clone();
      isCheap.flip(0, size);
      cheap.skipAhead(isCheap);
      costly.skipAhead(isCostly);
    }
  }

  private Lane laneOf(int index) {
    return isCostly.get(index) ? costly : cheap;
  }
}
