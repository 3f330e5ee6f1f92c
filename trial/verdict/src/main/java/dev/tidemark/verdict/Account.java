package dev.tidemark.verdict;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What running a failed seed again, and shrinking it, adds to its verdict's first finding.
 *
 * @param cause the name of the likely one
 * @param conclusion that cause in words, with its evidence and its cure
 * @param job null unless it is a Flink job
 * @param lines by class, those of the team's code that the smallest case ran
 * @param caseFile that case as the text of a file, which names no jars
 */
public record Account(
    @JsonFormat(shape = JsonFormat.Shape.STRING) long seed,
    String cause,
    Section conclusion,
    List<Section> story,
    Excerpt timeline,
    @Nullable JobMap job,
    @Nullable Map<String, List<Integer>> lines,
    @Nullable String caseFile) {
  /** The title of the story's first part, which is a table. */
  public static final String SMALLEST_CASE = "The smallest case";

  public Account(
      long seed,
      String cause,
      Section conclusion,
      List<Section> story,
      Excerpt timeline,
      @Nullable JobMap job) {
    this(seed, cause, conclusion, story, timeline, job, null, null);
  }

  /** The same without what a person does not read, for when the whole is too large to keep. */
  public Account inWordsAlone() {
    return new Account(seed, cause, conclusion, story, timeline, job);
  }

  /** A case holds the spec, which only its team may read. Others see only that there is one. */
  public Account forAnyReader() {
    return new Account(
        seed, cause, conclusion, story, timeline, job, lines, caseFile == null ? null : "");
  }

  public Account withConclusion(Section other) {
    return new Account(seed, cause, other, story, timeline, job, lines, caseFile);
  }

  /** Ends the title of a part of the story that is not of the whole trial. */
  public static final String OF_THE_CASE = ", in the smallest case";
}
