package dev.tidemark.cli.run;

import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.FindingKind;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the file that {@code --known} names.
 *
 * @param output null for findings that are about no output
 * @param stage null for any
 * @param expires the last day on which it counts, in UTC
 */
record KnownProblem(
    String pipeline,
    List<String> findings,
    @Nullable String output,
    @Nullable String stage,
    String owner,
    String note,
    String expires) {
  private static final List<String> KINDS =
      Arrays.stream(FindingKind.values()).map(FindingKind::toString).toList();

  /**
   * What stays the same about a finding, from seed to seed and from commit to commit.
   *
   * @param pipeline in a chain, that of the job at fault
   */
  record Sign(String pipeline, String finding, @Nullable String output, @Nullable String stage) {
    @Override
    public String toString() {
      return pipeline
          + " has "
          + finding
          + (output == null ? "" : " in output " + output)
          + (stage == null ? "" : " at stage " + stage);
    }
  }

  KnownProblem {
    require("pipeline", pipeline);
    require("findings", findings == null ? null : String.join("", findings));
    require("owner", owner);
    require("note", note);
    require("expires", expires);
    for (String finding : findings) {
      if (!KINDS.contains(finding)) {
        throw new BadInputException(
            "'" + finding + "' is no kind of finding; the kinds are " + KINDS);
      }
    }
    try {
      expires = LocalDate.parse(expires).toString();
    } catch (DateTimeParseException e) {
      throw new BadInputException(
          "'expires' must be a day, such as 2030-01-31, but is '" + expires + "'", e);
    }
  }

  private static void require(String key, @Nullable String value) {
    if (value == null || value.isBlank()) {
      throw new BadInputException("'" + key + "' is missing");
    }
  }

  boolean covers(Sign sign) {
    return pipeline.equals(sign.pipeline)
        && findings.contains(sign.finding)
        && Objects.equals(output, sign.output)
        && (stage == null || stage.equals(sign.stage));
  }

  boolean hasExpired(LocalDate today) {
    return today.isAfter(LocalDate.parse(expires));
  }
}
