package dev.tidemark.verdict;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;

/** What exactly was seen, where one {@link FindingKind} covers cases with different causes. */
public enum Symptom {
  /** A task's watermark is ahead of the records that it has read. */
  WATERMARK_AHEAD_OF_RECORDS,
  /** A task's watermark is ahead of its slowest active input. */
  WATERMARK_AHEAD_OF_INPUTS,
  /** A release restores the previous one's watermark, but has other topics or earlier times. */
  TIMELINE_KEPT,
  /** A task said that it was idle, and was not. */
  FALSELY_IDLE,
  /** A row went with a checkpoint, but its window closed only behind that checkpoint's barrier. */
  FIRED_BEHIND_BARRIER,
  /** A row is of a window in which its key has no event. */
  NO_SUCH_WINDOW,
  /** An event that reached the window is in no row's lineage. */
  IN_NO_LINEAGE,
  /** An event of the log never reached the stage that must take it. */
  NEVER_ARRIVED,
  /** A side output lacks the row of an event. */
  SIDE_ROW_MISSING,
  /** An event is in the late output, and was not too late. */
  WRONGLY_TOO_LATE,
  /** A second window has added an update to the total that it replaces. */
  UPDATE_COUNTED_TWICE,
  /** An event was read on time, and was too late at its stage. */
  OVERTAKEN_BY_WATERMARK,
  /** A source has read up to its stopping offsets, and its connector does not end it. */
  SOURCE_NEVER_ENDS;

  @JsonCreator
  static @Nullable Symptom named(String name) {
    return Names.find(Symptom.class, name);
  }

  @JsonValue
  @Override
  public String toString() {
    return Names.of(this);
  }
}
