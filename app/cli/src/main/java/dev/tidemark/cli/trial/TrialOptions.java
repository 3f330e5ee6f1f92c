package dev.tidemark.cli.trial;

import dev.tidemark.cli.local.History;
import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Scratch;
import dev.tidemark.cli.support.SpecOptions;
import dev.tidemark.explain.shrink.CaseFile;
import dev.tidemark.explain.shrink.CaseOrigin;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The three ways to name one trial: a spec and a seed, a seed of a cluster's run, or a case. */
@SuppressWarnings("NullAway.Init")
public final class TrialOptions {
  @Parameters(
      paramLabel = "SPEC|CASE",
      arity = "0..1",
      description = "The pipeline's YAML spec, or a " + CaseFile.SUFFIX + " file from shrink.")
  @Nullable Path file;

  @Option(names = "--seed", paramLabel = "S", description = "The trial's seed. A case has its own.")
  @Nullable Long seed;

  @Mixin SpecOptions changes;

  @Option(
      names = "--spec",
      paramLabel = "SPEC",
      description = "With a CASE: takes the jars and the pipeline section from this spec.")
  @Nullable Path current;

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--run",
      paramLabel = "ID",
      description = "With --cluster: the run whose jars, spec and saved digests are used.")
  @Nullable String run;

  @Spec CommandSpec command;

  public boolean onCluster() {
    return cluster.isGiven();
  }

  /** Asks the cluster about the trial's run. It is empty if the trial is of no cluster's. */
  public <T> Optional<T> ofItsRun(BiFunction<ClusterClient, RunStatus, T> question)
      throws IOException {
    if (run == null) {
      return Optional.empty();
    }
    try (ClusterClient client = cluster.connect()) {
      return Optional.of(question.apply(client, client.status(run)));
    }
  }

  /**
   * The slot is used only to try a case and the trials near it.
   *
   * @throws KeptRelease.Finished if the run is of another harness version
   */
  public Replay load(Scratch scratch, Slot slot) throws IOException {
    if (file != null ? cluster.isGiven() || run != null : !cluster.isGiven() || run == null) {
      throw new BadInputException("Give either SPEC or CASE, or --cluster FILE and --run ID.");
    }
    if (file != null && CaseFile.isCase(file)) {
      return ofCase(file, slot);
    }
    if (seed == null || current != null) {
      throw new BadInputException(seed == null ? "--seed S is needed." : "--spec needs a CASE.");
    }
    if (file != null) {
      Subject subject = Subject.of(changes.load(file));
      return new Replay(subject, seed, new History(subject).find(seed).orElse(null));
    }
    if (!changes.isEmpty()) {
      throw new BadInputException("--set needs SPEC: a run is replayed with the spec it had.");
    }
    try (ClusterClient client = cluster.connect()) {
      return ofRun(client, String.valueOf(run), seed, scratch);
    }
  }

  /**
   * Where the job with this spec came from. In a chain, it may be one upstream of the named one.
   */
  public CaseOrigin origin(dev.tidemark.spec.Spec job) {
    if (file == null) {
      return new CaseOrigin(job.faults().search(), null);
    }
    boolean isCase = CaseFile.isCase(file);
    CaseOrigin saved =
        isCase ? CaseFile.read(file).origin(file) : new CaseOrigin(job.faults().search(), null);
    Path spec = isCase ? current : file;
    Optional<Path> script =
        spec == null ? Optional.ofNullable(saved.script()) : SpecFile.script(spec, changes.sets());
    return new CaseOrigin(
        saved.search(),
        script.filter(own -> CaseOrigin.isScriptOf(job.pipeline(), own)).orElse(null));
  }

  private Replay ofRun(ClusterClient client, String id, long seed, Scratch scratch)
      throws IOException {
    String harness = client.status(id).harness();
    if (!harness.equals(Harness.version())) {
      List<String> arguments = command.root().commandLine().getParseResult().originalArgs();
      throw KeptRelease.execute(client, harness, arguments, scratch);
    }
    return Replay.fromCluster(client, id, seed, scratch.resolve("jars"));
  }

  private Replay ofCase(Path path, Slot slot) {
    if (seed != null) {
      throw new BadInputException("A case has its own seed, so leave --seed out.");
    }
    if (current == null && !changes.isEmpty()) {
      throw new BadInputException("With a CASE, --set changes the spec that --spec names.");
    }
    CaseFile saved = CaseFile.read(path);
    return Replay.ofCase(
        saved, current == null ? saved.load(path) : saved.on(changes.load(current), path), slot);
  }
}
