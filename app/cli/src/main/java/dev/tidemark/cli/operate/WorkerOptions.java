package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.RunnerOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a worker uses its machine. {@code cluster up} takes the same options, and passes them on. */
@SuppressWarnings("NullAway.Init")
final class WorkerOptions {

  @Option(
      names = "--runners",
      paramLabel = "N",
      description = "Trials at once on a worker. Default: as cores and memory allow.")
  @Nullable Integer count;

  @Option(
      names = "--no-warm-up",
      description = "Fetches no jars and warms no runner up while the worker is idle.")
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

  /** The options that were given, for another process. */
  List<String> arguments() {
    List<String> words = new ArrayList<>(runners.arguments());
    if (count != null) {
      words.add("--runners=" + runnersEach(1));
    }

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
