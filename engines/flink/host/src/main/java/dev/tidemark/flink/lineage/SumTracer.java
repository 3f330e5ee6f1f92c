package dev.tidemark.flink.lineage;

import dev.tidemark.flink.doubt.Sums;
import dev.tidemark.flink.doubt.TracedOperator;
import dev.tidemark.flink.retrace.Likeness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Follows a keyed function that adds records up. A value in state stands for all the records that
 * have changed it, and a row for the value that the call read last. Each guess is noted as a doubt.
 */
final class SumTracer extends Tracer {
  /**
   * A value that the call has used.
   *
   * @param looks a digest of it as it was then, if a record is in hand
   */
  private record Use(Cell<?> cell, @Nullable Object value, Mark mark, long looks) {}

  private final TracedOperator operator;
  private final Sums sums;
  private final Originals originals = new Originals();

  /** Those for which no row has been emitted, in order. */
  private final List<Use> used = new ArrayList<>();

  private long reachedEventTime;
  private boolean holdsRecord;
  private boolean stored;
  private boolean passedOn;

  /** Until the backend is seen to copy, or the function to write back what it has read. */
  private boolean mayChangeInPlace = true;

  /** An emitted sum that is taken to hold the record in hand, unless that is stored after all. */
  private long completed;

  /** Names grow, so the sums from this one on hold the record in hand already. */
  private long firstOfCall;

  SumTracer(Register register, TracedOperator operator) {
    super(register);
    this.operator = operator;
    sums = register.doubts().sums();
  }

  @Override
  public void beginRecord(Object key) {
    begin(Long.MAX_VALUE);
    super.beginRecord(key);
    holdsRecord = input != 0 && !register.fromPartner();
  }

  @Override
  public void beginTimer(long eventTime) {
    begin(eventTime);
    super.beginTimer(eventTime);
  }

  private void begin(long eventTime) {
    settle();
    reachedEventTime = eventTime;
    used.clear();
    originals.clear();
    stored = false;
    passedOn = false;
    completed = 0;
    firstOfCall = Long.MAX_VALUE;
  }

  /** On the heap, a function may have changed a value without writing it back. */
  @Override
  public void settle() {
    if (holdsRecord && !stored && !passedOn) {
      for (Use use : List.copyOf(used)) {
        if (mayChangeInPlace
            && use.cell.value != null
            && use.looks != Likeness.digest(use.cell.value)) {
          added(use.cell);
        }
      }
      if (!stored) {
        sums.noteLeftOut();
      }
    }
    holdsRecord = false;
  }

  @Override
  public void copied(Object value, Object copy) {
    mayChangeInPlace = false;
    originals.add(value, copy);
  }

  @Override
  public void read(Cell<?> cell) {
    Mark mark = markOf(cell);
    if (mark != null) {
      use(cell, mark);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void use(Cell<?> cell, Mark mark) {
    used.removeIf(earlier -> earlier.cell == cell);
    boolean mayChange = holdsRecord && !stored && mayChangeInPlace;
    used.add(new Use(cell, cell.value, mark, mayChange ? Likeness.digest(cell.value) : 0));
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void written(Cell<?> cell) {
    if (holdsRecord) {
      boolean wasRead = used.stream().anyMatch(use -> use.cell == cell);
      mayChangeInPlace &= !wasRead;
      add(cell, wasRead ? markOf(cell) : null);
      return;
    }
    doubt("wrote state with no record in hand");
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void moved(Cell<?> from, Cell<?> to) {
    used.replaceAll(use -> use.cell == from ? new Use(to, use.value, use.mark, use.looks) : use);
  }

  @Override
  public void added(Cell<?> cell) {
    if (holdsRecord) {
      add(cell, markOf(cell));
    } else {
      written(cell);
    }
  }

  private void add(Cell<?> cell, @Nullable Mark before) {
    if (completed != 0) {
      sums.dropLast(completed);
      completed = 0;
      passedOn = false;
    }
    if (passedOn) {
      cell.setMark(null);
      doubt("wrote state after it had passed the record in hand on");
      return;
    }
    stored = true;
    Mark mark = before;
    if (mark == null || mark.lineage < firstOfCall) {
      long sum = sums.plus(unsent(mark), input);
      firstOfCall = Math.min(firstOfCall, sum);
      long newest = unsent(mark) == 0 ? Long.MIN_VALUE : Objects.requireNonNull(mark).timestamp;
      mark = new Mark(sum, Math.max(newest, register.timestamp()), false);
    }
    cell.setMark(mark);
    use(cell, mark);
  }

  @Override
  long lineageOfRow(String output, @Nullable Object row) {
    if (holdsRecord && (used.isEmpty() || !output.isEmpty())) {
      passedOn = true;
      return input;
    }
    if (used.isEmpty() || !output.isEmpty()) {
      doubt("emitted a row without reading a sum for it from keyed state");
      return 0;
    }
    long sum = take(row);
    if (!holdsRecord || stored) {
      return sum == 0 ? sums.plus(0, 0) : sum;
    }
    doubt("emitted a sum that may or may not hold the record in hand");
    if (completed != 0) {
      sums.dropLast(completed);
    }
    passedOn = true;
    completed = sums.plus(sum, input);
    return completed;
  }

  /** The sum that is the row itself, or else the last that was read, with its other parts. */
  @SuppressWarnings("ReferenceEquality")
  private long take(@Nullable Object row) {
    Use same =
        used.stream()
            .filter(use -> originals.of(use.value) == originals.of(row))
            .reduce(null, (earlier, later) -> later);
    Use chosen = same == null ? used.get(used.size() - 1) : same;
    Set<Long> records = recordsOf(chosen);
    List<Use> parts = new ArrayList<>();
    for (Use use : used) {
      // A count or a flag may be kept beside the sum, for some or all of its records.
      Set<Long> others = use == chosen ? records : recordsOf(use);
      if (same == null && others.size() > records.size() && others.containsAll(records)) {
        chosen = use;
        records = others;
      }
      if (records.containsAll(others)) {
        parts.add(use);
      }
    }
    long sum = unsent(chosen.mark);
    if (sum == 0 || chosen.mark.timestamp > reachedEventTime) {
      doubt("emitted a row from a value that may hold several sums");
    }
    parts.forEach(part -> part.mark.spent = true);
    used.removeIf(use -> parts.stream().anyMatch(part -> part == use));
    if (same == null && !used.isEmpty()) {
      doubt("emitted a row after reading several sums");
    }
    return sum;
  }

  private Set<Long> recordsOf(Use use) {
    return use.mark.spent
        ? Set.of()
        : Arrays.stream(sums.recordsOf(use.mark.lineage)).boxed().collect(Collectors.toSet());
  }

  /**
   * A sum that is sent again brings only its new records. The window's totals then show whether it
   * took the place of the first, or was counted as well.
   */
  private static long unsent(@Nullable Mark mark) {
    return mark == null || mark.spent ? 0 : mark.lineage;
  }

  private static @Nullable Mark markOf(Cell<?> cell) {
    return cell.mark(0);
  }

  private void doubt(String what) {
    register.doubts().add(operator, what);
  }
}
