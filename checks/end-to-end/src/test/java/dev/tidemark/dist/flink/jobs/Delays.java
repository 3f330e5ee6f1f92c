package dev.tidemark.dist.flink.jobs;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple1;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.Collector;

/** Steps that hold records back and lose none, and steps that only look like them. */
final class Delays {
  private Delays() {}

  static DataStream<Row> apply(DataStream<Row> rows, String kind) {
    return switch (kind) {
      case "field" -> rows.transform(kind, rows.getType(), new InField(true));
      case "field-unsaved" -> rows.transform(kind, rows.getType(), new InField(false));
      case "minutes" -> rows.transform(kind, rows.getType(), new UntilBarrier(true));
      case "barriers" -> rows.transform(kind, rows.getType(), new UntilBarrier(false));
      case "object" -> rows.keyBy(row -> row.key).process(new InObject());
      case "sorted" -> rows.keyBy(row -> row.end).process(new Sorted(false));
      case "sorted-copies" -> rows.keyBy(row -> row.end).process(new Sorted(true));
      case "ordered", "unordered", "retried" -> Lookups.apply(rows, kind);
      case "batches",
          "batches-largest",
          "batches-smallest",
          "batches-enriched",
          "batches-summed",
          "batches-unsaved" ->
          rows.transform(kind, rows.getType(), new InBatches(kind));
      case "drop-and-repeat" ->
          rows.flatMap(
              (Row row, Collector<Row> out) ->
                  Collections.nCopies(Math.floorMod(row.amount, 3), row).forEach(out::collect),
              rows.getType());
      case "rebalanced" -> rows.rebalance().map(Row::copy);
      case "drop" -> times(rows, 0);
      case "repeat" -> times(rows, 2);
      default -> rows;
    };
  }

  private static DataStream<Row> times(DataStream<Row> rows, int times) {
    return rows.flatMap(
        (Row row, Collector<Row> out) -> {
          for (int left = row.amount % 7 == 0 ? times : 1; left > 0; left--) {
            out.collect(row.copy());
          }
        },
        rows.getType());
  }

  /** Emits each record when the next one or a watermark comes. */
  private static final class InField extends AbstractStreamOperator<Row>
      implements OneInputStreamOperator<Row, Row> {
    private static final long serialVersionUID = 1;

    private final boolean flushes;
    private transient StreamRecord<Row> held;

    InField(boolean flushes) {
      this.flushes = flushes;
    }

    @Override
    public void processElement(StreamRecord<Row> record) {
      release();
      held = record.copy(record.getValue().copy());
    }

    @Override
    public void processWatermark(Watermark mark) throws Exception {
      if (flushes || mark.equals(Watermark.MAX_WATERMARK)) {
        release();
      }
      super.processWatermark(mark);
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpoint) {
      if (flushes) {
        release();
      }
    }

    private void release() {
      if (held != null) {
        output.collect(held);
        held = null;
      }
    }
  }

  /** Emits what it has taken, newest first, before each watermark and barrier. */
  private static final class InBatches extends AbstractStreamOperator<Row>
      implements OneInputStreamOperator<Row, Row> {
    private static final long serialVersionUID = 1;

    private final String kind;
    private final ArrayList<StreamRecord<Row>> batch = new ArrayList<>();

    InBatches(String kind) {
      this.kind = kind;
    }

    @Override
    public void processElement(StreamRecord<Row> record) {
      Row row = record.getValue().withRate(kind.equals("batches-enriched") ? 1_000 : 0);
      for (StreamRecord<Row> held : batch) {
        if (held.getValue().key.equals(row.key)
            && Math.floorDiv(held.getTimestamp(), 60_000)
                == Math.floorDiv(record.getTimestamp(), 60_000)
            && combines(held, record.copy(row))) {
          return;
        }
      }
      batch.add(0, record.copy(row));
    }

    /** Makes the held record stand for both, if this kind of batch does so. */
    private boolean combines(StreamRecord<Row> held, StreamRecord<Row> next) {
      switch (kind) {
        case "batches-summed" -> held.replace(held.getValue().plus(next.getValue()));
        case "batches-largest", "batches-smallest" -> {
          if ((next.getValue().amount > held.getValue().amount) == kind.equals("batches-largest")) {
            held.replace(next.getValue(), next.getTimestamp());
          }
        }
        default -> {
          return false;
        }
      }
      return true;
    }

    @Override
    public void processWatermark(Watermark mark) throws Exception {
      if (!kind.equals("batches-unsaved")
          || mark.equals(Watermark.MAX_WATERMARK)
          || batch.size() > 5) {
        release();
      }
      super.processWatermark(mark);
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpoint) {
      if (!kind.equals("batches-unsaved")) {
        release();
      }
    }

    private void release() {
      batch.forEach(output::collect);
      batch.clear();
    }
  }

  /**
   * Emits what it has taken at 50 records, a barrier, and perhaps the watermark that ends a minute.
   */
  private static final class UntilBarrier extends AbstractStreamOperator<Row>
      implements OneInputStreamOperator<Row, Row> {
    private static final long serialVersionUID = 1;

    private final ArrayList<StreamRecord<Row>> batch = new ArrayList<>();
    private final boolean seesWatermarks;

    UntilBarrier(boolean seesWatermarks) {
      this.seesWatermarks = seesWatermarks;
    }

    @Override
    public void processElement(StreamRecord<Row> record) {
      batch.add(record.copy(record.getValue()));
      if (batch.size() == 50) {
        release();
      }
    }

    @Override
    public void processWatermark(Watermark mark) throws Exception {
      if (seesWatermarks
          && batch.stream()
              .mapToLong(held -> Math.floorDiv(held.getTimestamp(), 60_000) * 60_000 + 59_999)
              .anyMatch(last -> last <= mark.getTimestamp())) {
        release();
      }
      super.processWatermark(mark);
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpoint) {
      release();
    }

    private void release() {
      batch.forEach(output::collect);
      batch.clear();
    }
  }

  /** Keeps each key's last result inside another object, until the next one or the end. */
  private static final class InObject extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;

    private ValueState<Tuple1<Row>> last() {
      return getRuntimeContext()
          .getState(new ValueStateDescriptor<>("last", Types.TUPLE(Types.POJO(Row.class))));
    }

    @Override
    public void processElement(
        Row row, KeyedProcessFunction<String, Row, Row>.Context context, Collector<Row> out)
        throws Exception {
      release(out);
      last().update(Tuple1.of(row));
      context.timerService().registerEventTimeTimer(context.timerService().currentWatermark() + 1);
    }

    @Override
    public void onTimer(
        long time, KeyedProcessFunction<String, Row, Row>.OnTimerContext unused, Collector<Row> out)
        throws Exception {
      release(out);
    }

    private void release(Collector<Row> out) throws Exception {
      if (last().value() != null) {
        out.collect(last().value().f0.copy());
        last().clear();
      }
    }
  }

  /** Emits each window's results in the order of their keys. */
  private static final class Sorted extends KeyedProcessFunction<Long, Row, Row> {
    private static final long serialVersionUID = 1;

    private final boolean copies;

    Sorted(boolean copies) {
      this.copies = copies;
    }

    private ListState<Row> held() {
      return getRuntimeContext().getListState(new ListStateDescriptor<>("held", Row.class));
    }

    @Override
    public void processElement(
        Row row, KeyedProcessFunction<Long, Row, Row>.Context context, Collector<Row> out)
        throws Exception {
      held().add(row);
      context.timerService().registerEventTimeTimer(context.timestamp());
    }

    @Override
    public void onTimer(
        long time, KeyedProcessFunction<Long, Row, Row>.OnTimerContext unused, Collector<Row> out)
        throws Exception {
      List<Row> rows = new ArrayList<>();
      held().get().forEach(rows::add);
      held().clear();
      rows.sort(Comparator.comparing((Row row) -> row.key));
      rows.forEach(row -> out.collect(copies ? row.copy() : row));
    }
  }
}
