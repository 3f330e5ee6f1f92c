package dev.tidemark.cli.support;

import dev.tidemark.verdict.BadInputException;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Lifespan;
import dev.tidemark.worker.supervision.Limits;
import dev.tidemark.worker.supervision.Machine;
import dev.tidemark.worker.supervision.RunnerMemory;
import dev.tidemark.worker.supervision.Slot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The limits of the runner JVMs that a command starts on this machine. */
public final class RunnerOptions {
  private static final int MIN_HEAP_MEBIBYTES = 32;
  private static final String VARIABLE = "TIDEMARK_RUNNER_OPTS";

  @Option(
      names = "--heap",
      paramLabel = "MIB",
      description =
          "The heap of each runner JVM, in MiB, which no trial exceeds. Default: a core's share of"
              + " the memory, and more for a trial that needs it.")
  @Nullable Integer heapMebibytes;

  @Option(
      names = "--stall-seconds",
      paramLabel = "N",
      description =
          "Stops a trial after this much CPU time without progress. Default: ${DEFAULT-VALUE}.")
  int stallSeconds = Limits.DEFAULT.stallSeconds();

  @Option(
      names = "--runner-option",
      paramLabel = "OPTION",
      description = "A JVM option for runners, as in --runner-option=-Xss4m. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  /** For no more runners than the machine has cores. */
  public Launcher launcher(Path scratch) {
    return launcher(scratch, 1, 1);
  }

  /** For a few specs of one job, whose verdicts are not saved. So they share one runner. */
  public Slot slotForTinyTrials(Path scratch) {
    return Slot.forVariants(launcher(scratch).withLifespan(Lifespan.BRIEF));
  }

  /** For so many runners in each of the workers that share the machine. */
  public Launcher launcher(Path scratch, int workers, int runnersEach) {
    Installation.requireAsBuilt();
    Limits limits = limits();
    RunnerMemory memory =
        heapMebibytes == null
            ? RunnerMemory.shared(workers, runnersEach)
            : RunnerMemory.fixed(limits.heapMebibytes());
    return new Launcher(scratch, Installation.cache(), memory, stallSeconds)
        .withOptions(Stream.concat(optionsOfVariable(), jvmOptions.stream()).toList());
  }

  private static Stream<String> optionsOfVariable() {
    String text = System.getenv().getOrDefault(VARIABLE, "");
    return Stream.of(text.split("\\s+", -1)).filter(option -> !option.isEmpty());
  }

  /** As many runners as the machine's cores and memory allow. */
  public int fittingRunners() {
    return Machine.current().runners(limits());
  }

  /** Checks all these options, and returns the least that a runner gets. */
  public Limits limits() {
    int heap = Objects.requireNonNullElse(heapMebibytes, Limits.DEFAULT.heapMebibytes());
    Bounds.require("--heap", heap, MIN_HEAP_MEBIBYTES, 1 << 20);
    Bounds.require("--stall-seconds", stallSeconds, 1, 86_400);
    jvmOptions.forEach(option -> requireJvmOption("--runner-option", option));
    optionsOfVariable().forEach(option -> requireJvmOption(VARIABLE, option));
    return new Limits(heap, stallSeconds);
  }

  private static void requireJvmOption(String source, String option) {
    if (!option.startsWith("-")) {
      throw new BadInputException(source + " takes a JVM option, not '" + option + "'.");
    }
  }

  /** The arguments that give another command the same limits. */
  public List<String> arguments() {
    List<String> words = new ArrayList<>();
    if (heapMebibytes != null) {
      words.add("--heap=" + heapMebibytes);
    }
    if (stallSeconds != Limits.DEFAULT.stallSeconds()) {
      words.add("--stall-seconds=" + stallSeconds);
    }
    jvmOptions.forEach(option -> words.add("--runner-option=" + option));
    return words;
  }
}
