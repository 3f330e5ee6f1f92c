package dev.tidemark.flink.lineage;

import dev.tidemark.flink.doubt.Tally;
import dev.tidemark.flink.doubt.TracedOperator;
import dev.tidemark.flink.retrace.Likeness;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.SimpleCounter;
import org.jspecify.annotations.Nullable;

/**
 * Follows a function whose rows each stand for one record: a filter with state, a buffer, or a join
 * that is checked by its values, where the partners leave no trace.
 *
 * <p>A row that is emitted with a record in hand stands for that record. What the call stores is
 * marked with it. Any other row stands for a held record that the call has read and whose timestamp
 * its timer has reached: the same object, or else the next. Each guess is noted as a doubt. In the
 * task of a contract's stage, records are first told apart by their values.
 */
final class RecordTracer extends Tracer {
  /** A record in state, and the value that stands for it. */
  private record Held(Mark mark, @Nullable Object value) {}

  private static final int RECORDS_TO_COMPARE_KEYS = 16_384;

  /** Each row is compared with each of them. */
  private static final int MOST_TOLD_APART = 2_000;

  private final TracedOperator operator;
  private final Counter records = new SimpleCounter();
  private final Tally tally;
  private final Originals originals = new Originals();
  private final ListMarks lists = new ListMarks(originals);
  private final ArrayList<Held> due = new ArrayList<>();

  /** A number or a string is more often bookkeeping than a record, so it counts only if alone. */
  private final ArrayList<Held> dueScalars = new ArrayList<>();

  /** Only in a stage's task. A timer may release all that the watermark has passed. */
  private final ArrayList<Held> afterTheTimer = new ArrayList<>();

  /** If a row is more like one of these, an earlier row of the call was mistaken for it. */
  private final ArrayList<Held> released = new ArrayList<>();

  private final Lists values = new Lists();

  /** Whether the call has a record that its rows stand for. */
  private boolean holdsRecord;

  private long recordTimestamp;
  private boolean recordSpent;

  /** Made once the record is stored, which most are not. */
  private @Nullable Mark inHand;

  private boolean hasFlushed;
  private boolean inTimer;
  private long reachedEventTime;
  private long watermark = Long.MIN_VALUE;
  private long lastRow;

  /** What the call's last row stood for, of which a side output may get a copy. */
  private @Nullable Held lastHeld;

  RecordTracer(Register register, TracedOperator operator) {
    super(register);
    this.operator = operator;
    tally = register.doubts().tally(operator, records);
  }

  @Override
  public void beginRecord(Object key) {
    begin(false, Long.MAX_VALUE);
    super.beginRecord(key);
    if (input != 0 && !register.fromPartner()) {
      holdsRecord = true;
      recordTimestamp = register.timestamp();
      recordSpent = false;
      records.inc();
      if (records.getCount() == 1 && register.probe == null) {
        register.doubts().keepsState(operator);
      }
      if (records.getCount() <= RECORDS_TO_COMPARE_KEYS) {
        register.doubts().keyed(operator, input, key);
      }
    }
  }

  @Override
  public void watermarkArrives(long time) {
    watermark = time;
  }

  @Override
  public void beginTimer(long eventTime) {
    begin(true, eventTime);
    super.beginTimer(eventTime);
  }

  private void begin(boolean timer, long eventTime) {
    settle();
    originals.clear();
    afterTheTimer.clear();
    released.clear();
    if (!due.isEmpty() || !dueScalars.isEmpty()) {
      due.clear();
      dueScalars.clear();
    }
    holdsRecord = false;
    inHand = null;
    inTimer = timer;
    reachedEventTime = eventTime;
    lastRow = 0;
    lastHeld = null;
  }

  @Override
  public void settle() {
    if (!lists.isSettled()) {
      lists.settle(markInHand());
    }
  }

  private @Nullable Mark markInHand() {
    if (holdsRecord && inHand == null) {
      inHand = new Mark(input, recordTimestamp, recordSpent);
    }
    return inHand;
  }

  @Override
  public void read(Cell<?> cell) {
    if (!cell.hasMarks() && !holdsRecord) {
      return;
    }
    List<?> list = values.of(cell.value);
    if (list != null) {
      int first = lists.size();
      lists.open(cell, list);
      for (int i = first; i < lists.size(); i++) {
        offer(due, lists.mark(i), lists.element(i));
      }
    } else if (cell.hasMarks()) {
      List<Held> candidates = isScalar(cell.value) ? dueScalars : due;
      Mark mark = cell.mark(0);
      if (!holds(candidates, mark)) {
        offer(candidates, mark, cell.value);
      }
    }
  }

  @Override
  public void copied(Object value, Object copy) {
    originals.add(value, copy);
  }

  private void offer(List<Held> candidates, @Nullable Mark mark, @Nullable Object value) {
    if (mark != null && mark.timestamp <= reachedEventTime && mark.lineage != lastRow) {
      candidates.add(new Held(mark, value));
    } else if (mark != null
        && mark.timestamp > reachedEventTime
        && mark.timestamp <= watermark
        && register.probe != null
        && !isScalar(value)) {
      afterTheTimer.add(new Held(mark, value));
    }
  }

  private static boolean holds(List<Held> candidates, @Nullable Mark mark) {
    for (int i = 0; mark != null && i < candidates.size(); i++) {
      if (candidates.get(i).mark.lineage == mark.lineage) {
        return true;
      }
    }
    return false;
  }

  private static boolean isScalar(@Nullable Object value) {
    return value instanceof Number || value instanceof String || value instanceof Boolean;
  }

  @Override
  public void written(Cell<?> cell) {
    if (values.of(cell.value) != null) {
      noteListed();
      lists.changed(cell);
    } else if (holdsRecord) {
      cell.setMark(markInHand());
    }
  }

  @Override
  public void moved(Cell<?> from, Cell<?> to) {
    lists.moved(from, to);
  }

  @Override
  public void added(Cell<?> cell) {
    List<?> list = values.of(cell.value);
    if (list != null) {
      noteListed();
      lists.appended(cell, list, markInHand());
    } else {
      written(cell);
    }
  }

  private void noteListed() {
    if (holdsRecord) {
      tally.listed();
    }
  }

  @Override
  long lineageOfRow(String output, @Nullable Object row) {
    if (holdsRecord) {
      tally.row(output);
      if (output.isEmpty()) {
        recordSpent = true;
        if (inHand != null) {
          inHand.spent = true;
        }
        lastRow = input;
      }
      return input;
    }
    if (!output.isEmpty()) {
      return inTimer ? lineageOfSideRow(row) : input;
    }
    if (!hasFlushed) {
      hasFlushed = true;
      register.doubts().flushes(operator);
    }
    List<Held> candidates = due.isEmpty() && lastRow == 0 ? dueScalars : due;
    int next = next(candidates, row);
    if (register.probe != null && next < 0 && candidates.size() <= MOST_TOLD_APART) {
      next = Likeness.clearlyClosest(candidates.stream().map(Held::value).toList(), row);
    }
    int drained = candidates.isEmpty() ? drained(row) : -1;
    if (drained >= 0) {
      // In another call, such a row may have been taken for a record that was dropped.
      doubt("emitted a row for a record that is later than its timer");
      candidates = afterTheTimer;
      next = drained;
    }
    if (next < 0) {
      doubt(
          candidates.isEmpty()
              ? "emitted a row without reading a record for it from keyed state"
              : "emitted a row after reading held records of several timestamps");
      return 0;
    }
    lastHeld = candidates.remove(next);
    if (!afterTheTimer.isEmpty()) {
      released.add(lastHeld);
    }
    Mark mark = lastHeld.mark;
    if (mark.spent) {
      tally.surplus();
    }
    mark.spent = true;
    lastRow = mark.lineage;
    return lastRow;
  }

  /**
   * The place of a record after the timer that the row is clearly more like than any other. Else
   * negative.
   */
  private int drained(@Nullable Object row) {
    if (afterTheTimer.isEmpty() || released.size() + afterTheTimer.size() > MOST_TOLD_APART) {
      return -1;
    }
    return Likeness.clearlyClosest(
            Stream.concat(released.stream(), afterTheTimer.stream()).map(Held::value).toList(), row)
        - released.size();
  }

  private long lineageOfSideRow(@Nullable Object row) {
    if (register.probe != null && due.stream().noneMatch(held -> isSame(held, row))) {
      List<Held> all = Stream.concat(Stream.ofNullable(lastHeld), due.stream()).toList();
      int closest = Likeness.closest(all.stream().map(Held::value).toList(), row);
      if (closest >= 0) {
        // An equal record gets the next such row.
        int place = closest - (all.size() - due.size());
        if (place >= 0) {
          due.add(due.remove(place));
        }
        return all.get(closest).mark.lineage;
      }
    }
    int next = next(due, row);
    if (next < 0 || !isSame(due.get(next), row)) {
      doubt("emitted a row to a side output from a timer");
    }
    return next < 0 ? lastRow : due.get(next).mark.lineage;
  }

  /** The row itself, the first of the timer's own timestamp, or the first if all have one. */
  private int next(List<Held> candidates, @Nullable Object row) {
    int first = -1;
    int ties = 0;
    boolean oneTimestamp = !candidates.isEmpty();
    for (int i = 0; i < candidates.size(); i++) {
      Held held = candidates.get(i);
      if (isSame(held, row)) {
        return i;
      }
      if (held.mark.timestamp == reachedEventTime && ties++ == 0) {
        first = i;
      }
      oneTimestamp &= held.mark.timestamp == candidates.get(0).mark.timestamp;
    }
    if (first < 0 && oneTimestamp) {
      first = 0;
      ties = candidates.size();
    }
    if (ties > 1 && register.probe != null) {
      int closest = closestOfItsTime(candidates, candidates.get(first).mark.timestamp, row);
      if (closest >= 0) {
        return closest;
      }
    }
    if (ties > 1) {
      register.doubts().tie(operator);
    }
    return first;
  }

  private static int closestOfItsTime(List<Held> candidates, long timestamp, @Nullable Object row) {
    int[] places = new int[candidates.size()];
    List<@Nullable Object> tied = new ArrayList<>(places.length);
    for (int i = 0; i < places.length; i++) {
      if (candidates.get(i).mark.timestamp == timestamp) {
        places[tied.size()] = i;
        tied.add(candidates.get(i).value);
      }
    }
    int closest = Likeness.closest(tied, row);
    return closest < 0 ? closest : places[closest];
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isSame(Held held, @Nullable Object row) {
    return originals.of(held.value) == originals.of(row);
  }

  private void doubt(String what) {
    register.doubts().add(operator, what);
  }
}
