package dev.tidemark.verdict;

import com.fasterxml.jackson.annotation.JsonValue;

/** Each way in which a pipeline can break its contract. */
public enum FindingKind {
  DUPLICATE("something was committed or counted twice"),
  LOST("something that was due was never committed"),
  PHANTOM("a committed row belongs to no history that survived"),
  WINDOW_REOPENED("a purged window came back"),
  BAD_WATERMARK("a watermark or a claim of idleness broke the rule"),
  LATE_MISROUTED("a late event took the wrong route"),
  UNREADABLE_DROPPED("an unreadable record did not go where the contract says"),
  EARLY_RESULT("a result was committed before it was due"),
  WRONG_TOTAL("a row's value is not what its inputs give"),
  WRONG_JOIN("a row was joined with the wrong partner"),
  LINEAGE_MISMATCH("a row was not made from exactly its inputs"),
  STALLED_RESULT("a result was held back long after it was due"),
  MALFORMED_OUTPUT("a committed row cannot be read as the contract describes it"),
  CRASH_LOOP("the pipeline throws on every restart"),
  NOT_RESTARTED("a task failed, and the job's restart strategy gave up"),
  DEADLOCK("a task waits for what can never come"),
  OUT_OF_ORDER("a key's rows were committed out of order");

  private final String meaning;

  FindingKind(String meaning) {
    this.meaning = meaning;
  }

  public String meaning() {
    return meaning;
  }

  @JsonValue
  @Override
  public String toString() {
    return Names.of(this);
  }
}
