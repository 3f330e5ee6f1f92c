package dev.tidemark.flink.storage;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Slots that have set a timer for one time, in the order in which they set it. Long runs of them
 * are of one pane, so a pane is named only where a run begins.
 */
final class TimerList {
  private static final int NEXT_PANE = -1;
  private static final int[] NO_SLOTS = {};
  private static final Pane[] NO_PANES = {};

  final int queue;
  final long time;

  /** Many lists have no other. */
  private int first = KeyIndex.ABSENT;

  private int[] slots = NO_SLOTS;
  private Pane[] laterPanes = NO_PANES;
  private @Nullable Pane headPane;
  private @Nullable Pane tailPane;
  private int head;
  private int size;
  private int panesTaken;
  private int panesAdded;
  private int readAheadTo;

  TimerList(int queue, long time) {
    this.queue = queue;
    this.time = time;
  }

  boolean isEmpty() {
    return head == size && first == KeyIndex.ABSENT;
  }

  @SuppressWarnings("ReferenceEquality")
  void add(Pane pane, int slot) {
    if (tailPane == null) {
      headPane = pane;
      tailPane = pane;
      first = slot;
      return;
    }
    if (pane != tailPane) {
      beginRun(pane);
    }
    append(slot);
  }

  private void beginRun(Pane pane) {
    if (panesAdded == laterPanes.length) {
      laterPanes = Arrays.copyOf(laterPanes, 2 * panesAdded + 1);
    }
    laterPanes[panesAdded++] = pane;
    append(NEXT_PANE);
    tailPane = pane;
  }

  private void append(int entry) {
    if (size == slots.length) {
      slots = Arrays.copyOf(slots, size + (size < 1_024 ? 3 * size : size / 2) + 2);
    }
    slots[size++] = entry;
  }

  /** Takes the next slot, which is one of {@link #pane()}. */
  int poll(ReadAhead reader) {
    if (first != KeyIndex.ABSENT) {
      int slot = first;
      first = KeyIndex.ABSENT;
      return slot;
    }
    if (slots[head] == NEXT_PANE) {
      head++;
      headPane = laterPanes[panesTaken++];
    }
    if (head >= readAheadTo && size - head > 1 && !pane().isDropped()) {
      readAheadTo = head;
      while (readAheadTo < Math.min(size, head + ReadAhead.SLOTS)
          && slots[readAheadTo] != NEXT_PANE) {
        readAheadTo++;
      }
      reader.slots(pane(), slots, head, readAheadTo);
    }
    return slots[head++];
  }

  Pane pane() {
    return Objects.requireNonNull(headPane);
  }
}
