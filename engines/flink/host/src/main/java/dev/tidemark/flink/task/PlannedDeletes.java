package dev.tidemark.flink.task;

import dev.tidemark.flink.chain.ForwardingOutput;
import dev.tidemark.flink.plan.Retractions.Chosen;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.OutputTag;

/** The output of a planned operator. It tells the oracle once the plan itself takes a row back. */
record PlannedDeletes<T>(
    @Override Output<StreamRecord<T>> wrapped, Chosen chosen, Runnable onDelete)
    implements ForwardingOutput<T> {

  @Override
  public void collect(StreamRecord<T> record) {
    if (record.getValue() instanceof RowData row
        && (row.getRowKind() == RowKind.DELETE
            || (row.getRowKind() == RowKind.UPDATE_BEFORE && chosen == Chosen.ALL_RETRACTIONS))) {
      onDelete.run();
    }
    wrapped.collect(record);
  }

  @Override
  public <X> void collect(OutputTag<X> tag, StreamRecord<X> record) {
    wrapped.collect(tag, record);
  }
}
