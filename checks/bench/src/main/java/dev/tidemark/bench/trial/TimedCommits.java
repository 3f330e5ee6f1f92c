package dev.tidemark.bench.trial;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * What a core pays for its share of a commit, beyond the warm cost of those trials. Each commit
 * loads the pipeline's own classes afresh, as a new jar would, and runs the same seeds.
 */
public final class TimedCommits {
  private TimedCommits() {}

  /** Takes a spec, the numbers of commits and of trials in each, and values for {@code --set}. */
  public static void main(String[] arguments) {
    List<String> sets = List.of(arguments).subList(3, arguments.length);
    LoadedSpec loaded = SpecFile.load(Path.of(arguments[0]), sets);
    int commits = Integer.parseInt(arguments[1]);
    int trials = Integer.parseInt(arguments[2]);
    double mark = 0;

    for (int commit = 1; commit <= commits; commit++) {
      long startNanos = System.nanoTime();
      try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
        System.out.printf(
            Locale.ROOT, "opened in %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
        new TimedTrials().run(harness, 1, trials);
        mark = report(commit == 1 ? "first commit" : "commit " + commit, mark);
        if (commit == commits) {
          new TimedTrials().run(harness, 1, trials);
          mark = report("warm", mark);
        }
      }
    }
  }

  private static double report(String name, double sinceCpuSeconds) {
    double now = TimedTrials.cpuSeconds();
    System.out.printf(Locale.ROOT, "%s: %.1f CPU-s%n", name, now - sinceCpuSeconds);
    return now;
  }
}
