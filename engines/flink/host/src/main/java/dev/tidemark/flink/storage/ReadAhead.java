package dev.tidemark.flink.storage;

import dev.tidemark.flink.internals.ObjectReadAhead;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** As {@link ObjectReadAhead}, for slots that are about to be used. */
final class ReadAhead {
  static final int SLOTS = 64;

  /** The key and the first tables. */
  private static final int MOST_REFS = 4;

  /** A cell's value and a string's bytes. To go deeper costs more than it saves. */
  private static final int DEPTH = 1;

  private final WaitingRecords waiting = new WaitingRecords();
  private final int[] guesses = new int[SLOTS];
  private final ObjectReadAhead[] refs = new ObjectReadAhead[MOST_REFS];

  /** Takes what is read, or the compiler would drop the reads. */
  @SuppressWarnings("UnusedVariable")
  private long sink;

  ReadAhead() {
    Arrays.setAll(refs, place -> new ObjectReadAhead(DEPTH));
  }

  void keys(Pane pane, int[] keyHashes, int from, int to) {
    slots(pane, guesses, 0, pane.guessSlots(keyHashes, from, to, guesses));
  }

  void timers(Pane pane, int[] slots, long[] times, int count) {
    slots(pane, slots, 0, count);
    TimerSet others = pane.otherTimers;
    if (others != null) {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += others.peek(slots[i], pane.ownQueue, times[i]);
      }
      sink += sum;
    }
    waiting.read(pane, slots, times, count);
  }

  void slots(Pane pane, int[] slots, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += pane.keyBits(slots[i]) + pane.words[(slots[i] + 1) * pane.width - 1];
    }
    sink += sum;
    if (pane.refsPerSlot > 0) {
      objects(pane, slots, from, to);
    }
  }

  private void objects(Pane pane, int[] slots, int from, int to) {
    @Nullable Object[] found = new Object[to - from];
    for (int place = 0; place < Math.min(pane.refsPerSlot, MOST_REFS); place++) {
      int count = 0;
      for (int i = from; i < to; i++) {
        Object ref = pane.refs[slots[i] * pane.refsPerSlot + place];
        found[count] = ref;
        count += ref == null ? 0 : 1;
      }
      refs[place].read(found, count);
    }
  }
}
