package dev.tidemark.bench.roofline;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.functions.Function;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.operators.AbstractUdfStreamOperator;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.operators.co.IntervalJoinOperator;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.SideOutputTransformation;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.TwoInputTransformation;

/**
 * A job's own functions and formats, called one by the other. There is no operator of Flink's, and
 * no copy, checkpoint, fault, lineage or check. A SQL job's logic is Flink's operators, so of such
 * a job only the decoding runs.
 */
@SuppressWarnings("unchecked")
final class BareJob {
  private record Source(DeserializationSchema<Object> format, Outlet out) {}

  private final List<String> inputs;
  private final Source[] sources;
  private final Map<Transformation<?>, Outlet> outlets = new HashMap<>();

  /** Each comes after those of the steps that feed it. */
  private final List<Keyed.Alarm> onWatermark = new ArrayList<>();

  private long rows;
  private boolean whole = true;

  BareJob(List<Transformation<?>> graph, List<String> inputs) throws Exception {
    this.inputs = inputs;
    sources = new Source[inputs.size()];
    for (Transformation<?> step : graph) {
      outletOf(step);
    }
  }

  void read(int input, byte[] record, long time) throws IOException {
    sources[input].format.deserialize(record, sources[input].out.at(time));
  }

  void advance(long watermark) throws Exception {
    for (Keyed.Alarm step : onWatermark) {
      step.ring(watermark);
    }
  }

  private Outlet outletOf(Transformation<?> step) throws Exception {
    Outlet known = outlets.get(step);
    if (known != null) {
      return known;
    }
    List<Outlet> feeds = new ArrayList<>();
    for (Transformation<?> input : step.getInputs()) {
      feeds.add(outletOf(input));
    }
    if (step instanceof SideOutputTransformation<?> side) {
      return feeds.get(0).side(side.getOutputTag());
    }
    if (step instanceof PartitionTransformation<?>) {
      return feeds.get(0);
    }
    Outlet out = new Outlet();
    outlets.put(step, out);
    if (step instanceof SourceTransformation<?, ?, ?> source) {
      addSource(source.getSource(), out);
    } else if (step instanceof OneInputTransformation<?, ?> one) {
      addStep(
          one.getOperatorFactory(),
          (KeySelector<Object, Object>) one.getStateKeySelector(),
          feeds.get(0),
          out);
    } else if (step instanceof TwoInputTransformation<?, ?, ?> two) {
      addJoin((TwoInputTransformation<Object, Object, Object>) two, feeds, out);
    } else if (step instanceof SinkTransformation<?, ?> sink
        && !(sink.getSink() instanceof KafkaSink<?>)) {
      feeds.get(0).readers.add((row, time) -> rows++);
    } else if (step instanceof SinkTransformation<?, ?> sink && whole) {
      KafkaRecordSerializationSchema<Object> format = field(sink.getSink(), "recordSerializer");
      format.open(null, null);
      feeds
          .get(0)
          .readers
          .add((row, time) -> rows += format.serialize(row, null, time) == null ? 0 : 1);
    } else {
      feeds.forEach(feed -> feed.readers.add((record, time) -> out.at(time).collect(record)));
    }
    return out;
  }

  private void addSource(Object kafka, Outlet out) throws Exception {
    Object format = field(kafka, "deserializationSchema");
    while (!(format instanceof DeserializationSchema<?>)) {
      format = field(format, "(kafkaD|d)eserializationSchema|valueDeserialization");
    }
    ((DeserializationSchema<?>) format).open(null);
    List<String> topics = field(field(kafka, "subscriber"), "topics");
    String name = topics.get(0).replaceFirst(".*\\.", "");
    sources[inputs.indexOf(name)] = new Source((DeserializationSchema<Object>) format, out);
  }

  private Optional<Object> operatorOf(StreamOperatorFactory<?> factory) {
    Object operator =
        factory instanceof SimpleOperatorFactory<?> plain ? plain.getOperator() : factory;
    whole &= !operator.getClass().getName().startsWith("org.apache.flink.table.");
    return Optional.of(operator).filter(any -> whole);
  }

  private void addStep(
      StreamOperatorFactory<?> factory, KeySelector<Object, Object> keys, Outlet feed, Outlet out)
      throws Exception {
    Object operator = operatorOf(factory).orElse(null);
    if (operator == null) {
      return;
    }
    if (operator.getClass().getSimpleName().startsWith("WindowOperator")) {
      Windows windows = new Windows(operator, out);
      feed.readers.add((record, time) -> windows.add(keys.getKey(record), record, time));
      onWatermark.add(windows::advance);
    } else if (operator instanceof AbstractUdfStreamOperator<?, ?> own) {
      feed.readers.add(readerOf(own.getUserFunction(), keys, out));
    } else {
      feed.readers.add((record, time) -> out.at(time).collect(record));
    }
  }

  private Outlet.Reader readerOf(Function function, KeySelector<Object, Object> keys, Outlet out)
      throws Exception {
    Keyed state = new Keyed();
    state.opened(function);
    if (function instanceof MapFunction<?, ?> map) {
      return (record, time) ->
          out.at(time).collect(((MapFunction<Object, Object>) map).map(record));
    }
    if (function instanceof FlatMapFunction<?, ?> map) {
      return (record, time) ->
          ((FlatMapFunction<Object, Object>) map).flatMap(record, out.at(time));
    }
    if (function instanceof FilterFunction<?> filter) {
      return (record, time) -> {
        if (((FilterFunction<Object>) filter).filter(record)) {
          out.at(time).collect(record);
        }
      };
    }
    if (function instanceof ProcessFunction<?, ?>) {
      var process = (ProcessFunction<Object, Object>) function;
      var context = Processes.contextOf(process, state, out);
      return (record, time) -> process.processElement(record, context, out.at(time));
    }
    var process = (KeyedProcessFunction<Object, Object, Object>) function;
    var context = Processes.contextOf(process, state, out);
    onWatermark.add(to -> state.advance(to, time -> process.onTimer(time, context, out.at(time))));
    return (record, time) -> {
      state.select(keys.getKey(record));
      process.processElement(record, context, out.at(time));
    };
  }

  private void addJoin(
      TwoInputTransformation<Object, Object, Object> step, List<Outlet> feeds, Outlet out)
      throws Exception {
    Object operator = operatorOf(step.getOperatorFactory()).orElse(null);
    KeySelector<Object, ?> left = step.getStateKeySelector1();
    KeySelector<Object, ?> right = step.getStateKeySelector2();
    if (operator instanceof IntervalJoinOperator<?, ?, ?, ?>) {
      Pairs pairs = new Pairs(operator, out);
      feeds
          .get(0)
          .readers
          .add((record, time) -> pairs.add(true, left.getKey(record), record, time));
      feeds
          .get(1)
          .readers
          .add((record, time) -> pairs.add(false, right.getKey(record), record, time));
      onWatermark.add(to -> pairs.watermark = to);
    } else if (operator != null) {
      Keyed state = new Keyed();
      KeyedCoProcessFunction<Object, Object, Object, Object> join =
          state.opened(field(operator, "userFunction"));
      var context = Processes.contextOf(join, state, out);
      feeds
          .get(0)
          .readers
          .add(
              (record, time) -> {
                state.select(left.getKey(record));
                join.processElement1(record, context, out.at(time));
              });
      feeds
          .get(1)
          .readers
          .add(
              (record, time) -> {
                state.select(right.getKey(record));
                join.processElement2(record, context, out.at(time));
              });
      onWatermark.add(to -> state.advance(to, time -> join.onTimer(time, context, out.at(time))));
    }
  }

  /** The private field whose name fits a pattern. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  static <T> T field(Object owner, String name) throws ReflectiveOperationException {
    for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().matches(name)) {
          field.setAccessible(true);
          return (T) field.get(owner);
        }
      }
    }
    throw new NoSuchFieldException(owner.getClass() + " has no " + name);
  }

  @Override
  public String toString() {
    return whole ? rows + " rows" : "decoding only";
  }
}
