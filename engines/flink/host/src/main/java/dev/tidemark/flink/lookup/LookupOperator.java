package dev.tidemark.flink.lookup;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.chain.ForwardingOutput;
import dev.tidemark.flink.internals.AsyncSettings;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.CellSerializer;
import dev.tidemark.flink.lineage.CellTracer;
import dev.tidemark.flink.lineage.Register;
import dev.tidemark.flink.lineage.TracingOutput;
import dev.tidemark.flink.release.ReleaseAsyncOperator;
import dev.tidemark.flink.state.StateSite;
import dev.tidemark.taps.Place;
import org.apache.flink.api.common.operators.MailboxExecutor;
import org.apache.flink.streaming.api.functions.async.AsyncFunction;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.operators.StreamOperatorParameters;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.OutputTag;

/**
 * Flink's own operator, over records that are put in cells. So lineage stays with a record in the
 * queue, and in the checkpoint from which it is looked up again.
 */
@SuppressWarnings("serial") // It is made in its task, and never shipped.
public final class LookupOperator extends ReleaseAsyncOperator {
  private final RunningTask task = RunningTask.current();
  private boolean restoring;

  LookupOperator(
      StreamOperatorParameters<Object> parameters,
      AsyncFunction<Object, Object> function,
      AsyncSettings settings,
      Agenda agenda,
      MailboxExecutor mailbox) {
    super(parameters, function, settings, agenda, mailbox);
    Register register = ((StateSite) getContainingTask().getEnvironment()).register();
    Internals.wrapOutput(
        this, own -> new Answers(new TracingOutput<>(own, new CellTracer(register)), task));
    Internals.refitAsyncOperator(
        this,
        new CellSerializer<>(getOperatorConfig().getTypeSerializerIn1(getUserCodeClassloader())));
  }

  @Override
  public void open() throws Exception {
    restoring = true;
    super.open();
    restoring = false;
  }

  @Override
  public void processElement(StreamRecord<Object> record) throws Exception {
    super.processElement(restoring ? record : record.copy(inCell(record.getValue())));
  }

  private Cell<Object> inCell(Object record) {
    Cell<Object> cell = Cell.of(record, task.lineage());
    cell.place = task.place();
    return cell;
  }

  /** An answer has the place of the record that asked for it. */
  private record Answers(@Override Output<StreamRecord<Object>> wrapped, RunningTask task)
      implements ForwardingOutput<Object> {
    @Override
    public void collect(StreamRecord<Object> row) {
      Place inHand = task.place();
      task.setPlace(((Cell<?>) row.getValue()).place);
      wrapped.collect(row);
      task.setPlace(inHand);
    }

    @Override
    public <X> void collect(OutputTag<X> tag, StreamRecord<X> row) {
      wrapped.collect(tag, row);
    }
  }
}
