import dev.tidemark.guard.WatermarkGuard;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.*;
import org.apache.flink.api.common.serialization.SimpleStringEncoder;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.connector.file.src.FileSource;
import org.apache.flink.connector.file.src.reader.TextLineInputFormat;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.jobgraph.*;
import org.apache.flink.runtime.minicluster.*;
import org.apache.flink.streaming.api.datastream.*;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.windowing.assigners.*;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.OutputTag;

/**
 * Counts the lines of a watched folder in a guarded window, on a MiniCluster. A line is its event's
 * second. An argument is STEP:FOLDER:TRAIT,TRAIT. "save" reads the seconds 1000 to 1999 and stops
 * with a savepoint. "restore" and "force" (--allowNonRestoredState) resume on 50 more events, and
 * then one that closes all windows.
 */
public final class Rig {
  static final AtomicLong READ = new AtomicLong(), LATE = new AtomicLong();
  static final Map<Long, Long> COUNTS = new ConcurrentHashMap<>();

  static org.apache.flink.core.fs.Path at(Path path) {
    return new org.apache.flink.core.fs.Path("file://" + path.toAbsolutePath());
  }

  static final class FiveSecondsBehind extends BoundedOutOfOrdernessWatermarks<String> {
    FiveSecondsBehind() {
      super(Duration.ofSeconds(5));
    }

    @Override
    public void onEvent(String line, long time, WatermarkOutput out) {
      super.onEvent(line, time, out);
      onPeriodicEmit(out);
    }
  }

  static JobGraph job(Path home, List<String> is) {
    var flink =
        new StreamExecutionEnvironment(
            Configuration.fromMap(
                is.contains("at-least-once")
                    ? Map.of(
                        "execution.checkpointing.mode",
                        "AT_LEAST_ONCE",
                        "execution.checkpointing.interval",
                        "1 h")
                    : is.contains("no-checkpoints")
                        ? Map.of()
                        : Map.of("execution.checkpointing.interval", "1 h")));
    flink.setParallelism(1);
    if (is.contains("unchained")) flink.disableOperatorChaining();
    var events =
        flink.fromSource(
            FileSource.forRecordStreamFormat(new TextLineInputFormat(), at(home.resolve("in")))
                .monitorContinuously(Duration.ofMillis(100))
                .build(),
            WatermarkStrategy.<String>forGenerator(context -> new FiveSecondsBehind())
                .withTimestampAssigner(
                    (line, none) -> {
                      READ.incrementAndGet();
                      return 1000 * Long.parseLong(line);
                    }),
            "events");
    if (!is.contains("bare-source")) events.uid("events");
    if (is.contains("pin-source")) events.setUidHash("a".repeat(32));
    if (is.contains("archive")) {
      var files =
          FileSink.forRowFormat(at(home.resolve("archive")), new SimpleStringEncoder<String>())
              .build();
      var sink =
          (is.contains("pin-sink-v2")
                  ? events.sinkTo(
                      files,
                      CustomSinkOperatorUidHashes.builder()
                          .setWriterUidHash("b".repeat(32))
                          .setCommitterUidHash("c".repeat(32))
                          .build())
                  : events.sinkTo(files))
              .name("archive");
      if (is.contains("sink-uid")) sink.uid("archive");
      if (is.contains("pin-sink")) sink.setUidHash("b".repeat(32));
    }
    var keyed = events.keyBy(line -> "card", Types.STRING);
    var guarded = is.contains("unguarded") ? keyed : WatermarkGuard.of(keyed, "guard");
    WindowAssigner<Object, TimeWindow> assigner =
        is.contains("session")
            ? EventTimeSessionWindows.withGap(Duration.ofMinutes(1))
            : TumblingEventTimeWindows.of(Duration.ofMinutes(1));
    var window = guarded.window(assigner);
    if (is.contains("lateness")) window.allowedLateness(Duration.ofHours(1));
    var tag = new OutputTag<>("late", Types.STRING);
    var counts =
        window
            .sideOutputLateData(tag)
            .<String>apply(
                (key, w, lines, out) -> {
                  long n = 0;
                  for (String line : lines)
                    n += line.startsWith("0") ? 1 : 0; // only the 50 have a leading zero
                  COUNTS.put(w.getStart(), n);
                },
                Types.STRING)
            .name("count")
            .uid("count");
    for (String each : is)
      if (each.startsWith("max")) counts.setMaxParallelism(Integer.parseInt(each.substring(3)));
    counts.getSideOutput(tag).filter(line -> LATE.incrementAndGet() < 0).uid("late");
    if (is.contains("tap"))
      guarded
          .map(line -> line, Types.STRING)
          .uid("tap")
          .sinkTo(new DiscardingSink<>())
          .uid("tapped");
    JobGraph graph = flink.getStreamGraph().getJobGraph();
    if (is.contains("fixed-id")) graph.setJobID(new JobID(7, 0));
    return graph;
  }

  public static void main(String[] arguments) throws Exception {
    int port = Integer.getInteger("port");
    Configuration local = new Configuration();
    for (String key :
        List.of(
            "rest.address", "rest.bind-address", "jobmanager.bind-host", "taskmanager.bind-host"))
      local.setString(key, "127.0.0.1");
    local.setString("rest.bind-port", port + "-" + (port + 9));
    local.setString("blob.server.port", (port + 10) + "-" + (port + 19));
    try (var cluster =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(local)
                .setNumSlotsPerTaskManager(4)
                .build())) {
      cluster.start();
      for (String each : arguments) {
        String[] part = each.split(":");
        String said;
        try {
          said = run(cluster, part[0], Path.of(part[1]), List.of(part[2].split(",")));
        } catch (RuntimeException e) {
          said = "REFUSED " + e;
        }
        System.out.println(each + " " + said);
      }
    }
    System.exit(0);
  }

  static void put(Path home, String name, String prefix, int from, int count) throws Exception {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < count; i++) lines.append(prefix).append(from + i).append('\n');
    Files.createDirectories(home.resolve("in"));
    Files.move(
        Files.writeString(home.resolve("next"), lines),
        home.resolve("in").resolve(name),
        StandardCopyOption.REPLACE_EXISTING);
  }

  static String await(MiniCluster cluster, JobID id, int read) throws Exception {
    var result = cluster.requestJobResult(id);
    while (READ.get() < read && !result.isDone()) Thread.sleep(50);
    Thread.sleep(1200);
    if (!result.isDone()) return null;
    Throwable failure = result.get().getSerializedThrowable().get();
    while (failure.getCause() != null) failure = failure.getCause();
    return "FAILED " + failure.getMessage().replaceAll(".*(Cannot map .*? program),.*", "$1");
  }

  static String run(MiniCluster cluster, String step, Path home, List<String> is) throws Exception {
    JobGraph job = job(home, is);
    JobID id = job.getJobID();
    if (step.equals("build")) return "built";
    READ.set(0);
    LATE.set(0);
    COUNTS.clear();
    String saved = at(home.resolve("saved")).toString();
    if (step.equals("save")) {
      put(home, "1", "", 1000, 1000);
      cluster.submitJob(job).get();
      await(cluster, id, 1000);
      Files.writeString(
          home.resolve("savepoint"),
          cluster.stopWithSavepoint(id, saved, false, SavepointFormatType.CANONICAL).get());
      return "saved";
    }
    Files.deleteIfExists(home.resolve("in/3"));
    put(home, "2", "0", is.contains("behind") ? 1500 : 2000, 50);
    job.setSavepointRestoreSettings(
        SavepointRestoreSettings.forPath(
            Files.readString(home.resolve("savepoint")), step.equals("force")));
    cluster.submitJob(job).get();
    String failure = await(cluster, id, 50);
    if (failure != null) return failure;
    put(home, "3", "", 99_000, 1);
    await(cluster, id, 51);
    cluster.stopWithSavepoint(id, saved, true, SavepointFormatType.CANONICAL).get();
    String said =
        "counted " + COUNTS.values().stream().mapToLong(n -> n).sum() + " of 50, late " + LATE;
    if (!is.contains("archive")) return said;
    long rows = 0;
    for (Path file :
        Files.walk(home.resolve("archive"))
            .filter(p -> p.getFileName().toString().startsWith("part"))
            .toList()) rows += Files.readAllLines(file).size();
    return said + ", archived " + rows + " of 1051";
  }
}
