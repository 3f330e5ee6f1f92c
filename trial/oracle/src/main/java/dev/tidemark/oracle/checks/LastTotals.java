package dev.tidemark.oracle.checks;

import static dev.tidemark.oracle.checks.Pairing.NO_TOTAL;
import static dev.tidemark.verdict.FindingKind.WRONG_JOIN;
import static dev.tidemark.verdict.FindingKind.WRONG_TOTAL;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Words;
import dev.tidemark.oracle.model.Pane;
import dev.tidemark.oracle.model.Partners.Partner;
import dev.tidemark.oracle.model.Windows;
import dev.tidemark.taps.Rows;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Symptom;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rule of an upsert: a reader keeps the last row of each window, and after an interval join of
 * each window and partner, whichever history wrote it. That row must not be older than the floor of
 * its {@link Writes}, which is mostly the complete total. Rows before it may come in any order.
 */
final class LastTotals {
  private record Slot(long key, Pane.Window window, long id) {
    Slot(Pane pane, long id) {
      this(pane.key(), pane.window(), id);
    }
  }

  /** A rolled-back row that is no surviving total, with the slots that it may lie in. */
  private record Unmatched(Rows rows, int index, List<Long> slots) {
    long sequence() {
      return rows.sequence(index);
    }
  }

  private final CheckContext context;
  private final ResultRow row;
  private final Windows windows;
  private final Pairing pairing;
  private final UnmatchedRow unmatchedRow;
  private final boolean applies;
  private final Map<Slot, Unmatched> endsUnmatched = new LinkedHashMap<>();
  private @Nullable String doubt;

  LastTotals(
      CheckContext context, ResultRow row, Windows windows, Pairing pairing, LeftOut leftOut) {
    this.context = context;
    this.row = row;
    this.windows = windows;
    this.pairing = pairing;
    unmatchedRow = new UnmatchedRow(context, row, pairing, leftOut);
    applies = context.contract.upserts();
  }

  boolean inOrder(Pane pane) {
    return stale(pane) == null;
  }

  /** A partner with which the pane's last row is a total below the floor. */
  private @Nullable Partner stale(Pane pane) {
    if (!applies || pane.totals() == 1 || pane.excused()) {
      return null;
    }
    List<Partner> slots = pairing.slots(pane);
    for (Partner partner : slots) {
      int last = Writes.last(pane, row.slot(partner));
      if (last != NO_TOTAL
          && last != pane.totals() - 1
          && !endsUnmatched.containsKey(new Slot(pane, row.slot(partner)))) {
        Writes writes = Writes.of(pane, partner, row, pairing);
        if (!writes.lost()
            && writes.last() < writes.floor()
            && !twinIsNewer(pane, partner, writes, slots)) {
          return partner;
        }
      }
    }
    return null;
  }

  /** Without their lineage, the rows of partners that look alike may have been marked on either. */
  private boolean twinIsNewer(Pane pane, Partner partner, Writes own, List<Partner> slots) {
    if (row.partnerLineage) {
      return false;
    }
    String look = row.expected(pane, pane, partner);
    return slots.stream()
        .filter(other -> row.expected(pane, pane, other).equals(look))
        .map(twin -> Writes.of(pane, twin, row, pairing))
        .anyMatch(twin -> twin.sequence() > own.sequence() && twin.last() >= own.floor());
  }

  /** Reports a pane whose last row is one of its earlier totals. */
  void finish(Pane pane) {
    Partner partner = stale(pane);
    if (partner == null) {
      return;
    }
    Writes writes = Writes.of(pane, partner, row, pairing);
    if (writes.last() >= writes.sureFloor()) {
      cannotJudge(pane);
      return;
    }
    String newer = writes.floor() == pane.totals() - 1 ? "the complete one." : "a newer one.";
    context.findings.add(
        WRONG_TOTAL,
        () ->
            new Evidence("A window's last row is an older total, written after " + newer)
                .output(context.outputNames.get(row.output))
                .key(context.scenario.workload().keyText(pane.key()))
                .window(pane.window().start(), pane.window().end())
                .expected(row.expected(pane, pane.total(writes.floor()), partner))
                .actual(row.expected(pane, pane.total(writes.last()), partner)));
  }

  /** Hears of each rolled-back row that is no surviving total, before any pane is finished. */
  void rolledBack(Rows rows, int index) {
    if (!applies || !row.read(rows, index) || row.shape.key() < 0) {
      return;
    }
    Pane pane = find();
    if (pane == null && !unmatchedRow.mayLackPane(rows.lineage(index))) {
      context.findings.add(
          WRONG_TOTAL,
          () ->
              rolledBack(rows, index, "is of a window that its key does not have")
                  .expected("no row")
                  .symptom(Symptom.NO_SUCH_WINDOW));
    }
    if (pane == null || pane.excused()) {
      return;
    }
    Unmatched next = new Unmatched(rows, index, unmatchedRow.slots(pane, rows.lineage(index)));
    if (next.slots.isEmpty()) {
      report(WRONG_JOIN, rows, index, "has a partner that its window cannot have", () -> "no row");
    }
    for (long slot : next.slots) {
      if (next.sequence() > unmatchedRow.writes(pane, slot).sequence()) {
        endsUnmatched.merge(
            new Slot(pane, slot),
            next,
            (one, other) -> one.sequence() > other.sequence() ? one : other);
      }
    }
  }

  void finishRolledBack(UndoneTotals undone) {
    endsUnmatched.values().stream().distinct().forEach(last -> judge(last, undone));
  }

  private void judge(Unmatched last, UndoneTotals undone) {
    row.read(last.rows, last.index);
    Pane pane = Objects.requireNonNull(find());
    Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
    for (long slot : last.slots) {
      outcomes.add(
          last.equals(endsUnmatched.get(new Slot(pane, slot)))
              ? unmatchedRow.asLast(
                  pane,
                  last.rows.lineage(last.index),
                  undone.countsOf(last.rows, last.index),
                  unmatchedRow.writes(pane, slot))
              : Outcome.PASS);
    }
    if (outcomes.equals(Set.of(Outcome.FAIL))) {
      report(
          WRONG_TOTAL,
          last.rows,
          last.index,
          "is not its complete total",
          () -> expected(pane, last));
    } else if (!outcomes.equals(Set.of(Outcome.PASS))) {
      cannotJudge(pane);
    }
  }

  private String expected(Pane pane, Unmatched last) {
    return pairing.slots(pane).stream()
        .filter(partner -> last.slots.contains(row.slot(partner)))
        .findFirst()
        .map(partner -> row.expected(pane, pane, partner))
        .orElse("no row");
  }

  private @Nullable Pane find() {
    return windows.find(row.shape.key(), row.shape.windowStart(), row.shape.windowEnd());
  }

  private void report(
      FindingKind kind, Rows rows, int index, String what, Supplier<String> expected) {
    context.findings.add(kind, () -> rolledBack(rows, index, what).expected(expected.get()));
  }

  private Evidence rolledBack(Rows rows, int index, String what) {
    String message =
        "A window's last row %s, and was written in a history that was rolled back."
            .formatted(what);
    return row.about(rows, index, message);
  }

  private void cannotJudge(Pane pane) {
    if (doubt == null) {
      doubt =
          "the last row of key %s in the window that ends at %s cannot be judged: %s, or use a transactional sink"
              .formatted(
                  context.scenario.workload().keyText(pane.key()),
                  Words.time(pane.window().end()),
                  row.windowLineage
                      ? "it was rolled back, and fits several partners. Give the output a field that tells partners apart"
                      : "its values do not tell whether it is older than the row that it replaced. "
                          + (context.hindsight.byValues()
                              ? "Give the output a field with count()"
                              : "Set contract.window.lineage to checked"));
    }
  }

  @Nullable String doubt() {
    return doubt;
  }
}
