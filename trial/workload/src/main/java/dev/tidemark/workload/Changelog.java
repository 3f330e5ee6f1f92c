package dev.tidemark.workload;

import dev.tidemark.spec.Contract;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.draw.FieldDraws;
import dev.tidemark.workload.timeline.Lane;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Makes one input's events the history of a table's rows. A key's first event inserts its row, and
 * each later one updates or deletes it, or inserts it again. Times never fall within a key.
 *
 * <p>Whether an event may delete depends on the one before it of its key, so this goes through the
 * input once, and keeps two bits for each event. A format with images of the row before a change
 * would keep that earlier event's offset here too.
 */
final class Changelog {
  /** Loads events as they are drawn. */
  interface Draws {
    void draw(long firstId, int count, EventRun into);
  }

  /** A seed takes one of these as the share of changes to a row that delete it. */
  private static final double[] DELETES = {0.1, 0.25, 0.4};

  private static final long NO_ROW = -1;

  private final Lane[] lanes;
  private final FieldDraws fields;
  private final int[] keySlots;
  private final int timeSlot;

  /** By partition and offset. */
  private final BitSet[] deletes;

  private final BitSet[] current;
  private final boolean endsWithoutARow;

  Changelog(InputModel model, int keys, Lane[] lanes, Dice dice, Draws events, EventRun run) {
    this.lanes = lanes;
    Contract.Input input = model.input();
    fields = model.fields();
    keySlots = input.keySlots();
    timeSlot = input.indexOf(input.time());
    deletes = new BitSet[lanes.length];
    current = new BitSet[lanes.length];
    double share = DELETES[dice.below(DELETES.length)];
    long[] rows = new long[keys];
    Arrays.fill(rows, NO_ROW);
    BitSet deleted = new BitSet();
    for (int partition = 0; partition < lanes.length; partition++) {
      deletes[partition] = new BitSet();
      current[partition] = new BitSet();
      int length = lanes[partition].length();
      for (int first = 0; first < length; first += EventRun.MOST) {
        events.draw(
            EventIds.of(model.index(), partition, first),
            Math.min(EventRun.MOST, length - first),
            run);
        for (int index = 0; index < run.size; index++) {
          int key = (int) run.keys[index];
          boolean delete = rows[key] != NO_ROW && dice.chance(share);
          deletes[partition].set(first + index, delete);
          deleted.set(key, delete);
          rows[key] = delete ? NO_ROW : run.firstId + index;
        }
      }
    }
    endsWithoutARow = !deleted.isEmpty();
    Arrays.stream(rows)
        .filter(id -> id != NO_ROW)
        .forEach(id -> current[EventIds.partition(id)].set(EventIds.offset(id)));
  }

  boolean deletes(long id) {
    return deletes[EventIds.partition(id)].get(EventIds.offset(id));
  }

  /** Whether an event is its key's row in the end. */
  boolean isCurrent(long id) {
    return current[EventIds.partition(id)].get(EventIds.offset(id));
  }

  /** Whether some key's last event is a delete, so that the table's last state shows one. */
  boolean endsWithoutARow() {
    return endsWithoutARow;
  }

  /** A delete keeps nothing but its key and its time, which only the log's timestamp holds. */
  void revise(EventRun run) {
    Lane lane = lanes[EventIds.partition(run.firstId)];
    for (int index = 0; index < run.size; index++) {
      long nominal = lane.nominalTime(EventIds.offset(run.firstId + index));
      run.times[index] =
          Math.floorDiv(nominal, fields.commonTimeMillis()) * fields.commonTimeMillis();
      if (timeSlot >= 0) {
        run.values[timeSlot][index] = run.times[index];
      }
      run.deletes[index] = deletes(run.firstId + index);
      if (run.deletes[index]) {
        for (int slot = 0; slot < run.values.length; slot++) {
          run.values[slot][index] = isInKey(slot) ? run.values[slot][index] : Type.NULL;
        }
      }
    }
  }

  private boolean isInKey(int slot) {
    for (int part : keySlots) {
      if (part == slot) {
        return true;
      }
    }
    return false;
  }
}
