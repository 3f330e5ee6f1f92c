package dev.tidemark.flink.lineage;

import dev.tidemark.flink.doubt.TracedOperator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rule by which lineage passes through an operator. Its place in the graph decides. */
public enum Tracing {
  /** Nothing that is checked depends on it. */
  NONE,
  /** Flink's window operator: a row stems from all that was added to the window. */
  WINDOW,
  /** Such a window under a contract of stages, which is told of each firing. */
  STAGE_WINDOW,
  /** A function whose rows a model gives, under a contract of stages. */
  STAGE_MODEL,
  /** A window that is checked by its values: only rows of a side output keep their record. */
  WINDOW_VALUES,
  /** The first phase of a SQL window: a row stands for the events of one key and slice. */
  PARTIALS,
  /** The second phase, which is checked by its values. Those events arrive with their row. */
  WINDOW_OF_PARTIALS,
  /** Any function whose rows each stand for one record, which it may hold back for a while. */
  RECORDS,
  /** Such a function whose rows reach the contract's window or join as source events. */
  RECORDS_BEFORE_STAGE,
  /** A function with no keyed state, which may emit any number of rows for a record. */
  UNKEYED,
  /** Such a function whose rows reach the contract's window or join as source events. */
  UNKEYED_BEFORE_STAGE,
  /** Such a function after a window that is checked by its values. */
  UNKEYED_VALUES,
  /** Flink's interval join: a row stems from both records. */
  PAIRS,
  /** An interval join that is checked by its values: a row stems from the window result alone. */
  PAIRS_VALUES;

  public Tracer newTracer(Register register, TracedOperator operator) {
    if (this == RECORDS_BEFORE_STAGE) {
      register.doubts().liesBeforeStage(operator);
      if (register.doubts().sums().follows(operator)) {
        return new SumTracer(register, operator);
      }
    }
    return switch (this) {
      case NONE, PARTIALS, UNKEYED, UNKEYED_BEFORE_STAGE -> new Tracer(register);
      case WINDOW -> new WindowTracer(register, operator);
      case STAGE_WINDOW ->
          new WindowTracer(register, operator) {
            @Override
            public void beginTimer(long time) {
              super.beginTimer(time);
              Objects.requireNonNull(register.probe).windowTimer = time;
            }

            @Override
            public void read(Cell<?> cell) {
              super.read(cell);
              Objects.requireNonNull(register.probe).fired(cell.lineage);
            }
          };
      case STAGE_MODEL -> new ModelTracer(register);
      case WINDOW_VALUES, WINDOW_OF_PARTIALS, UNKEYED_VALUES ->
          new Tracer(register) {
            @Override
            long lineageOfRow(String output, @Nullable Object row) {
              return output.isEmpty() ? 0 : input;
            }
          };
      case RECORDS, RECORDS_BEFORE_STAGE -> new RecordTracer(register, operator);
      case PAIRS -> new PairTracer(register, true);
      case PAIRS_VALUES -> new PairTracer(register, false);
    };
  }
}
