package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.graph.TrueRecord.Total;

/**
 * A session, as one firing had it, that a record stands for.
 *
 * @param owner the same for all sessions of one stage and one key of the job's, in every history
 * @param whole whether it holds all of its events, since no earlier firing has emptied it
 * @param modelled whether a model has made the record, which then only names the session
 */
record FiredSession(Total total, long owner, boolean whole, boolean modelled) {
  FiredSession ofAModel() {
    return new FiredSession(total, owner, whole, true);
  }

  boolean hasBound(long time) {
    return time == total.start() || time == total.end() || time == total.end() - 1;
  }

  boolean liesWithin(FiredSession other) {
    return owner == other.owner
        && other.total.start() <= total.start()
        && total.end() <= other.total.end();
  }

  /** Whether a later firing has held its events, within other bounds. */
  boolean isMerged() {
    for (Total later = total.next(); later != null; later = later.next()) {
      if (later.start() != total.start() || later.end() != total.end()) {
        return true;
      }
    }
    return false;
  }
}
