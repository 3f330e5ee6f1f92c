package dev.tidemark.oracle.graph;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One record of a stream, as the contract has it. Nobody changes its arrays. It lives for one step,
 * and whoever keeps it for longer does so in {@link RecordColumns}.
 *
 * @param values null once a stage has been found wrong about it, or is unchecked. No later stage is
 *     blamed for its values then.
 * @param total the window that it is a total of, or stems from
 * @param suspect the first stage whose operator was seen to give it other values
 * @param sessions those that it stands for: one, or after a join one of each side
 */
@SuppressWarnings("ArrayRecordComponent")
record TrueRecord(
    long lineage,
    long time,
    long @Nullable [] values,
    @Nullable Total total,
    @Nullable Suspect suspect,
    List<FiredSession> sessions) {

  /** One that stands for no session. */
  TrueRecord(
      long lineage,
      long time,
      long @Nullable [] values,
      @Nullable Total total,
      @Nullable Suspect suspect) {
    this(lineage, time, values, total, suspect, List.of());
  }

  /**
   * One firing of a window.
   *
   * @param id the same for each firing of one window
   * @param replaces the ids of the sessions that were merged into it
   * @param firing its place among all of its stage's {@link Firings}
   * @param update how often its window had fired before
   * @param key the values of its key's fields
   * @param withUpdatesAdded its values if each earlier window had counted with all of its totals,
   *     where those differ
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Total(
      long id,
      long[] replaces,
      WindowRule window,
      int firing,
      int update,
      long start,
      long end,
      long[] key,
      long @Nullable [] withUpdatesAdded) {

    /** Whether it takes the place of the one record of some earlier firing. */
    boolean isUpdate() {
      return window.hasOneRow() && (update > 0 || replaces.length > 0);
    }

    /** Gives an action its id, and those of the sessions that were merged into it. */
    void forEachId(LongConsumer action) {
      action.accept(id);
      for (long merged : replaces) {
        action.accept(merged);
      }
    }

    /** Whether a later firing has held its records. */
    boolean isReplaced() {
      return next() != null;
    }

    /** The next firing that holds its records, of its window or of a session that merged that. */
    @Nullable Total next() {
      return window.firings.after(firing);
    }

    /** For one of several records that stem from it, none of which replaces another. */
    Total beside(long branch) {
      long[] others = Arrays.stream(replaces).map(other -> Keys.mix(other, branch)).toArray();
      return new Total(Keys.mix(id, branch), others, window, firing, update, start, end, key, null);
    }
  }

  /** A field of the job's own record that is not the contract's. */
  record Suspect(Rule stage, int field, long jobs, long contracts) {}

  static TrueRecord unknown(long lineage, long time) {
    return new TrueRecord(lineage, time, null, null, null);
  }

  TrueRecord with(long @Nullable [] other) {
    return new TrueRecord(lineage, time, other, total, suspect, sessions);
  }

  /** Whether a firing that it stems from is out of date. */
  boolean isReplaced() {
    return (total != null && total.isReplaced())
        || sessions.stream().anyMatch(session -> session.total().isReplaced());
  }
}
