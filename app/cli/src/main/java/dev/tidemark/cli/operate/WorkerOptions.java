package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.Installation;
import dev.tidemark.cli.support.RunnerOptions;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.worker.WarmUp;
import dev.tidemark.worker.WarmUps;
import dev.tidemark.worker.runner.Subject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a worker uses its machine. {@code cluster up} takes the same options, and passes them on. */
@SuppressWarnings("NullAway.Init")
final class WorkerOptions {
  /** The first of these starts quickly, so that an early commit waits little for it. */
  private static final List<String> EXAMPLES = List.of("reference", "flink-risk");

  @Option(
      names = "--runners",
      paramLabel = "N",
      description = "Trials at once on a worker. Default: as cores and memory allow.")
  @Nullable Integer count;

  @Option(
      names = "--warm-up",
      paramLabel = "SPEC",
      description =
          "An idle new runner runs small trials of this pipeline, so that its engine is compiled"
              + " before the first commit. Repeatable. Default: the commits that passed last"
              + " on the cluster, or else a Flink example and the reference one.")
  List<Path> warmUpSpecs = new ArrayList<>();

  @Option(names = "--no-warm-up", description = "Leaves the worker and its new runners cold.")
  boolean noWarmUp;

  @Option(
      names = "--scratch",
      paramLabel = "MIB",
      description =
          "The most that a runner's files may take. Default: its part of half the free disk.")
  @Nullable Integer scratchMebibytes;

  @Option(
      names = "--no-isolation",
      description = "Lets runners see this machine's files and network, as a debugger needs.")
  boolean noIsolation;

  @Mixin RunnerOptions runners;

  /** The runners of one of several workers that share this machine. */
  int runnersEach(int workers) {
    return count == null
        ? Math.max(1, runners.fittingRunners() / Math.max(1, workers))
        : Bounds.require("--runners", count, 1, 4096);
  }

  WarmUps warmUps() {
    if (noWarmUp) {
      return WarmUps.only(List.of());
    }
    return warmUpSpecs.isEmpty()
        ? WarmUps.ofClusterOr(load(EXAMPLES.stream().map(Installation::example).toList()))
        : WarmUps.only(load(warmUpSpecs));
  }

  private static List<WarmUp> load(List<Path> specs) {
    return specs.stream()
        .map(spec -> WarmUp.on(Subject.of(SpecFile.load(spec, List.of()))))
        .toList();
  }

  /** The options that were given, for another process. */
  List<String> arguments() {
    List<String> words = new ArrayList<>(runners.arguments());
    if (count != null) {
      words.add("--runners=" + runnersEach(1));
    }
    warmUpSpecs.forEach(spec -> words.add("--warm-up=" + spec.toAbsolutePath()));
    if (scratchMebibytes != null) {
      words.add("--scratch=" + Bounds.require("--scratch", scratchMebibytes, 1, Integer.MAX_VALUE));
    }
    if (noIsolation) {
      words.add("--no-isolation");
    }
    if (noWarmUp) {
      words.add("--no-warm-up");
    }
    return words;
  }
}
