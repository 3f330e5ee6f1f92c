import dev.tidemark.guard.WatermarkGuard;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.flink.api.common.eventtime.*;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.*;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource;
import org.apache.flink.api.connector.source.lib.util.IteratorSourceReader;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.*;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.streaming.api.datastream.*;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.*;

/**
 * One deployment on a real MiniCluster. -Dlog is the topic so far, as seconds after noon. It ends
 * with a savepoint.
 */
public class Main {
  static final long NOON = 1_700_049_600_000L;

  static String[] log() {
    return System.getProperty("log").split(",");
  }

  static long time(long offset) {
    return NOON + 1000 * Long.parseLong(log()[(int) offset]);
  }

  /** Sends the offsets that the topic has, and then waits, as a Kafka source does. */
  public static class Topic extends NumberSequenceSource {
    Topic() {
      super(0, 1_000_000);
    }

    @Override
    public SourceReader<Long, NumberSequenceSplit> createReader(SourceReaderContext context) {
      long end = System.currentTimeMillis() + Long.getLong("end", 1_000_000);
      return new IteratorSourceReader<Long, NumberSequenceIterator, NumberSequenceSplit>(context) {
        @Override
        public InputStatus pollNext(ReaderOutput<Long> out) {
          if (iterator == null || iterator.getCurrent() < log().length) return super.pollNext(out);
          System.setProperty("read", "all");
          return System.currentTimeMillis() > end
              ? InputStatus.END_OF_INPUT
              : InputStatus.NOTHING_AVAILABLE;
        }

        @Override
        public CompletableFuture<Void> isAvailable() {
          return CompletableFuture.runAsync(
              () -> {}, CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS));
        }
      };
    }
  }

  public static class Count<T> extends ProcessWindowFunction<T, String, Integer, TimeWindow> {
    @Override
    public void process(Integer key, Context c, Iterable<T> all, Collector<String> out) {
      List<String> ids = new ArrayList<>();
      all.forEach(e -> ids.add(e.toString()));
      out.collect("ROW window " + (c.window().getStart() - NOON) / 1000 + " has events " + ids);
    }
  }

  static <T> void count(DataStream<T> events) {
    KeyedStream<T, Integer> keyed = events.keyBy(e -> 1, Types.INT);
    long began = System.nanoTime();
    if (!Boolean.getBoolean("plain")) keyed = WatermarkGuard.of(keyed, "guard");
    System.out.println("WatermarkGuard.of took " + (System.nanoTime() - began) / 1_000_000 + " ms");
    OutputTag<T> late = new OutputTag<>("late", events.getType());
    var rows =
        keyed
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .allowedLateness(Duration.ofSeconds(Long.getLong("lateness", 0)))
            .sideOutputLateData(late)
            .process(new Count<T>(), Types.STRING)
            .uid("window");
    rows.print().setParallelism(1).uid("rows");
    rows.getSideOutput(late)
        .map(e -> "ROW too late: event " + e, Types.STRING)
        .uid("l")
        .print()
        .setParallelism(1)
        .uid("late");
  }

  public static void main(String[] a) {
    try {
      run();
      System.exit(0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(3);
    }
  }

  static void run() throws Exception {
    Configuration c = new Configuration();
    c.setString("tidemark.guard.unchanged-sources", "topic");
    for (String host :
        List.of("rest.bind-address", "jobmanager.bind-host", "taskmanager.bind-host"))
      c.setString(host, "127.0.0.1");
    int port = Integer.getInteger("port");
    for (String ports : List.of("rest.bind-port", "blob.server.port"))
      c.setString(ports, port + "-" + (port + 49));
    if (System.getProperty("from") != null)
      c.setString(
          "execution.state-recovery.path",
          Files.readString(Path.of(System.getProperty("from") + ".sp")));
    if (Boolean.getBoolean("ua")) {
      c.setString("execution.checkpointing.unaligned.enabled", "true");
      c.setString("pipeline.object-reuse", "true");
    }
    var flink = StreamExecutionEnvironment.createLocalEnvironment(Integer.getInteger("p", 2), c);
    flink.enableCheckpointing(500);
    WatermarkStrategy<Long> atSource =
        WatermarkStrategy.<Long>forMonotonousTimestamps()
            .withTimestampAssigner((offset, t) -> time(offset));
    if (Boolean.getBoolean("idle")) atSource = atSource.withIdleness(Duration.ofSeconds(1));
    if (Boolean.getBoolean("atSource"))
      count(flink.fromSource(new Topic(), atSource, "topic").uid("topic").setParallelism(1));
    else
      count(
          Release.events(
              flink
                  .fromSource(new Topic(), WatermarkStrategy.noWatermarks(), "topic")
                  .uid("topic")
                  .setParallelism(1)
                  .map(
                      o ->
                          "{\"id\":"
                              + o
                              + ",\"at\":\""
                              + java.time.Instant.ofEpochMilli(time(o)).toString().replace("Z", "")
                              + "\"}")
                  .uid("bytes")
                  .setParallelism(1)));
    JobClient job = flink.executeAsync();
    while (System.getProperty("read") == null) {
      if (job.getJobExecutionResult().isDone()) job.getJobExecutionResult().get();
      Thread.sleep(50);
    }
    if (System.getProperty("end") != null) {
      job.getJobExecutionResult().get();
      return;
    }
    Thread.sleep(Long.getLong("wait", 1200));
    Files.writeString(
        Path.of(System.getProperty("name") + ".sp"),
        job.stopWithSavepoint(
                Boolean.getBoolean("drain"),
                Path.of("savepoints").toUri().toString(),
                SavepointFormatType.CANONICAL)
            .get());
  }
}
