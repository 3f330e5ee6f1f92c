package dev.tidemark.cli.starter;

import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A job may have a float that an output does not compare, which only the spec's reader knows. */
final class Tolerances {
  private static final Pattern LINE = Pattern.compile("(?m)^ {6}tolerance: \\d.*\\n");

  private Tolerances() {}

  /** The draft without each {@code tolerance} that the reader refuses for want of a float. */
  static String withoutNeedless(String draft, Path folder) {
    return LINE.matcher(draft)
        .replaceAll(
            line -> {
              String alone =
                  LINE.matcher(draft.substring(0, line.start())).replaceAll("")
                      + line.group()
                      + LINE.matcher(draft.substring(line.end())).replaceAll("");
              return isRefused(alone, folder) ? "" : Matcher.quoteReplacement(line.group());
            });
  }

  private static boolean isRefused(String draft, Path folder) {
    try {
      SpecFile.parse(draft, folder, List.of());
      return false;
    } catch (BadInputException refusal) {
      return String.valueOf(refusal.getMessage()).contains("no field is floating-point");
    }
  }
}
