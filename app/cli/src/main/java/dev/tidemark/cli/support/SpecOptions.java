package dev.tidemark.cli.support;

import dev.tidemark.protocol.message.Label;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  /** Null if the revision is. */
  public @Nullable Label labelOf(@Nullable String revision) {
    return revision == null ? null : new Label(revision, size);
  }

  public LoadedSpec load(Path spec) {
    try {
      LoadedSpec loaded = SpecFile.load(spec, allSets(spec));
      // Only a database reads a table's statement, and it would call a blank a syntax error.
      Map<String, String> tables = loaded.spec().pipeline().tables();
      if (tables != null && tables.containsValue(FILL_IN)) {
        throw new BadInputException("pipeline.tables has " + FILL_IN + " in place of a table.");
      }
      return Builds.notingIfItFollowsItself(loaded);
    } catch (BadInputException refusal) {
      boolean unfinished = String.valueOf(refusal.getMessage()).contains(FILL_IN);
      String blanks = unfinished ? blanks(spec) : "";
      throw blanks.isEmpty()
          ? refusal
          : new BadInputException(
              "The spec is still a draft. Replace each " + FILL_IN + ":" + blanks, refusal);
    }
  }

  /**
   * The build of a spec that was loaded with these changes, and perhaps given a previous release.
   */
  public Submission.Build buildOf(Path spec, LoadedSpec submitted) {
    return Builds.of(submitted, SpecFile.atOneSize(spec, allSets(spec)));
  }

  private List<String> allSets(Path spec) {
    List<String> all = new ArrayList<>(size == null ? List.of() : SpecFile.size(spec, sets, size));
    all.addAll(sets);
    return all;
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
