package dev.tidemark.flink.state;

import dev.tidemark.determinism.hooks.TaskManagers;
import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells {@link Forgetting} what one task's timers do to its state, and whether a record then comes
 * upon that. A restart begins anew, so a record that is replayed does not count as a later one.
 */
final class TimerDeeds {
  /** The earliest have the most time for their keys to return, so more would add little. */
  private static final int MOST_KEPT = 16_384;

  /**
   * @param entry the key in a map state, or null for all of a key's state
   */
  private record Slot(@Nullable Object key, @Nullable Object entry) {}

  private final Supplier<@Nullable Object> currentKey;
  private final TaskHost host;
  private final List<Forgetting.Course> clearedByThisTimer = new ArrayList<>();
  private final List<Runnable> afterThisTimer = new ArrayList<>();
  private final List<OfState> states = new ArrayList<>();
  private @Nullable Forgetting operator;
  private boolean firing;
  private boolean emitted;

  TimerDeeds(Supplier<@Nullable Object> currentKey, TaskHost host) {
    this.currentKey = currentKey;
    this.host = host;
  }

  /** Until then nothing is noted, as for Flink's own operators. */
  void reportTo(Forgetting forgetting) {
    operator = forgetting;
  }

  void timerFires() {
    firing = operator != null;
    emitted = false;
  }

  void operatorEmits() {
    emitted = true;
  }

  void timerHasFired() {
    if (!afterThisTimer.isEmpty()) {
      afterThisTimer.forEach(Runnable::run);
      afterThisTimer.clear();
    }
    firing = false;
    if (!clearedByThisTimer.isEmpty()) {
      clearedByThisTimer.forEach(course -> course.silent |= !emitted);
      clearedByThisTimer.clear();
    }
  }

  OfState of(String state) {
    states.add(new OfState(state));
    return states.get(states.size() - 1);
  }

  /** A state that only timers use meets a record by way of the timer which that sets. */
  void timerIsSet() {
    for (int i = 0; !firing && i < states.size(); i++) {
      OfState state = states.get(i);
      if (!state.usedByRecords) {
        state.meet(null);
      }
    }
  }

  /** What is done to one state, under the current key. */
  final class OfState {
    private final Marks cleared;
    private final Marks changed;
    private boolean usedByRecords;

    private OfState(String state) {
      cleared = new Marks(new Forgetting.Deed(state, true));
      changed = new Marks(new Forgetting.Deed(state, false));
    }

    boolean inATimer() {
      return firing;
    }

    void isUsed(@Nullable Object entry) {
      if (!firing) {
        usedByRecords = true;
        if (operator != null && TaskManagers.clockWasRead()) {
          operator.mayForgetByTheClock = true;
        }
        meet(entry);
      }
    }

    private void meet(@Nullable Object entry) {
      cleared.meet(entry);
      changed.meet(entry);
    }

    void isWritten(@Nullable Object entry) {
      if (firing) {
        changed.add(entry);
      } else {
        isUsed(entry);
      }
    }

    /** A timer walks this map, and may remove entries that no later record can be matched with. */
    void isWalked(Map<?, ?> map) {
      int before = map.size();
      afterThisTimer.add(
          () -> {
            if (map.size() < before) {
              cleared.note();
            }
          });
    }

    /** Call it in a timer, for what was there. */
    void isCleared(@Nullable Object entry) {
      cleared.add(entry);
    }
  }

  /** Where one deed was done, until a record has come upon any. */
  private final class Marks {
    private final Forgetting.Deed deed;
    private final Set<Slot> slots = new HashSet<>();
    private Forgetting.@Nullable Course course;

    Marks(Forgetting.Deed deed) {
      this.deed = deed;
    }

    /** Returns whether no record has come upon the deed yet. */
    boolean note() {
      if (course == null && operator != null) {
        course = operator.courseOf(deed);
      }
      if (course == null || course.metByARecord) {
        return false;
      }
      course.early |= host.nowMillis() < host.reach().endBeginsAtMillis() / 2;
      if (deed.clears() && !clearedByThisTimer.contains(course)) {
        clearedByThisTimer.add(course);
      }
      return true;
    }

    void add(@Nullable Object entry) {
      if (note() && slots.size() < MOST_KEPT) {
        slots.add(new Slot(currentKey.get(), entry));
      }
    }

    void meet(@Nullable Object entry) {
      if (slots.isEmpty() || course == null) {
        return;
      }
      Object key = currentKey.get();
      course.metByARecord |=
          slots.contains(new Slot(key, null))
              || (entry != null && slots.contains(new Slot(key, entry)));
      if (course.metByARecord) {
        slots.clear();
      }
    }
  }
}
