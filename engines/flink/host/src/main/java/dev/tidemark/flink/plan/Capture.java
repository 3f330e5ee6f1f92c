package dev.tidemark.flink.plan;

import dev.tidemark.determinism.OtherDate;
import dev.tidemark.determinism.hooks.Submission;
import dev.tidemark.determinism.runtime.ClientFiles;
import dev.tidemark.determinism.runtime.Clocks;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.internals.SavedSteps;
import dev.tidemark.flink.internals.TableInternals;
import dev.tidemark.flink.release.Release;
import dev.tidemark.flink.script.SqlClient;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.sql.AgreedTables;
import dev.tidemark.spec.sql.Lookup;
import dev.tidemark.spec.sql.Script;
import dev.tidemark.spec.sql.Statement;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.flink.api.common.JobExecutionResult;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.CoreOptions;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.operators.coordination.CoordinationRequestGateway;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironmentFactory;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.transformations.LegacySinkTransformation;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.jspecify.annotations.Nullable;

/**
 * Gets a job's graph as Flink's own client does: it installs an environment, and calls the main
 * method. A job seems to end at once, so the method goes on until it ends too, or plans a second
 * job. If the spec has chosen a job, the method is stopped where it waits for that one.
 */
final class Capture {
  private final Connectors connectors;
  private final Blockers blockers;
  private final Map<String, String> ownOptions = new TreeMap<>();
  private Map<String, String> adaptedOptions = Map.of();
  private @Nullable StreamGraph graph;
  private boolean prepared;
  private Set<String> missed = Set.of();

  /** Whether the spec chooses among the jobs, and how many are still to come before its own. */
  private boolean chosen;

  private int earlierJobs;

  /** Whether the main method goes on once it has waited for the job, and whether it has. */
  private boolean looksForLaterJobs;

  private boolean wentOn;
  private boolean sawSecondJob;
  private boolean onlySaves;
  private Optional<SavedSteps> saved = Optional.empty();

  Capture(Connectors connectors, Blockers blockers) {
    this.connectors = connectors;
    this.blockers = blockers;
  }

  /** Refuses a main method that submits another job after this one has ended. */
  Capture lookingForLaterJobs(boolean looks) {
    looksForLaterJobs = looks;
    return this;
  }

  StreamGraph run(PipelineSpec pipeline, PipelineSpec.Consumer consumer, ClassLoader userCode) {
    Optional<SavedSteps> plan =
        Script.among(pipeline.files())
            .filter(script -> script.hasOnePlan() && !AgreedTables.needPlanOf(script))
            .flatMap(
                any ->
                    ScriptPlans.of(pipeline, userCode, () -> save(pipeline, consumer, userCode)));
    if (plan.isPresent()) {
      TableInternals.forgetEarlierJobs(userCode);
      Context context = new Context(this, new Configuration(), userCode);
      return context.generateStreamGraph(plan.get().restore(context, userCode));
    }
    long earlyMillis =
        Math.max(0, EngineProvider.SUBMITTED_AT_EPOCH_MILLIS - Clocks.currentTimeMillis());
    Throwable thrown = callMain(pipeline, consumer, userCode);
    if (thrown instanceof Exception && !prepared && !rejectsSql(thrown)) {
      // The clock is early, and the job may want one of its dates to be past.
      Optional<Throwable> later =
          OtherDate.run(
              EngineProvider.SUBMITTED_LATE_AT_EPOCH_MILLIS - earlyMillis,
              () -> Optional.ofNullable(callMain(pipeline, consumer, userCode)));
      thrown = prepared ? later.orElse(null) : thrown;
    }
    if (wentOn) {
      // Nothing follows a job that never ends, so there it is no matter how the method ended.
      if (thrown != null && !sawSecondJob && connectors.allAreBounded()) {
        blockers.add(
            "The job's input ends, and the main method then does something that no trial can follow, so it may submit more jobs. Give the number of the one to test, such as 1, as pipeline.job.");
      }
      thrown = null;
    }
    if (graph == null || rejectsSql(thrown)) {
      if (thrown != null) {
        Blockers.refuseFrameworkIn(ExceptionUtils.getStackTrace(thrown));
      }
      throw blockers.fatal(
          chosen && thrown == null
              ? "The main method submits fewer jobs than pipeline.job says."
              : explain(thrown));
    }
    return graph;
  }

  private Optional<SavedSteps> save(
      PipelineSpec pipeline, PipelineSpec.Consumer consumer, ClassLoader userCode) {
    Capture saver = new Capture(connectors, blockers);
    saver.onlySaves = true;
    Throwable thrown = saver.callMain(pipeline, consumer, userCode);
    if (thrown instanceof LinkageError) {
      throw blockers.fatal(explain(thrown));
    }
    return saver.saved;
  }

  /** Returns what it threw. */
  private @Nullable Throwable callMain(
      PipelineSpec pipeline, PipelineSpec.Consumer consumer, ClassLoader userCode) {
    Configuration cluster = Configuration.fromMap(pipeline.configuration());
    cluster.set(CoreOptions.DEFAULT_PARALLELISM, pipeline.parallelism());
    Internals.resetOperatorNumbers();
    TableInternals.forgetEarlierJobs(userCode);
    Context.install(
        own -> {
          Configuration merged = new Configuration(cluster);
          merged.addAll(own);
          return new Context(this, merged, userCode);
        });
    Throwable thrown = null;
    missed = ClientFiles.mount().missed();
    earlierJobs = Objects.requireNonNullElse(pipeline.job(), 1) - 1;
    chosen = pipeline.job() != null;
    try {
      Optional<Script> script = Script.among(pipeline.files());
      if (script.isPresent()) {
        return submit(
            script.get(),
            new SqlClient(
                userCode,
                Lookup.among(pipeline.files()),
                connectors::bindFileTable,
                connectors.names().sinkColumns));
      }
      Class.forName(pipeline.entryPoint(), true, userCode)
          .getMethod("main", String[].class)
          .invoke(null, (Object) arguments(pipeline, consumer));
    } catch (InvocationTargetException | ExceptionInInitializerError e) {
      thrown = behindLaunchers(e.getCause());
    } catch (ReflectiveOperationException | NullPointerException e) {
      throw blockers.fatal(
          "The jars have no public class %s with a public static main method. Set pipeline.entry-point to the job's main class."
              .formatted(pipeline.entryPoint()));
    } catch (LinkageError e) {
      thrown = e;
    } finally {
      Context.remove();
      Submission.reset();
    }
    return thrown;
  }

  /** A launcher calls the job's own main method by reflection, and may wrap what that throws. */
  private static @Nullable Throwable behindLaunchers(@Nullable Throwable thrown) {
    for (Throwable each : ExceptionUtils.getThrowableList(thrown)) {
      if (each instanceof InvocationTargetException && each.getCause() != null) {
        thrown = each.getCause();
      } else if (TableInternals.owns(each)) {
        // The planner's own words say more than those of what it has called.
        break;
      }
    }
    return thrown;
  }

  /** Returns what stopped it, once the job is submitted. */
  private @Nullable Throwable submit(Script script, SqlClient client) {
    for (Statement statement : script.statements()) {
      try {
        client.execute(statement);
      } catch (Submission.Done | RuntimeException | AssertionError e) {
        if (ExceptionUtils.getRootCause(e) instanceof Submission.Done) {
          return e;
        }
        String outer = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
        String both = firstLines(e);
        String why =
            (outer.contains(both.substring(outer.length()).strip()) ? outer : both)
                .replaceAll("(SQL validation failed. )+", "");
        throw blockers.fatal(
            "%s:%d: Flink rejects this statement: %s%s"
                .formatted(
                    script.name(),
                    statement.line(),
                    why,
                    why.contains("Could not find any factory")
                            || ExceptionUtils.getRootCause(e) instanceof ClassNotFoundException
                        ? " Add its jar to pipeline.jars."
                        : ""));
      }
    }
    return null;
  }

  private static boolean rejectsSql(@Nullable Throwable thrown) {
    return thrown != null
        && TableInternals.owns(thrown)
        && !(ExceptionUtils.getRootCause(thrown) instanceof Submission.Done);
  }

  /** The files and servers that the main method did without, in words. */
  Set<String> missed() {
    return missed;
  }

  /** The configuration as the job left it, without what a trial changes. */
  Map<String, String> ownOptions() {
    return ownOptions;
  }

  /** A job may ask for its graph more than once, and change its settings in between. */
  private void noteOptions(Configuration job) {
    job.toMap()
        .forEach(
            (key, value) -> {
              if (!value.equals(adaptedOptions.get(key))) {
                ownOptions.put(key, value);
              }
            });
  }

  private static String[] arguments(PipelineSpec pipeline, PipelineSpec.Consumer consumer) {
    Map<String, String> options = new LinkedHashMap<>(pipeline.options());
    options.putAll(consumer.options());
    List<String> arguments = new ArrayList<>(pipeline.arguments());
    options.forEach((name, value) -> arguments.addAll(List.of("--" + name, value)));
    return arguments.toArray(String[]::new);
  }

  private static String explain(@Nullable Throwable thrown) {
    if (thrown == null) {
      return "The main method returned without submitting a job. It must call execute() on"
          + " StreamExecutionEnvironment.getExecutionEnvironment().";
    }
    if (thrown instanceof OutOfMemoryError || thrown instanceof EngineFailure) {
      throw (Error) thrown;
    }
    if ((thrown instanceof LinkageError || thrown instanceof ClassNotFoundException)
        && !TableInternals.PRESENT
        && thrown.toString().matches("(?s).*flink[./]table.*")) {
      return "The job uses the classes of Flink's Table API, but no class in its entry point's package names a TableEnvironment, so it was not given them. If the entry point is a launcher, set pipeline.entry-point to the job's own main class. Otherwise name one there. If the spec has pipeline.flink-jars, they need the planner.";
    }
    if (thrown instanceof LinkageError unlinked) {
      return Linking.advice(unlinked);
    }
    if (rejectsSql(thrown)) {
      return "Flink rejects the job's SQL: " + firstLines(thrown);
    }
    if (thrown.toString().contains("No ExecutorFactory")) {
      return "The job makes a local or remote environment of its own. Get it from StreamExecutionEnvironment.getExecutionEnvironment().";
    }
    return "The main method failed before it submitted a job: %s. Check pipeline.arguments and pipeline.options."
        .formatted(thrown);
  }

  /** The planner goes on to list a table's options, or every token that it expected. */
  private static String firstLines(Throwable thrown) {
    return Stream.of(thrown, ExceptionUtils.getRootCause(thrown))
        .flatMap(each -> String.valueOf(each.getMessage()).lines().limit(1))
        .distinct()
        .collect(Collectors.joining(" "));
  }

  /** The environment that the job is given. */
  private static final class Context extends StreamExecutionEnvironment {
    private static final int MOST_STATUS_CALLS = 100;

    private final Capture capture;
    private int statusCalls;

    Context(Capture capture, Configuration settings, ClassLoader userCode) {
      super(settings, userCode);
      this.capture = capture;
    }

    static void install(StreamExecutionEnvironmentFactory factory) {
      initializeContextEnvironment(factory);
    }

    static void remove() {
      resetContextEnvironment();
    }

    @Override
    public StreamGraph getStreamGraph(boolean clearTransformations) {
      prepare(getTransformations());
      return super.getStreamGraph(clearTransformations);
    }

    /** The Table API submits its own steps this way, and not the environment's. */
    @Override
    public StreamGraph generateStreamGraph(List<Transformation<?>> ends) {
      prepare(ends);
      return super.generateStreamGraph(ends);
    }

    private void prepare(List<Transformation<?>> ends) {
      if (capture.earlierJobs > 0) {
        return;
      }
      if (capture.onlySaves) {
        capture.saved = SavedSteps.of(ends, configuration);
        throw Submission.unwind();
      }
      if (capture.graph != null) {
        throw ends.stream().anyMatch(Context::isSink) ? secondJob() : Submission.unwind();
      }
      capture.prepared = true;
      capture.connectors.bind(ends, Release.usesIngestionTime(this));
      capture.noteOptions(configuration);
      Settings.adapt(configuration, capture.connectors.allAreBounded(), capture.blockers);
      capture.adaptedOptions = configuration.toMap();
    }

    private Error secondJob() {
      if (capture.chosen) {
        return Submission.unwind();
      }
      capture.sawSecondJob = true;
      capture.blockers.add(
          "The main method submits a second job, and a trial runs one. Submit all of it at once, in SQL as one StatementSet, or give each a spec, with its number as pipeline.job.");
      return Submission.unwind();
    }

    @Override
    public JobExecutionResult execute(StreamGraph submitted) {
      executeAsync(submitted);
      return result();
    }

    private JobExecutionResult result() {
      if (capture.graph != null) {
        if (capture.chosen || !capture.looksForLaterJobs || capture.wentOn) {
          throw Submission.unwind();
        }
        capture.wentOn = true;
        Submission.ended();
      }
      return new JobExecutionResult(new JobID(0, 1), 0, Map.of());
    }

    @Override
    public JobClient executeAsync(StreamGraph submitted) {
      if (capture.graph != null) {
        throw secondJob();
      }
      if (capture.earlierJobs-- == 0) {
        capture.graph = submitted;
        Submission.made();
      }
      return (JobClient)
          Proxy.newProxyInstance(
              JobClient.class.getClassLoader(),
              new Class<?>[] {JobClient.class, CoordinationRequestGateway.class},
              (client, method, arguments) ->
                  switch (method.getName()) {
                    case "getJobID" -> new JobID(0, 1);
                    case "getJobStatus" -> status();
                    case "toString" -> "the job's client";
                    case "hashCode" -> 1;
                    case "getJobExecutionResult" -> CompletableFuture.completedFuture(result());
                    default -> throw Submission.unwind();
                  });
    }

    /** A main method may wait for its job to start, or keep asking until it has ended. */
    private CompletableFuture<JobStatus> status() {
      if (++statusCalls > MOST_STATUS_CALLS) {
        throw Submission.unwind();
      }
      return CompletableFuture.completedFuture(JobStatus.RUNNING);
    }

    private static boolean isSink(Transformation<?> step) {
      return step instanceof SinkTransformation<?, ?>
          || step instanceof LegacySinkTransformation<?>;
    }
  }
}
