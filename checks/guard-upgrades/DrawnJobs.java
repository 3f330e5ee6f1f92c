import dev.tidemark.guard.WatermarkGuard;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.jobgraph.SavepointRestoreSettings;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamGraphHasherV2;

/** Jobs in which each step saves its own name, so that a restore shows whose state it got. */
public final class DrawnJobs {
  private static final int STEPS = 8;
  private static final Set<String> RESTORED = ConcurrentHashMap.newKeySet();

  private DrawnJobs() {}

  /** Takes "save" or "restore", a folder, and the number of jobs. */
  public static void main(String[] arguments) throws Exception {
    var settings =
        Map.of(
            "rest.bind-port", "0",
            "rest.bind-address", "127.0.0.1",
            "jobmanager.bind-host", "127.0.0.1");
    var layout =
        new MiniClusterConfiguration.Builder()
            .setConfiguration(Configuration.fromMap(settings))
            .setNumSlotsPerTaskManager(2)
            .setCommonBindAddress("127.0.0.1");
    boolean saves = arguments[0].equals("save");
    int jobs = Integer.parseInt(arguments[2]);
    int pinned = 0;
    try (MiniCluster cluster = new MiniCluster(layout.build())) {
      cluster.start();
      for (int seed = 0; seed < jobs; seed++) {
        Path notes = Path.of(arguments[1], seed + ".properties");
        if (saves) {
          save(cluster, seed, notes);
        } else if (restore(cluster, seed, notes)) {
          pinned++;
        }
      }
    }
    if (!saves) {
      System.out.printf("%d jobs restored whole, %d after a refusal's advice.%n", jobs, pinned);
    }
  }

  private static void save(MiniCluster cluster, int seed, Path notes) throws Exception {
    StreamGraph graph;
    try {
      graph = draw(seed, true, new Properties());
    } catch (IllegalStateException refusal) {
      // The guard of 0.8.0 asks for fixed ids too, so a job that runs with it has followed that.
      require(refusal.getMessage().contains("setUidHash"), seed, refusal.getMessage());
      Properties pins = new Properties();
      pins.putAll(ids(draw(seed, false, pins)));
      graph = draw(seed, true, pins);
    }
    Properties saved = new Properties();
    saved.putAll(ids(graph));
    saved.put("savepoint", run(cluster, graph.getJobGraph(), notes.getParent()));
    try (var out = Files.newOutputStream(notes)) {
      saved.store(out, null);
    }
  }

  /** Returns whether the guard asked for fixed ids. */
  private static boolean restore(MiniCluster cluster, int seed, Path notes) throws Exception {
    Properties saved = new Properties();
    try (var in = Files.newInputStream(notes)) {
      saved.load(in);
    }
    StreamGraph graph;
    boolean refused = false;
    try {
      graph = draw(seed, true, new Properties());
    } catch (IllegalStateException refusal) {
      require(refusal.getMessage().contains("setUidHash"), seed, refusal.getMessage());
      graph = draw(seed, true, saved);
      refused = true;
    }
    StreamGraph plain = draw(seed, false, new Properties());
    require(ids(graph).equals(ids(plain)), seed, "the guard changes ids");
    JobGraph job = graph.getJobGraph();
    require(chains(job).equals(chains(plain.getJobGraph())), seed, "the guard changes chains");
    job.setSavepointRestoreSettings(
        SavepointRestoreSettings.forPath(saved.getProperty("savepoint"), false));
    RESTORED.clear();
    run(cluster, job, notes.getParent());
    require(RESTORED.size() == STEPS, seed, "only " + RESTORED + " have their state");
    return refused;
  }

  private static void require(boolean holds, int seed, String otherwise) {
    if (!holds) {
      throw new AssertionError("Job " + seed + ": " + otherwise);
    }
  }

  /** Ends the job with a savepoint once all its tasks run. */
  private static String run(MiniCluster cluster, JobGraph job, Path folder) throws Exception {
    var id = cluster.submitJob(job).get().getJobID();
    var result = cluster.requestJobResult(id);
    List<ExecutionState> states = List.of();
    while (!states.equals(List.of(ExecutionState.RUNNING))) {
      if (result.isDone()) {
        result.get().toJobExecutionResult(DrawnJobs.class.getClassLoader());
      }
      Thread.sleep(10);
      var tasks = cluster.getArchivedExecutionGraph(id).get().getAllExecutionVertices();
      states =
          StreamSupport.stream(tasks.spliterator(), false)
              .map(task -> task.getExecutionState())
              .distinct()
              .toList();
    }
    String target = folder.toUri().toString();
    String path = cluster.triggerSavepoint(id, target, true, SavepointFormatType.CANONICAL).get();
    result.get();
    return path;
  }

  private static StreamGraph draw(int seed, boolean guarded, Properties pins) {
    Random random = new Random(seed);
    var flink = new StreamExecutionEnvironment().setParallelism(2);
    if (seed % 3 != 0) {
      flink.disableOperatorChaining();
    }
    var numbers =
        new DataGeneratorSource<Long>(
            number -> number, Long.MAX_VALUE, RateLimiterStrategy.perSecond(10), Types.LONG);
    List<SingleOutputStreamOperator<Long>> steps = new ArrayList<>();
    steps.add(flink.fromSource(numbers, WatermarkStrategy.noWatermarks(), "in").uid("in"));
    for (int number = 0; number < STEPS; number++) {
      DataStream<Long> input = steps.get(random.nextInt(steps.size()));
      if (random.nextInt(6) == 0) {
        input = input.union(steps.get(random.nextInt(steps.size())));
      }
      boolean behindGuard = number == STEPS - 1 || random.nextInt(4) == 0;
      String name = "step " + number;
      var step = (behindGuard ? guard(input, guarded, number) : input).map(new Step(name));
      steps.add(step.name(name));
      if (random.nextBoolean()) {
        step.uid(name);
      } else if (pins.containsKey(name)) {
        step.setUidHash(pins.getProperty(name));
      }
      if (random.nextInt(8) == 0) {
        step.disableChaining();
      }
      if (random.nextInt(4) == 0 && !behindGuard) {
        step.setParallelism(1);
      }
    }
    return flink.getStreamGraph();
  }

  /** The guard, or an operator in its place that leaves chaining to Flink. */
  private static DataStream<Long> guard(DataStream<Long> input, boolean real, int number) {
    var keyed = input.keyBy(key -> key, Types.LONG);
    String uid = "guard " + number;
    return real
        ? WatermarkGuard.of(keyed, uid)
        : DataStreamUtils.reinterpretAsKeyedStream(
            keyed.map(key -> key, Types.LONG).name("guard").uid(uid),
            keyed.getKeySelector(),
            Types.LONG);
  }

  private static Map<String, String> ids(StreamGraph graph) {
    var hashes = new StreamGraphHasherV2().traverseStreamGraphAndGenerateHashes(graph);
    Map<String, String> ids = new TreeMap<>();
    for (var node : graph.getStreamNodes()) {
      ids.put(node.getOperatorName(), new OperatorID(hashes.get(node.getId())).toString());
    }
    ids.remove("guard");
    return ids;
  }

  private static Set<String> chains(JobGraph job) {
    Set<String> names = new TreeSet<>();
    job.getVertices().forEach(task -> names.add(task.getName().replace("guard -> ", "")));
    names.remove("guard");
    return names;
  }

  private static final class Step implements MapFunction<Long, Long>, CheckpointedFunction {
    private static final long serialVersionUID = 1;
    private final String name;

    Step(String name) {
      this.name = name;
    }

    @Override
    public Long map(Long number) {
      return number;
    }

    @Override
    public void initializeState(FunctionInitializationContext context) throws Exception {
      var descriptor = new ListStateDescriptor<>("name", Types.STRING);
      var state = context.getOperatorStateStore().getListState(descriptor);
      for (String saved : state.get()) {
        if (saved.equals(name)) {
          RESTORED.add(name);
        }
      }
      state.update(List.of(name));
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) {}
  }
}
