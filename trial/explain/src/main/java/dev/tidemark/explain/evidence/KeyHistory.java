package dev.tidemark.explain.evidence;

import dev.tidemark.oracle.model.Route;
import dev.tidemark.taps.Stretch;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.JobMap;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one trial shows about one key and window.
 *
 * @param eventCount of the whole trial
 * @param events in the order of their arrival; for a small trial, those of other keys too
 * @param expected the complete result, if the focus is one window that took in events
 * @param rows those of the focus, in the order of their commits
 * @param operators from upstream to downstream; empty unless the trial is small
 * @param wiring likewise, for a Flink job
 * @param log the job's lines near the time of the focus
 */
public record KeyHistory(
    Verdict verdict,
    Focus focus,
    long eventCount,
    List<Input> events,
    @Nullable String expected,
    List<Row> rows,
    List<Happening> timeline,
    List<OperatorLog> operators,
    List<JobMap.Node> wiring,
    List<String> log) {
  /** One of a job that logs nothing. */
  public KeyHistory(
      Verdict verdict,
      Focus focus,
      long eventCount,
      List<Input> events,
      @Nullable String expected,
      List<Row> rows,
      List<Happening> timeline,
      List<OperatorLog> operators,
      List<JobMap.Node> wiring) {
    this(
        verdict, focus, eventCount, events, expected, rows, timeline, operators, wiring, List.of());
  }

  /**
   * One event, with the one right route that the oracle gave it.
   *
   * @param name its place in this trial's log, as findings spell it
   * @param ofKey whether it has the key of the focus, in whichever window
   * @param route null if it never reached its stage
   * @param watermark the oracle's own as the event arrived; {@code Long.MIN_VALUE} for none
   * @param counts whether it belongs in the total of the focus's window
   */
  public record Input(
      String name,
      boolean ofKey,
      boolean inFocus,
      boolean feedsWindow,
      long time,
      long appendedAtMillis,
      String version,
      String values,
      @Nullable Route route,
      @Nullable String task,
      long watermark,
      boolean counts) {}

  /**
   * One committed row.
   *
   * @param fate of the history that wrote it, as known at the commit
   * @param madeFrom null if its lineage is not checked, or is no simple mix of the key's events
   * @param rightValues what it would hold if it were rightly computed from just those events
   */
  public record Row(
      String output,
      boolean result,
      String transaction,
      String task,
      long committedAtMillis,
      Stretch.Fate fate,
      long lineage,
      String values,
      @Nullable Parents madeFrom,
      @Nullable String rightValues) {}

  /**
   * What a row's lineage says, against the window's events up to the last one that it holds.
   *
   * @param foreign events that do not belong in the window's total
   */
  public record Parents(
      int count,
      List<String> missing,
      List<String> doubled,
      List<String> foreign,
      @Nullable String partner) {

    public boolean exact() {
      return missing.isEmpty() && doubled.isEmpty() && foreign.isEmpty();
    }
  }

  public List<Input> focused() {
    return events.stream().filter(Input::inFocus).toList();
  }

  public List<Happening> all(Happening.Kind kind) {
    return timeline.stream().filter(happening -> happening.kind() == kind).toList();
  }

  /** What the results among these rows were made from, where that is known. */
  public static Stream<Parents> parentsOf(List<Row> rows) {
    return rows.stream().filter(Row::result).map(Row::madeFrom).filter(Objects::nonNull);
  }
}
