package dev.tidemark.faultsuite.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call with its reply, or one act of the suite. An unanswered call may have taken effect. */
public sealed interface Event {
  Span span();

  /**
   * What a submission asks for.
   *
   * @param content equal for equal specs and jar entries, whatever the zip timestamps
   * @param extraSeed one more, beyond the trials
   */
  record Ask(
      String label,
      long content,
      long firstSeed,
      int trials,
      double recheck,
      @Nullable Long extraSeed) {
    @JsonCreator
    public Ask {}

    public Ask(String label, long content, long firstSeed, int trials, double recheck) {
      this(label, content, firstSeed, trials, recheck, null);
    }
  }

  /** A submission. One that was accepted is also recorded as {@link Observed}. */
  record Submitted(Span span, Ask ask, @Nullable Progress accepted, ApiError.@Nullable Code refusal)
      implements Event {}

  /** A request to cancel, answered or not. */
  record Cancelled(Span span, String run) implements Event {}

  /** A run's status. It is {@code settled} if no worker was left that could change it. */
  record Observed(Span span, Progress progress, boolean settled) implements Event {}

  /** One result in a report. Its fate is null if no receipt came. */
  record Sent(
      Execution execution,
      int process,
      Receipt.@Nullable Fate fate,
      boolean provisional,
      boolean thrown) {
    /** Whether the receipt says that the seed has a saved verdict. */
    public boolean acknowledged() {
      return fate == Receipt.Fate.SAVED
          || fate == Receipt.Fate.AGREED
          || fate == Receipt.Fate.BESIDE;
    }
  }

  /** The results for one commit in one report. */
  record Reported(Span span, String worker, String commit, List<Sent> results) implements Event {
    public boolean saves() {
      return results.stream().anyMatch(sent -> sent.fate() == Receipt.Fate.SAVED);
    }
  }

  /** A saved verdict, and the reruns beside it. */
  record Row(Execution saved, List<Execution> beside) {}

  /** All the saved verdicts of a run. */
  record Listed(Span span, String run, List<Row> rows, boolean settled) implements Event {}

  /** The cluster said that it has no such run. */
  record Denied(Span span, String run) implements Event {}

  /** A call that no rule looks into, such as a lease, or a read that got no answer. */
  record Called(Span span, String call, String reply) implements Event {}

  /** Something that the suite checked on the spot, such as a replay. No problem means it held. */
  record Examined(Span span, Promise promise, String what, @Nullable String problem)
      implements Event {}

  /** A fault, at the moment when it was injected. */
  record Fault(Span span, String kind, String target) implements Event {}

  /** Marks a history that has reads only, and nothing that workers or submitters sent. */
  record OnlyReads(Span span) implements Event {}

  /** The date at one moment, to place faults that were injected from elsewhere. */
  record Dated(Span span, long epochMillis) implements Event {}

  /** A stretch of time in which the suite knows what state the cluster is in. */
  record Phase(Span span, Condition condition, String scenario) implements Event {}

  /** What is known of the cluster during a {@link Phase}. */
  enum Condition {
    LEADER_LOST(3_000),
    FOLLOWERS_LOST(3_000),
    LEADER_SICK(5_000),
    NO_MAJORITY(Long.MAX_VALUE),
    MAJORITY_BACK(10_000);

    private final long limitMillis;

    Condition(long limitMillis) {
      this.limitMillis = limitMillis;
    }

    /** The longest that it may keep workers from saving. */
    public long limitMillis() {
      return limitMillis;
    }
  }
}
