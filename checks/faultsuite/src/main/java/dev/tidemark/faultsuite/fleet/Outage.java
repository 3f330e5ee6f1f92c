package dev.tidemark.faultsuite.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A time in which no worker was told of a newly saved verdict. */
record Outage(long fromMillis, long toMillis) {
  static Outage longest(List<Acknowledgement> inOrder, long startMillis, long endMillis) {
    List<Outage> gaps = new ArrayList<>();
    long lastMillis = startMillis;
    for (Acknowledgement each : inOrder) {
      if (each.saved() > 0) {
        gaps.add(new Outage(lastMillis, each.atMillis()));
        lastMillis = each.atMillis();
      }
    }
    gaps.add(new Outage(lastMillis, endMillis));
    return Collections.max(gaps, Comparator.comparingLong(Outage::millis));
  }

  long millis() {
    return toMillis - fromMillis;
  }

  /** From its start until so many workers had had a receipt since; -1 if they never had. */
  long millisUntilHeard(List<Acknowledgement> inOrder, int workers) {
    Set<Integer> heard = new HashSet<>();
    for (Acknowledgement each : inOrder) {
      if (each.atMillis() >= toMillis && heard.add(each.worker()) && heard.size() >= workers) {
        return each.atMillis() - fromMillis;
      }
    }
    return -1;
  }
}
