package dev.tidemark.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.SavepointRestoreSettings;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * On a real MiniCluster, one hot key puts its subtask far behind an empty one, whose watermark runs
 * ahead. The job is then restored at another parallelism. No event is late, so all must count.
 */
@Timeout(300)
class WatermarkGuardIT {
  private static final long EVENTS = 60_000;
  private static final long WINDOW_MILLIS = 100;
  private static final Map<String, String> UNALIGNED =
      Map.of("execution.checkpointing.unaligned.enabled", "true");

  /** By the time of a result's first event, so a replayed result replaces the earlier one. */
  private static final Map<Long, Long> COUNTS = new ConcurrentHashMap<>();

  private static final Semaphore RESULTS = new Semaphore(0);
  private static volatile boolean slow;

  @TempDir private static Path folder;
  private static MiniCluster cluster;

  private interface Guard extends UnaryOperator<KeyedStream<Tuple2<Long, Long>, String>> {}

  private static <T> KeyedStream<T, String> named(KeyedStream<T, String> keyed) {
    return WatermarkGuard.of(keyed, CountingJob.FIRST);
  }

  @BeforeAll
  static void start() throws Exception {
    cluster = RealFlink.start();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void reset() {
    COUNTS.clear();
    RESULTS.drainPermits();
    slow = true;
  }

  @Test
  void unalignedCheckpointsAndARescaleLoseNothing() throws Exception {
    assertThat(countedAcrossARescale(WatermarkGuardIT::named, UNALIGNED)).isEqualTo(EVENTS);
  }

  @Test
  void theOperatorAloneLosesTheRecordsThatABarrierOvertook() throws Exception {
    var operator = new GuardOperator<Tuple2<Long, Long>>();
    operator.follow(CountingJob.FIRST, true);
    Guard unaligned =
        keyed ->
            DataStreamUtils.reinterpretAsKeyedStream(
                keyed.transform("guard", keyed.getType(), operator),
                keyed.getKeySelector(),
                Types.STRING);
    assertThat(countedAcrossARescale(unaligned, UNALIGNED)).isLessThan(EVENTS);
  }

  @Test
  void aJobResumedFromADrainedSavepointCountsWhatComesNext() throws Exception {
    JobID first = startBacklogged(job(WatermarkGuardIT::named, Map.of(), 2));
    String savepoint =
        cluster
            .stopWithSavepoint(
                first, folder.toUri().toString(), true, SavepointFormatType.CANONICAL)
            .get();
    assertThat(countedAfter(savepoint, job(WatermarkGuardIT::named, Map.of(), 2)))
        .isEqualTo(EVENTS);
  }

  private static long countedAcrossARescale(Guard guard, Map<String, String> settings)
      throws Exception {
    JobID first = startBacklogged(job(guard, settings, 2));
    String checkpoint = cluster.triggerCheckpoint(first).get();
    cluster.cancelJob(first).get();
    cluster.requestJobResult(first).get();
    return countedAfter(checkpoint, job(guard, settings, 3));
  }

  private static JobID startBacklogged(JobGraph job) throws Exception {
    cluster.submitJob(job).get();
    RESULTS.acquire(10);
    return job.getJobID();
  }

  private static long countedAfter(String snapshot, JobGraph job) throws Exception {
    assertThat(counted()).as("counted before the restore").isLessThan(EVENTS);
    slow = false;
    job.setSavepointRestoreSettings(SavepointRestoreSettings.forPath(snapshot));
    cluster.executeJobBlocking(job);
    return counted();
  }

  private static long counted() {
    return COUNTS.values().stream().mapToLong(count -> count).sum();
  }

  private static JobGraph job(Guard guard, Map<String, String> settings, int parallelism) {
    Configuration configuration = Configuration.fromMap(settings);
    configuration.setString("execution.checkpointing.dir", folder.toUri().toString());
    configuration.setString("execution.checkpointing.interval", "1 h");
    configuration.setString(
        "execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
    configuration.setString("restart-strategy.type", "none");
    var flink = new StreamExecutionEnvironment(configuration);
    flink.setParallelism(1);
    var timesAndCounts =
        flink
            .fromSequence(0, EVENTS - 1)
            .assignTimestampsAndWatermarks(
                WatermarkStrategy.<Long>forGenerator(context -> new AfterEachEvent())
                    .withTimestampAssigner((time, none) -> time))
            .map(
                time -> Tuple2.of(time, 1L),
                Types.<Tuple2<Long, Long>>TUPLE(Types.LONG, Types.LONG));
    flink.setParallelism(parallelism);
    guard
        .apply(timesAndCounts.keyBy(event -> "hot", Types.STRING))
        .window(TumblingEventTimeWindows.of(Duration.ofMillis(WINDOW_MILLIS)))
        .reduce(WatermarkGuardIT::add)
        .filter(WatermarkGuardIT::note)
        .print();
    return flink.getStreamGraph().getJobGraph();
  }

  private static Tuple2<Long, Long> add(Tuple2<Long, Long> sum, Tuple2<Long, Long> event) {
    if (slow) {
      LockSupport.parkNanos(500_000);
    }
    return Tuple2.of(sum.f0, sum.f1 + event.f1);
  }

  private static boolean note(Tuple2<Long, Long> result) {
    COUNTS.put(result.f0, result.f1);
    RESULTS.release();
    return false;
  }

  private static final class AfterEachEvent implements WatermarkGenerator<Long> {
    @Override
    public void onEvent(Long event, long time, WatermarkOutput output) {
      output.emitWatermark(new Watermark(time - 1));
    }

    @Override
    public void onPeriodicEmit(WatermarkOutput output) {}
  }
}
