package dev.tidemark.guard;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.executiongraph.ArchivedExecutionVertex;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.SavepointRestoreSettings;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** A windowed job on real Flink that a test feeds, stops and starts. It runs one at a time. */
final class CountingJob {
  /** What stands between the shuffle and the window. */
  interface Guard extends UnaryOperator<KeyedStream<Tuple2<Integer, Long>, Long>> {}

  static final Guard PLAIN = keyed -> keyed;
  static final Guard GUARDED = keyed -> WatermarkGuard.of(keyed, "guard");
  static final long START = 1_700_000_040_000L;

  private static final TypeInformation<Tuple2<Integer, Long>> EVENT =
      Types.TUPLE(Types.INT, Types.LONG);
  private static final Set<Tuple2<Integer, Long>> COUNTED = ConcurrentHashMap.newKeySet();
  private static final AtomicLong WATERMARK = new AtomicLong();

  final Configuration settings = new Configuration();
  MiniCluster cluster;
  Guard guard;
  int parallelism = 2;
  long watermarkDelay;
  boolean dropsUnclaimedState;
  Consumer<JobGraph> submitting = graph -> {};
  WindowAssigner<Object, TimeWindow> windows = TumblingEventTimeWindows.of(Duration.ofMinutes(1));
  boolean windowed = true;
  Consumer<SingleOutputStreamOperator<?>> naming = window -> window.uid("window");

  private final Path folder;
  private final List<Feed> feeds = new ArrayList<>();
  private final Set<Tuple2<Integer, Long>> written = new HashSet<>();
  private JobID running;
  private String savepoint;

  CountingJob(MiniCluster cluster, Path folder, Guard guard) {
    this.cluster = cluster;
    this.folder = folder;
    this.guard = guard;
    COUNTED.clear();
    Map.of(
            "execution.checkpointing.dir", folder.toUri().toString(),
            "execution.checkpointing.interval", "1 h",
            "restart-strategy.type", "fixed-delay",
            "restart-strategy.fixed-delay.attempts", "9",
            "restart-strategy.fixed-delay.delay", "10 ms")
        .forEach(settings::setString);
  }

  Feed addFeed() {
    feeds.add(new Feed());
    settings.set(
        Inputs.UNCHANGED,
        feeds.stream().map(feed -> "feed-" + feed.number).collect(Collectors.toList()));
    return feeds.get(feeds.size() - 1);
  }

  /** One event for each second in the range. */
  void write(Feed feed, long fromSecond, long toSecond) {
    LongStream.range(fromSecond, toSecond)
        .map(second -> START + 1_000 * second)
        .forEach(
            time -> {
              written.add(Tuple2.of(feed.number, time));
              feed.log.add(time);
            });
  }

  @SuppressWarnings("deprecation")
  void start() throws Exception {
    var flink = new StreamExecutionEnvironment(settings).setParallelism(parallelism);
    DataStream<Tuple2<Integer, Long>> events = null;
    for (Feed feed : feeds) {
      feed.read = -1;
      var one = flink.addSource(new Feed.Reader(feed), EVENT).uid("feed-" + feed.number);
      events = events == null ? one : events.union(one);
    }
    if (watermarkDelay > 0) {
      events = events.transform("delay", EVENT, new Delay(watermarkDelay)).setParallelism(1);
    }
    WindowFunction<Tuple2<Integer, Long>, Tuple2<Integer, Long>, Long, TimeWindow> all =
        (key, window, held, out) -> held.forEach(out::collect);
    var guarded = guard.apply(events.keyBy(event -> event.f1 / 1_000 % 12, Types.LONG));
    var counted =
        windowed ? guarded.window(windows).apply(all, EVENT) : guarded.map(event -> event, EVENT);
    naming.accept(counted);
    counted.transform("note", EVENT, new Note());
    JobGraph graph = flink.getStreamGraph().getJobGraph();
    if (savepoint != null) {
      graph.setSavepointRestoreSettings(
          SavepointRestoreSettings.forPath(savepoint, dropsUnclaimedState));
    }
    submitting.accept(graph);
    WATERMARK.set(Long.MIN_VALUE);
    running = cluster.submitJob(graph).get().getJobID();
  }

  /** Waits until all tasks run and all that was written has been read, or the job has failed. */
  void awaitRead() throws Exception {
    var result = cluster.requestJobResult(running);
    await(
        () ->
            result.isDone()
                || (feeds.stream().allMatch(feed -> feed.read == feed.log.size()) && isUp()));
    if (result.isDone()) {
      awaitEnd();
    }
  }

  /** Or else the job's end. */
  void awaitRestart() throws Exception {
    var result = cluster.requestJobResult(running);
    await(
        () ->
            result.isDone()
                || tasks()
                    .anyMatch(task -> task.getCurrentExecutionAttempt().getAttemptNumber() > 0));
  }

  void awaitEnd() throws Exception {
    cluster.requestJobResult(running).get().toJobExecutionResult(getClass().getClassLoader());
  }

  private boolean isUp() {
    return tasks().allMatch(task -> task.getExecutionState() == ExecutionState.RUNNING);
  }

  private Stream<ArchivedExecutionVertex> tasks() {
    var tasks = cluster.getArchivedExecutionGraph(running).join().getAllExecutionVertices();
    return StreamSupport.stream(tasks.spliterator(), false);
  }

  static long watermark() {
    return WATERMARK.get();
  }

  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  void stop(boolean drain) throws Exception {
    awaitRead();
    if (drain) {
      // Else the end of time may pass the last event of an idle source, with or without a guard.
      cluster
          .triggerSavepoint(
              running, folder.toUri().toString(), false, SavepointFormatType.CANONICAL)
          .get();
    }
    savepoint =
        cluster
            .stopWithSavepoint(
                running, folder.toUri().toString(), drain, SavepointFormatType.CANONICAL)
            .get();
  }

  void checkpoint() throws Exception {
    awaitRead();
    cluster.triggerCheckpoint(running).get();
  }

  void checkpointAndFail(Feed feed) throws Exception {
    checkpoint();
    feed.broken = true;
    await(() -> !feed.broken);
  }

  /** Fires the last windows, and returns how many of the events are in none. */
  long finishAndCountLost() throws Exception {
    stop(true);
    return written.stream().filter(event -> !COUNTED.contains(event)).count();
  }

  /** Holds each watermark back, as an interval join does. */
  private static final class Delay extends AbstractStreamOperator<Tuple2<Integer, Long>>
      implements OneInputStreamOperator<Tuple2<Integer, Long>, Tuple2<Integer, Long>> {
    private static final long serialVersionUID = 1;
    private final long millis;

    Delay(long millis) {
      this.millis = millis;
    }

    @Override
    public void processElement(StreamRecord<Tuple2<Integer, Long>> record) {
      output.collect(record);
    }

    @Override
    public void processWatermark(Watermark mark) throws Exception {
      super.processWatermark(new Watermark(mark.getTimestamp() - millis));
    }
  }

  private static final class Note extends AbstractStreamOperator<Tuple2<Integer, Long>>
      implements OneInputStreamOperator<Tuple2<Integer, Long>, Tuple2<Integer, Long>> {
    private static final long serialVersionUID = 1;

    Note() {
      chainingStrategy = ChainingStrategy.ALWAYS;
    }

    @Override
    public void processElement(StreamRecord<Tuple2<Integer, Long>> record) {
      COUNTED.add(record.getValue().copy());
    }

    @Override
    public void processWatermark(Watermark mark) {
      WATERMARK.accumulateAndGet(mark.getTimestamp(), Math::max);
    }
  }
}
