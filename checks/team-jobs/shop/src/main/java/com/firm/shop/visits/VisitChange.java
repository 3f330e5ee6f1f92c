package com.firm.shop.visits;

/** A record of the compacted topic {@code visits}. */
public class VisitChange {
  public String key;

  /** Null deletes the visit. */
  public Visit visit;

  static VisitChange upsert(Visit visit) {
    VisitChange change = delete(visit.shopper, visit.start, visit.end);
    change.visit = visit;
    return change;
  }

  static VisitChange delete(String shopper, long start, long end) {
    VisitChange change = new VisitChange();
    change.key = shopper + "/" + start + "/" + end;
    return change;
  }
}
