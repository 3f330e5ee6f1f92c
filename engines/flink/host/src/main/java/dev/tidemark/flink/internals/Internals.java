package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.blank;
import static dev.tidemark.flink.internals.Reflection.get;
import static dev.tidemark.flink.internals.Reflection.set;

import java.io.File;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarksWithIdleness;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.io.IOReadableWritable;
import org.apache.flink.runtime.checkpoint.CheckpointMetaData;
import org.apache.flink.runtime.checkpoint.channel.InputChannelInfo;
import org.apache.flink.runtime.io.disk.FileChannelManagerImpl;
import org.apache.flink.runtime.io.disk.iomanager.IOManager;
import org.apache.flink.runtime.io.disk.iomanager.IOManagerAsync;
import org.apache.flink.runtime.io.network.api.writer.ChannelSelectorRecordWriter;
import org.apache.flink.runtime.io.network.api.writer.MultipleRecordWriters;
import org.apache.flink.runtime.io.network.api.writer.RecordWriter;
import org.apache.flink.runtime.io.network.api.writer.RecordWriterDelegate;
import org.apache.flink.runtime.io.network.api.writer.SingleRecordWriter;
import org.apache.flink.runtime.io.network.partition.ResultSubpartitionIndexSet;
import org.apache.flink.runtime.io.network.partition.consumer.InputChannel;
import org.apache.flink.runtime.io.network.partition.consumer.LocalInputChannel;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.plugable.SerializationDelegate;
import org.apache.flink.streaming.api.functions.async.AsyncFunction;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.InputSelectable;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.SourceOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.operators.TimestampedCollector;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperator;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperatorFactory;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.runtime.operators.TimestampsAndWatermarksOperator;
import org.apache.flink.streaming.runtime.partitioner.KeyGroupStreamPartitioner;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;
import org.apache.flink.streaming.runtime.partitioner.ShufflePartitioner;
import org.apache.flink.streaming.runtime.partitioner.StreamPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamElementSerializer;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.OperatorChain;
import org.apache.flink.streaming.runtime.tasks.SourceOperatorStreamTask;
import org.apache.flink.streaming.runtime.tasks.StreamOperatorWrapper;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.streaming.runtime.tasks.TimerService;
import org.apache.flink.streaming.runtime.tasks.mailbox.MailboxProcessor;

/** Every reach past Flink's interfaces. A new version of Flink is checked against this file. */
public final class Internals {
  /** A task's snapshot after its synchronous part. */
  public record BegunSnapshot(long checkpoint, Map<OperatorID, OperatorSnapshotFutures> parts) {}

  /** Names a folder without asking the file system, which a trial watches. */
  @SuppressWarnings("serial")
  private static final class NoFolder extends File {
    NoFolder() {
      super("/nonexistent");
    }

    @Override
    public String getAbsolutePath() {
      return getPath();
    }
  }

  private Internals() {}

  /** Operators are numbered by a static counter, and the numbers order several hash tables. */
  public static void resetOperatorNumbers() {
    Reflection.<AtomicInteger>get(Transformation.class, "ID_COUNTER").set(0);
  }

  public static void replaceSource(SourceTransformation<?, ?, ?> site, Source<?, ?, ?> source) {
    set(site, "source", source);
  }

  public static WatermarkGenerator<?> generatorIn(WatermarksWithIdleness<?> wrapper) {
    return get(wrapper, "watermarks");
  }

  /** Does what the operator's periodic timer does, but sets no further one. */
  public static void emitPeriodicWatermark(TimestampsAndWatermarksOperator<?> assigner) {
    if (Reflection.<Long>get(assigner, "watermarkInterval") > 0) {
      Reflection.<WatermarkGenerator<?>>get(assigner, "watermarkGenerator")
          .onPeriodicEmit(get(assigner, "wmOutput"));
    }
  }

  /**
   * Flink reads a file with a source of splits and an operator that reads them. This makes the
   * source one of records, which the operator passes on. Returns the file's format.
   */
  public static Object bypassFileReader(OneInputTransformation<?, ?> reader) {
    Object format = get(reader.getOperatorFactory(), "inputFormat");
    Transformation<?> splits = reader.getInputs().get(0);
    set(splits, "outputType", reader.getOutputType());
    set(splits, "maxParallelism", reader.getMaxParallelism());
    splits.setParallelism(reader.getParallelism());
    set(reader, "operatorFactory", SimpleOperatorFactory.of(new StreamMap<>(record -> record)));
    return format;
  }

  public static void replaceSink(SinkTransformation<?, ?> site, Sink<?> sink) {
    set(site, "sink", sink);
  }

  public static void replaceOperator(StreamNode node, StreamOperatorFactory<?> operator) {
    set(node, "operatorFactory", operator);
    if (operator instanceof SourceOperatorFactory<?>) {
      set(node, "jobVertexClass", SourceOperatorStreamTask.class);
    }
  }

  /** Call it before the operator opens, which is when it hands its output on. */
  public static <T> void wrapOutput(
      AbstractStreamOperator<T> operator, UnaryOperator<Output<StreamRecord<T>>> wrapper) {
    set(operator, "output", wrapper.apply(get(operator, "output")));
  }

  /** A source's records do not pass through its operator's output, but through the task's. */
  public static <T> void wrapSourceOutput(
      StreamTask<?, ?> task, UnaryOperator<Output<StreamRecord<T>>> wrapper) {
    Object dataOutput = get(task, "output");
    set(dataOutput, "output", wrapper.apply(get(dataOutput, "output")));
  }

  public static List<AbstractStreamOperator<?>> operatorsOf(StreamTask<?, ?> task) {
    List<AbstractStreamOperator<?>> operators = new ArrayList<>();
    for (StreamOperatorWrapper<?, ?> each :
        Reflection.<OperatorChain<?, ?>>get(task, "operatorChain").getAllOperators()) {
      if (each.getStreamOperator() instanceof AbstractStreamOperator<?> operator) {
        operators.add(operator);
      }
    }
    return operators;
  }

  /** Whether a window's operator, or its factory, goes by event time and allows no lateness. */
  public static boolean closesWithTheWatermark(Object window) {
    WindowAssigner<?, ?> assigner = get(window, "windowAssigner");
    long latenessMillis = get(window, "allowedLateness");
    return assigner.isEventTime() && latenessMillis == 0;
  }

  public static KeySelector<Object, Object> keySelector(KeyGroupStreamPartitioner<?, ?> byKey) {
    return get(byKey, "keySelector");
  }

  public static MailboxProcessor mailboxOf(StreamTask<?, ?> task) {
    return get(task, "mailboxProcessor");
  }

  /** Whether the task's first operator chooses which input it reads next. */
  public static boolean selectsInputs(StreamTask<?, ?> task) {
    return get(task, "mainOperator") instanceof InputSelectable;
  }

  public static AsyncFunction<Object, Object> functionOf(AsyncWaitOperatorFactory<?, ?> factory) {
    return get(factory, "asyncFunction");
  }

  public static AsyncSettings settingsOf(AsyncWaitOperatorFactory<?, ?> factory) {
    return new AsyncSettings(
        Reflection.<Long>get(factory, "timeout"),
        Reflection.<Integer>get(factory, "capacity"),
        get(factory, "outputMode"),
        get(factory, "asyncRetryStrategy"));
  }

  /** Gives the operator's queue another kind of record, and the output that it has now. */
  public static void refitAsyncOperator(
      AsyncWaitOperator<?, ?> operator, TypeSerializer<?> queued) {
    set(operator, "inStreamElementSerializer", new StreamElementSerializer<>(queued));
    renewCollector(operator);
  }

  /** An asynchronous operator emits through a collector, which holds the output that it had. */
  public static void renewCollector(AsyncWaitOperator<?, ?> operator) {
    set(operator, "timestampedCollector", new TimestampedCollector<>(get(operator, "output")));
  }

  /** Call it before the task builds its chain. */
  public static void replaceConfiguration(
      StreamTask<?, ?> task, Function<Configuration, StreamConfig> view) {
    set(task, "configuration", view.apply(task.getConfiguration().getConfiguration()));
  }

  /** Takes a new task off its threads, none of which has started yet. */
  public static void unthread(
      StreamTask<?, ?> task, TimerService timers, ExecutorService executor) {
    for (String field : List.of("timerService", "systemTimerService")) {
      Reflection.<TimerService>get(task, field).shutdownService();
      set(task, field, timers);
    }
    set(get(get(task, "mailboxProcessor"), "mailboxMetricsControl"), "timerService", null);
    set(task, "channelIOExecutor", executor);
    set(task, "asyncOperationsThreadPool", executor);
    set(get(task, "subtaskCheckpointCoordinator"), "asyncOperationsThreadPool", executor);
  }

  /**
   * If this is the asynchronous part of a snapshot, takes it over from the task. Flink's own code
   * for it would start a thread.
   */
  public static Optional<BegunSnapshot> adoptSnapshot(StreamTask<?, ?> task, Runnable work) {
    if (!work.getClass().getSimpleName().equals("AsyncCheckpointRunnable")) {
      return Optional.empty();
    }
    long checkpoint =
        Reflection.<CheckpointMetaData>get(work, "checkpointMetaData").getCheckpointId();
    Reflection.<Map<Long, ?>>get(get(task, "subtaskCheckpointCoordinator"), "checkpoints")
        .remove(checkpoint);
    return Optional.of(new BegunSnapshot(checkpoint, get(work, "operatorSnapshotsInProgress")));
  }

  /** The partitioner that Flink has set up for an output, or empty if it broadcasts. */
  public static Optional<StreamPartitioner<?>> partitioner(StreamTask<?, ?> task, int output) {
    Object writer =
        Reflection.<RecordWriterDelegate<?>>get(task, "recordWriter").getRecordWriter(output);
    return writer instanceof ChannelSelectorRecordWriter<?> selecting
        ? Optional.of((StreamPartitioner<?>) selecting.getChannelSelector())
        : Optional.empty();
  }

  /** Call it before the task is restored, which is when its operators take their writers. */
  public static <T extends IOReadableWritable> void replaceWriters(
      StreamTask<?, ?> task, List<RecordWriter<T>> writers) {
    if (!writers.isEmpty()) {
      set(
          task,
          "recordWriter",
          writers.size() == 1
              ? new SingleRecordWriter<>(writers.get(0))
              : new MultipleRecordWriters<>(writers));
    }
  }

  /** The serializer of the values in the records that the delegate holds. */
  public static TypeSerializer<Object> valueSerializerOf(SerializationDelegate<?> delegate) {
    return Reflection.<StreamElementSerializer<Object>>get(delegate, "serializer")
        .getContainedTypeSerializer();
  }

  /** Two partitioners draw random numbers of their own. Call it after their set-up. */
  public static void seed(StreamPartitioner<?> partitioner, int channels, long seed) {
    if (partitioner instanceof RebalancePartitioner) {
      set(partitioner, "nextChannelToSendTo", Math.floorMod(seed, channels));
    } else if (partitioner instanceof ShufflePartitioner) {
      set(partitioner, "random", new Random(seed));
    }
  }

  /** A channel that can say who it is, and nothing more. */
  public static InputChannel namedChannel(InputChannelInfo name) {
    InputChannel channel = blank(LocalInputChannel.class);
    set(channel, "channelInfo", name);
    set(channel, "consumedSubpartitionIndexSet", new ResultSubpartitionIndexSet(0));
    set(channel, "cause", new AtomicReference<Throwable>());
    return channel;
  }

  /** Tasks ask only for its folders, and a real one would make them and start threads. */
  public static IOManager disklessIoManager() {
    FileChannelManagerImpl folders = blank(FileChannelManagerImpl.class);
    set(folders, "isShutdown", new AtomicBoolean());
    set(folders, "paths", new File[] {new NoFolder()});
    IOManager manager = blank(IOManagerAsync.class);
    set(manager, "fileChannelManager", folders);
    return manager;
  }

  /**
   * Cuts a dead task off from its operators and its world. It has a finalizer, which would keep all
   * of that alive through another collection.
   */
  public static void hollowOut(StreamTask<?, ?> task) {
    for (Class<?> type = task.getClass(); type != Object.class; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
          set(task, field.getName(), null);
        }
      }
    }
  }

  /** False for an operator that takes the job's default. */
  public static boolean setsItsParallelism(StreamNode operator) {
    return Reflection.<Boolean>get(operator, "parallelismConfigured");
  }
}
