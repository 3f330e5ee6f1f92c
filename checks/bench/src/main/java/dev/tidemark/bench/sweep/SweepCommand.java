package dev.tidemark.bench.sweep;

import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Limits;
import dev.tidemark.worker.supervision.RunnerMemory;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code checks/bench/right-jobs}. Trials run in a worker's own runners. */
@Command(
    name = "checks/bench/right-jobs",
    description =
        "Runs the right jobs on new seeds, and prints each trial that does not pass. Exits with 1 if there is one, or if a job got no trial.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
final class SweepCommand implements Callable<Integer> {
  private static final long MOST_EVENTS = 20_000;
  private static final long MOST_KEYS = 500;

  @Parameters(paramLabel = "REGEX", description = "Only the jobs whose name matches one.")
  List<Pattern> wanted = new ArrayList<>();

  @Option(names = "--minutes", paramLabel = "N", description = "For so long. Default: 30.")
  int minutes = 30;

  @Option(names = "--trials", paramLabel = "N", description = "Ends a job after so many trials.")
  long trials = Long.MAX_VALUE;

  @Option(names = "--seed", paramLabel = "FIRST", description = "Default: a random one.")
  long firstSeed = ThreadLocalRandom.current().nextLong(1_000_000) * 1_000_000;

  @Option(
      names = "--set",
      paramLabel = "PATH=VALUE",
      description = "For every job. Without it, a job has at most 20,000 events and 500 keys.")
  List<String> overrides = new ArrayList<>();

  @Option(names = "--runners", paramLabel = "N", description = "Default: one for each core.")
  int runners = Runtime.getRuntime().availableProcessors();

  @Option(names = "--heap", paramLabel = "MIB", description = "Of each runner. Default: 1024.")
  int heapMebibytes = 1024;

  private final Path home = Path.of(System.getProperty("tidemark.home"));
  private final Map<RightJob, List<String>> settings = new HashMap<>();
  private final Map<RightJob, Subject> subjects = new HashMap<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SweepCommand())
            .setExecutionExceptionHandler(
                (problem, line, parsed) -> {
                  if (!(problem instanceof BadInputException)) {
                    throw problem;
                  }
                  System.err.println(problem.getMessage());
                  return CommandLine.ExitCode.USAGE;
                })
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (minutes < 1 || trials < 1 || runners < 1) {
      throw new BadInputException("--minutes, --trials and --runners must be at least 1.");
    }
    List<RightJob> jobs = choose();
    jobs.forEach(this::load);
    System.out.printf("%d jobs from seed %d, on %s%n", jobs.size(), firstSeed, home);
    Sweep sweep =
        new Sweep(
            jobs, firstSeed, trials, runners, Duration.ofMinutes(minutes), InstantSource.system());
    try {
      run(sweep);
    } finally {
      print(sweep.tallies());
    }
    return sweep.tallies().values().stream().allMatch(Tally::allPassed) ? 0 : 1;
  }

  private List<RightJob> choose() {
    List<RightJob> all = RightJob.all(home, Path.of(System.getProperty("team.jobs")));
    List<RightJob> jobs = all.stream().filter(this::isWanted).toList();
    if (jobs.isEmpty()) {
      throw new BadInputException(
          "No job's name matches %s. The names are %s."
              .formatted(wanted, all.stream().map(RightJob::name).toList()));
    }
    return jobs;
  }

  private boolean isWanted(RightJob job) {
    return wanted.isEmpty() || wanted.stream().anyMatch(each -> each.matcher(job.name()).find());
  }

  private void load(RightJob job) {
    WorkloadSpec own = SpecFile.load(job.spec(), List.of()).spec().workload();
    List<String> sets = new ArrayList<>();
    if (own.events() > MOST_EVENTS) {
      sets.add("workload.events=" + MOST_EVENTS);
    }
    if (own.keys() > MOST_KEYS) {
      sets.add("workload.keys=" + MOST_KEYS);
    }
    sets.addAll(overrides);
    settings.put(job, sets);
    subjects.put(job, Subject.of(SpecFile.load(job.spec(), sets)));
  }

  private void run(Sweep sweep) throws IOException, InterruptedException, ExecutionException {
    Path scratch = Files.createTempDirectory("right-jobs");
    Launcher launcher =
        new Launcher(
            scratch.resolve("runners"),
            scratch.resolve("cache"),
            RunnerMemory.fixed(heapMebibytes),
            Limits.DEFAULT.stallSeconds());
    Callable<Sweep> work =
        () -> {
          try (Slot slot = new Slot(launcher)) {
            sweep.work(
                (job, seed) -> slot.run(Objects.requireNonNull(subjects.get(job)), seed),
                this::print);
          }
          return sweep;
        };
    ExecutorService threads = Executors.newFixedThreadPool(runners);
    try {
      for (Future<Sweep> done : threads.invokeAll(Collections.nCopies(runners, work))) {
        done.get();
      }
    } finally {
      threads.shutdownNow();
      Folders.delete(scratch);
    }
  }

  private synchronized void print(RightJob job, Verdict verdict) {
    System.out.printf("%s, seed %d: %s%n", job.name(), verdict.seed(), verdict.outcome());
    for (Finding finding : verdict.findings()) {
      System.out.printf("  %s: %s%n", finding.kind(), finding.message());
    }
    if (verdict.reason() != null) {
      System.out.println("  " + verdict.reason());
    }
    System.out.printf(
        "  %s replay %s --seed %d",
        quoted(home.resolve("bin/tidemark")), quoted(job.spec()), verdict.seed());
    Objects.requireNonNull(settings.get(job))
        .forEach(setting -> System.out.print(" --set " + quoted(setting)));
    System.out.println();
  }

  private static void print(Map<RightJob, Tally> tallies) {
    System.out.println("| Job | Passed | Failed | Inconclusive |\n|---|---|---|---|");
    tallies.forEach(
        (job, tally) ->
            System.out.printf(
                "| %s | %d | %d | %d |%n",
                job.name(),
                tally.count(Outcome.PASS),
                tally.count(Outcome.FAIL),
                tally.count(Outcome.INCONCLUSIVE)));
  }

  /** As one word of a shell's command. */
  private static String quoted(Object word) {
    String text = word.toString();
    return text.matches("[\\w./=:-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
