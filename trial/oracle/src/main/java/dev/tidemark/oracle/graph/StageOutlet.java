package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.spec.expression.BoundaryWatch;
import dev.tidemark.spec.stages.Projection;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.StageCode;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The end of every stage: its fields, its filter, and then its stream. */
final class StageOutlet implements Reader {
  private final String name;
  private final Projection.@Nullable Run formulas;
  private final int filter;
  private final boolean filters;
  private final boolean filterIsUnknown;
  private final Readers stream;
  private long[] registers = LongArrays.EMPTY_ARRAY;

  StageOutlet(StageCode code, BoundaryWatch watch, Readers stream) {
    this.stream = stream;
    name = code.stage().name();
    formulas = code.formulas() == null ? null : code.formulas().start(watch);
    filter = code.filter();
    filters = code.stage().filter() != null;
    filterIsUnknown = Stage.UNKNOWN.equals(code.stage().filter());
  }

  /** The values that go on, of those that the stage's rule has made. */
  long[] compute(long[] made) {
    if (formulas == null) {
      return made;
    }
    registers = formulas.over(made);
    return formulas.results();
  }

  @Override
  public void offer(TrueRecord made, Need need, String stage) {
    if (!need.allowed()) {
      // A formula may overflow for a record that a filter is there to keep from it.
      stream.offer(formulas == null ? made : made.with(null), need, stage);
    } else {
      TrueRecord record = finished(made);
      Need own = needOf(record);
      stream.offer(record, need.atMost(own), filters ? name : stage);
      withdrawUnlessOwed(record, own);
    }
  }

  /** The operator has made the record, and has never emitted it. */
  void withheld(TrueRecord made) {
    TrueRecord record = finished(made);
    withdrawUnlessOwed(record, needOf(record));
  }

  private void withdrawUnlessOwed(TrueRecord record, Need need) {
    TrueRecord.Total total = record.total();
    if (need != Need.OWED && total != null && total.isUpdate()) {
      withdraw(total, need, record.lineage());
    }
  }

  @Override
  public void withdraw(TrueRecord.Total update, Need need, long lineage) {
    stream.withdraw(update, need, lineage);
  }

  @Override
  public void listOutputs(List<Entries> outputs) {
    stream.listOutputs(outputs);
  }

  @Override
  public boolean wants(TrueRecord made) {
    TrueRecord record = finished(made);
    return needOf(record) == Need.OWED && stream.wants(record);
  }

  private TrueRecord finished(TrueRecord made) {
    return formulas == null || made.values() == null ? made : made.with(compute(made.values()));
  }

  /** Of the record that was finished last. */
  private Need needOf(TrueRecord record) {
    if (!filters) {
      return Need.OWED;
    }
    if (filterIsUnknown || formulas == null || record.values() == null) {
      return filterIsUnknown ? Need.CHOSEN : Need.OPTIONAL;
    }
    return registers[filter] == 1 ? Need.OWED : Need.FILTERED;
  }
}
