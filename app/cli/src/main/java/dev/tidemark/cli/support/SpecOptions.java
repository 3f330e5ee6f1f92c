package dev.tidemark.cli.support;

import dev.tidemark.protocol.message.Commit;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The changes to a spec that are given on the command line. */
public final class SpecOptions {
  /** What a starter spec holds where only its user knows the answer. */
  public static final String FILL_IN = "FILL_IN";

  @Option(
      names = "--set",
      paramLabel = "PATH=VALUE",
      description = "Overrides one setting of the spec, such as workload.events=20000. Repeatable.")
  List<String> sets = new ArrayList<>();

  @Option(
      names = "--size",
      paramLabel = "NAME",
      description = "Applies the settings of the spec's run.sizes.NAME, before any --set.")
  @Nullable String size;

  /** A label is bound to one spec, so a commit has a label for each size. */
  public @Nullable String sized(@Nullable String label) {
    return label == null || size == null ? label : label + Commit.BEFORE_SIZE + size;
  }

  /** For a spec that has been loaded. */
  public boolean hasSize(Path spec, String name) {
    try {
      SpecFile.size(spec, sets, name);
      return true;
    } catch (BadInputException none) {
      return false;
    }
  }

  public LoadedSpec load(Path spec) {
    try {
      List<String> all =
          new ArrayList<>(size == null ? List.of() : SpecFile.size(spec, sets, size));
      all.addAll(sets);
      return Builds.notingIfItFollowsItself(SpecFile.load(spec, all));
    } catch (BadInputException refusal) {
      boolean unfinished = String.valueOf(refusal.getMessage()).contains(FILL_IN);
      String blanks = unfinished ? blanks(spec) : "";
      throw blanks.isEmpty()
          ? refusal
          : new BadInputException(
              "The spec is still a draft. Replace each " + FILL_IN + ":" + blanks, refusal);
    }
  }

  /** The loaded spec as it would be if its size left the numbers of events and keys alone. */
  public LoadedSpec atItsOwnSize(Path spec, LoadedSpec sized) {
    List<String> all = new ArrayList<>(size == null ? List.of() : SpecFile.size(spec, sets, size));
    if (!all.removeIf(
        set -> set.startsWith("workload.events=") || set.startsWith("workload.keys="))) {
      return sized;
    }
    all.addAll(sets);
    try {
      return SpecFile.load(spec, all);
    } catch (BadInputException validOnlyAtASize) {
      return sized;
    }
  }

  private static String blanks(Path spec) {
    List<String> lines = SpecFile.text(spec).lines().toList();
    return IntStream.range(0, lines.size())
        .filter(i -> lines.get(i).split("#", -1)[0].contains(FILL_IN))
        .mapToObj(i -> "\n  " + spec + ":" + (i + 1) + ": " + lines.get(i).strip())
        .collect(Collectors.joining());
  }

  /** These changes, and then some more. */
  public SpecOptions and(List<String> more) {
    SpecOptions both = new SpecOptions();
    both.size = size;
    both.sets.addAll(sets);
    both.sets.addAll(more);
    return both;
  }

  public List<String> sets() {
    return List.copyOf(sets);
  }

  public boolean isEmpty() {
    return sets.isEmpty() && size == null;
  }

  /** The arguments with which another command would load the same spec. */
  public List<String> arguments(Path spec) {
    List<String> words = new ArrayList<>(List.of(spec.toString()));
    if (size != null) {
      words.addAll(List.of("--size", size));
    }
    sets.forEach(set -> words.addAll(List.of("--set", set)));
    return words;
  }
}
