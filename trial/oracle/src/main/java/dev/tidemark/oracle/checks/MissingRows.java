package dev.tidemark.oracle.checks;

import static dev.tidemark.verdict.FindingKind.LINEAGE_MISMATCH;

import dev.tidemark.oracle.checks.ResultCheck.Place;
import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.ledger.Counts;
import dev.tidemark.oracle.ledger.SkippedUpdates;
import dev.tidemark.oracle.model.Pane;
import dev.tidemark.oracle.model.Partners.Partner;
import dev.tidemark.oracle.model.Total;
import dev.tidemark.oracle.model.Windows;
import dev.tidemark.taps.Invariant;
import dev.tidemark.taps.Rows;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reports the rows that windows still owe when the trial ends. */
final class MissingRows {
  private final CheckContext context;
  private final ResultRow row;
  private final Windows windows;
  private final Pairing pairing;
  private final Map<Place, String> strandedIn = new HashMap<>();
  private final SkippedUpdates skipped;
  private boolean updatesShow;

  MissingRows(CheckContext context, ResultRow row, Windows windows, Pairing pairing) {
    this.context = context;
    this.row = row;
    this.windows = windows;
    this.pairing = pairing;
    skipped =
        new SkippedUpdates(
            context.outputNames.get(row.output), context.outputs.get(row.output).writes());
  }

  /** Surviving rows of a transaction that was never committed. */
  void stranded(Rows rows) {
    for (int index = 0; index < rows.size(); index++) {
      if (row.read(rows, index)) {
        Pane pane = windows.find(row.shape.key(), row.shape.windowStart(), row.shape.windowEnd());
        if (pane != null) {
          strandedIn.put(new Place(pane), rows.transaction());
        }
      }
    }
  }

  /**
   * @param unfinished a partner whose complete total is known to be missing, if there is one
   */
  void finish(Pane pane, @Nullable Partner unfinished) {
    Partner partner = unfinished == null ? pairing.owed(pane, row) : unfinished;
    if (partner == null) {
      return;
    }
    int place = pairing.due(pane, row, partner);
    Invariant.check(place != Pairing.NO_TOTAL, "a row that is owed has a total", pane.window());
    Total due = pane.total(place);
    boolean fired = context.hindsight.mayHaveFired(due.lineage());
    if (fired
        && context.contract.upserts()
        && !strandedIn.containsKey(new Place(pane))
        && lastRowLooksLike(pane, due, partner)
        && skipped.excuses(updatesShow)) {
      return;
    }
    if (!fired && lastRowLooksLike(pane, due, partner)) {
      context.findings.add(
          LINEAGE_MISMATCH,
          () ->
              about(
                  pane,
                  due,
                  partner,
                  "A window's last row has the right values, but the window never fired with all the events that it got."));
    } else {
      String transaction = strandedIn.get(new Place(pane));
      context
          .ledger
          .of(row.output)
          .counts
          .missing(
              context.outputNames.get(row.output),
              transaction,
              () -> lost(pane, due, partner, transaction != null));
    }
  }

  /** Finds out whether some update has changed a field that is compared. */
  void beginTheEnd() {
    updatesShow = !row.ignoresFields;
    if (context.contract.upserts() && row.ignoresFields) {
      windows.forEachUnsettled(
          pane -> updatesShow || pane.totals() == 1,
          pane -> {
            Partner any = pairing.anyCandidate(pane);
            updatesShow |=
                !row.fields(pane, pane.total(0), any).equals(row.fields(pane, pane, any));
          });
    }
  }

  @Nullable String doubt() {
    return skipped.doubt();
  }

  private boolean lastRowLooksLike(Pane pane, Total due, Partner partner) {
    int last = Writes.last(pane, row.slot(partner));
    return last != Pairing.NO_TOTAL
        && row.wanted(pane, pane.total(last), partner)
        && row.fields(pane, pane.total(last), partner).equals(row.fields(pane, due, partner));
  }

  private Evidence lost(Pane pane, Total due, Partner partner, boolean stranded) {
    return about(
            pane,
            due,
            partner,
            "A window's total " + (stranded ? Counts.STRANDED : "was never committed."))
        .actual(row.windowLineage || pane.totals() == 1 ? "no such row" : "no such last row");
  }

  private Evidence about(Pane pane, Total due, Partner partner, String message) {
    return new Evidence(message)
        .output(context.outputNames.get(row.output))
        .key(context.scenario.workload().keyText(pane.key()))
        .window(pane.window().start(), pane.window().end())
        .expected(row.expected(pane, due, partner));
  }
}
