package dev.tidemark.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code checks/corpus/run}. */
@Command(
    name = "checks/corpus/run",
    description =
        "Compares a build's verdicts with the frozen ones. Exits with 1 if a seed's outcome, ending, kinds of finding or five answers differ.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
final class CorpusCommand implements Callable<Integer> {
  @Parameters(paramLabel = "REGEX", description = "Only jobs whose contract/group/name has one.")
  List<Pattern> wanted = new ArrayList<>();

  @Option(names = "--skip", paramLabel = "REGEX", description = "Leaves these jobs out.")
  List<Pattern> skipped = new ArrayList<>();

  @Option(names = "--home", description = "The build to run. Default: dist/target/tidemark.")
  @Nullable Path home;

  @Option(names = "--against", paramLabel = "HOME", description = "Compares with this build.")
  @Nullable Path against;

  @Option(names = "--seeds", paramLabel = "N", description = "With --against: seeds 0 to N-1.")
  int seeds;

  @Option(
      names = "--by-job",
      description =
          "For a change to the inputs. Exits with 1 only if a job turned: its worst outcome is another, it fails under half as often, or no kind of finding stays.")
  boolean byJob;

  @Option(
      names = "--alone",
      paramLabel = "N",
      description =
          "Runs N of the seeds in a shuffled order on shared JVMs, and each alone in a new one. Exits with 1 if any byte of a verdict differs.")
  int alone;

  @Option(names = "--freeze", description = "Saves these jobs' verdicts as the frozen ones.")
  boolean freeze;

  @Option(names = "--runners", paramLabel = "N", description = "JVMs at once. Default: up to 4.")
  int runners = Math.min(4, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--frozen",
      paramLabel = "FILE",
      description = "Default: checks/corpus/frozen.txt.")
  Path frozenFile;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "For the whole verdicts. Default: checks/corpus/target/runs.")
  Path out;

  private final Path root;
  private final PrintWriter printer;

  CorpusCommand(Path root, PrintWriter printer) {
    this.root = root;
    this.printer = printer;
    this.frozenFile = root.resolve("checks/corpus/frozen.txt");
    this.out = root.resolve("checks/corpus/target/runs");
  }

  public static void main(String[] arguments) {
    PrintWriter printer = new PrintWriter(System.out, true, UTF_8);
    System.exit(execute(Path.of(System.getProperty("corpus.root", "")), printer, arguments));
  }

  static int execute(Path root, PrintWriter printer, String... arguments) {
    return new CommandLine(new CorpusCommand(root.toAbsolutePath().normalize(), printer))
        .setOut(printer)
        .setExecutionExceptionHandler(
            (problem, line, parsed) -> {
              printer.println(problem instanceof IOException ? problem.getMessage() : problem);
              return CommandLine.ExitCode.USAGE;
            })
        .execute(arguments);
  }

  @Override
  public Integer call() throws Exception {
    if (against == null ? seeds > 0 : freeze) {
      throw new IOException("--seeds needs --against, and --freeze cannot have it.");
    }
    List<Job> all = Catalogue.read(root.resolve("checks/corpus/jobs"));
    List<Job> jobs = choose(all);
    SortedMap<String, List<Entry>> frozen = Frozen.read(frozenFile);
    if (against == null && !freeze && alone == 0) {
      requireFrozen(jobs, frozen);
    }
    JobJars jars = new JobJars(root, out.toAbsolutePath());
    Build build =
        build(
            Objects.requireNonNullElse(home, root.resolve("dist/target/tidemark")), jars, "after");
    Build other = against == null ? null : build(against, jars, "before");
    jars.prepare(jobs, build.home());
    if (alone > 0) {
      Build fresh = build(build.home(), jars, "before");
      return new Isolation(build, fresh, runners).holds(jobs, alone, printer) ? 0 : 1;
    }
    SortedMap<String, List<Entry>> after = build.run(jobs, runners, jobs.size());
    if (freeze) {
      frozen.putAll(after);
      frozen.keySet().retainAll(all.stream().map(Job::name).toList());
      Frozen.write(frozenFile, frozen);
      printer.printf("Froze %d jobs in %s%n", jobs.size(), frozenFile);
      return 0;
    }
    Map<String, List<Entry>> before =
        other == null ? frozen : other.run(jobs, runners, jobs.size());
    List<Change> changes = new ArrayList<>();
    after.forEach(
        (name, now) ->
            changes.add(new Change(name, Objects.requireNonNull(before.get(name)), now)));
    printer.println("Each job's spec, settings and whole verdicts are under " + out);
    return new Report(changes, printer).print(byJob) ? 0 : 1;
  }

  private List<Job> choose(List<Job> all) throws IOException {
    List<Job> jobs =
        all.stream()
            .filter(job -> (wanted.isEmpty() || matches(wanted, job)) && !matches(skipped, job))
            .map(
                job -> seeds > 0 ? job.withSeeds(LongStream.range(0, seeds).boxed().toList()) : job)
            .toList();
    if (jobs.isEmpty()) {
      throw new IOException("No job's name has " + wanted + ". The names are in " + frozenFile);
    }
    return jobs;
  }

  private static boolean matches(List<Pattern> patterns, Job job) {
    return patterns.stream().anyMatch(pattern -> pattern.matcher(job.name()).find());
  }

  static void requireFrozen(List<Job> jobs, Map<String, List<Entry>> frozen) throws IOException {
    for (Job job : jobs) {
      List<Entry> entries = frozen.getOrDefault(job.name(), List.of());
      if (!entries.stream().map(Entry::seed).toList().equals(job.seeds())) {
        throw new IOException("The seeds of " + job.name() + " are not frozen. Add --freeze.");
      }
    }
  }

  private Build build(Path folder, JobJars jars, String side) throws IOException {
    if (!Files.exists(folder.resolve("bin/tidemark"))) {
      throw new IOException(folder + " is no packaged Tidemark: it lacks bin/tidemark.");
    }
    return new Build(folder.toRealPath(), jars, jars.out().resolve(side));
  }
}
