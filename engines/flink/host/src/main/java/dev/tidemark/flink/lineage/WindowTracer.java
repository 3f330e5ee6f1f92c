package dev.tidemark.flink.lineage;

import dev.tidemark.flink.doubt.Sums;
import dev.tidemark.flink.doubt.Tally;
import dev.tidemark.flink.doubt.TracedOperator;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.SimpleCounter;
import org.jspecify.annotations.Nullable;

/**
 * Follows Flink's window operator, which reads a window's contents just before it fires, and emits
 * a late record only from a call that has read none.
 */
class WindowTracer extends Tracer {
  private static final String CONTENTS = "window-contents";

  private final Counter firings = new SimpleCounter();
  private final Tally tally;
  private long row;

  WindowTracer(Register register, TracedOperator operator) {
    super(register);
    tally = register.doubts().tally(operator, firings);
  }

  @Override
  public Tracer of(String state) {
    return state.equals(CONTENTS) ? this : new Tracer(register);
  }

  @Override
  public void beginRecord(Object key) {
    super.beginRecord(key);
    if (Sums.isName(input)) {
      input = register.doubts().sums().atWindow(input);
    }
    row = input;
  }

  @Override
  public void read(Cell<?> cell) {
    row = cell.lineage;
    firings.inc();
  }

  @Override
  public void added(Cell<?> cell) {
    cell.lineage += input;
  }

  @Override
  public void merged(Cell<?> into, Cell<?> from) {
    into.lineage += from.lineage;
  }

  @Override
  long lineageOfRow(String output, @Nullable Object value) {
    if (output.isEmpty()) {
      tally.row(output);
      register.doubts().windowFired(row, key);
    }
    return row;
  }
}
