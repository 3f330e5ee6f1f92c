package dev.tidemark.oracle.checks;

import dev.tidemark.oracle.ledger.FilteredRows.Course;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.oracle.model.Pane;
import dev.tidemark.oracle.model.Partners.Partner;
import dev.tidemark.oracle.model.Total;
import java.util.List;

/** Says how the totals of a pane have fared in the output's filter. */
record FilteredTotals(ResultRow row, Pairing pairing) {
  Course courseOf(Pane pane) {
    if (pane.excused()) {
      return new Course(Need.OPTIONAL, Long.MAX_VALUE, pane.count());
    }
    List<Partner> partners = pairing.candidates(pane);
    long departures = 0;
    Need last = Need.FILTERED;
    for (int place = 0; place < pane.totals(); place++) {
      Need next = needOf(pane, pane.total(place), partners);
      departures += last.allowed() && next != Need.OWED ? partners.size() : 0;
      last = next;
    }
    return new Course(last, departures, pane.count());
  }

  /** A row is optional if that depends on its partner. */
  private Need needOf(Pane pane, Total total, List<Partner> partners) {
    boolean any = false;
    boolean all = true;
    for (int next = 0; next < partners.size() && pairing.allows(total, next); next++) {
      boolean wanted = row.wanted(pane, total, partners.get(next));
      any |= wanted;
      all &= wanted;
    }
    return any != all ? Need.OPTIONAL : all ? Need.OWED : Need.FILTERED;
  }
}
