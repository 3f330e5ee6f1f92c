package dev.tidemark.bench.trial;

import com.sun.management.OperatingSystemMXBean;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.taps.Rows;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.trial.Recording;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;

/**
 * Runs seeds from 1 in this JVM, and prints one line on what they cost. CPU time is the whole
 * process's, with its collector and compilers. A trial that does not pass ends the measurement.
 * With the property {@code weigh}, the last seed then runs again for its live heap. The property
 * {@code skip} leaves out that many seeds after the warm-up, so that JVMs can share a range. With
 * {@code listed}, each seed gets a line of its own, and any outcome is taken.
 */
public final class TimedTrials implements Recording {
  private static final int WEIGHINGS = 20;
  private static final boolean LISTED = Boolean.getBoolean("listed");

  private long rowsCommitted;
  private int executions;
  private long mostLiveBytes;

  TimedTrials() {}

  /** Takes a spec, the numbers of warm-up and measured trials, and values for {@code --set}. */
  public static void main(String[] arguments) throws IOException {
    List<String> sets = List.of(arguments).subList(3, arguments.length);
    LoadedSpec loaded = SpecFile.load(Path.of(arguments[0]), sets);
    int warmUps = Integer.parseInt(arguments[1]);
    int trials = Integer.parseInt(arguments[2]);
    int first = 1 + warmUps + Integer.getInteger("skip", 0);
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      double opened = cpuSeconds();
      new TimedTrials().run(harness, 1, warmUps);
      double warm = cpuSeconds();
      long warmWritten = ownFigure("io", "wchar:");
      long warmNanos = System.nanoTime();
      TimedTrials measured = new TimedTrials();
      measured.run(harness, first, trials);
      double cpu = (cpuSeconds() - warm) / trials;
      long rows = measured.rowsCommitted / trials;
      // In one write, since several runners may share the output.
      System.out.print(
          String.format(
              Locale.ROOT,
              "warm-up %.1f CPU-s; each %.4f CPU-s, %.4f s, %.2f executions, %d rows, %.0f ns per event and row; %d MiB resident, %d MB written by each%n",
              warm - opened,
              cpu,
              (System.nanoTime() - warmNanos) / 1e9 / trials,
              (double) measured.executions / trials,
              rows,
              cpu * 1e9 / (loaded.spec().workload().events() + rows),
              ownFigure("status", "VmHWM:") / 1024,
              (ownFigure("io", "wchar:") - warmWritten) / trials / 1_000_000));
      if (Boolean.getBoolean("weigh")) {
        measured.run(
            harness, first + trials - 1, Duration.ofMillis((long) (cpu * 1_000 / WEIGHINGS)));
        System.out.println((measured.mostLiveBytes >> 20) + " MiB live");
      }
    }
  }

  @Override
  public void committed(Rows rows) {
    rowsCommitted += rows.size();
  }

  void run(Harness harness, int firstSeed, int trials) {
    for (int seed = firstSeed; seed < firstSeed + trials; seed++) {
      run(harness, seed, ChronoUnit.CENTURIES.getDuration());
    }
  }

  private void run(Harness harness, int seed, Duration betweenWeighings) {
    Progress progress = new Progress();
    double before = cpuSeconds();
    try (Onlooker onlooker = new Onlooker(progress, betweenWeighings)) {
      Verdict verdict = harness.run(seed, progress, this);
      if (LISTED) {
        System.out.printf(
            Locale.ROOT,
            "seed %d: %s, %.3f CPU-s%n",
            seed,
            verdict.outcome(),
            cpuSeconds() - before);
      } else if (verdict.outcome() != Outcome.PASS) {
        throw new IllegalStateException("A trial did not pass: " + verdict);
      }
      executions += onlooker.executions();
      mostLiveBytes = onlooker.mostLiveBytes();
    }
  }

  static double cpuSeconds() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        / 1e9;
  }

  /** A number that Linux keeps about this process. Elsewhere it is 0. */
  private static long ownFigure(String file, String label) throws IOException {
    Path path = Path.of("/proc/self", file);
    List<String> lines = Files.exists(path) ? Files.readAllLines(path) : List.of();
    return lines.stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .findFirst()
        .orElse(0);
  }
}
