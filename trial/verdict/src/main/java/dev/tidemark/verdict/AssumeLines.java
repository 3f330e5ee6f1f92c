package dev.tidemark.verdict;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A run shows the reason of one trial, whose line for {@code assume} has only what that trial met.
 * Another may have touched a static field on a rarer path, so the line is completed from all.
 */
public final class AssumeLines {
  private static final Pattern LINE =
      Pattern.compile("(?m)^ {4}(harmless-(?:statics|pools)): \\[(.*)]$");

  private AssumeLines() {}

  /** The reason, with every name that the coverage of the run's trials has for such a line. */
  public static String completed(String reason, Collection<String> cells) {
    return LINE.matcher(reason)
        .replaceAll(
            line -> {
              String prefix = "hazard " + line.group(1) + " ";
              Set<String> names = new LinkedHashSet<>(List.of(line.group(2).split(", ", -1)));
              ScopeCells.read(cells).gaps().stream()
                  .map(Scope.Gap::what)
                  .filter(gap -> gap.startsWith(prefix))
                  .forEach(gap -> names.add(gap.substring(prefix.length())));
              return Matcher.quoteReplacement("    " + line.group(1) + ": " + names);
            });
  }
}
