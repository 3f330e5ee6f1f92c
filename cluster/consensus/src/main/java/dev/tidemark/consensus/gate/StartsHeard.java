package dev.tidemark.consensus.gate;

import java.util.HashMap;
import java.util.Map;

/**
 * How often the start that probes this node has changed, for each name. A {@link Seal} needs it.
 */
public final class StartsHeard {
  private record Heard(long bootId, int starts) {}

  private final Map<String, Heard> byId = new HashMap<>();

  /** A late probe of an earlier start counts too, which can only break a seal. */
  public synchronized int count(String id, long bootId) {
    Heard last = byId.get(id);
    int starts = last == null ? 1 : last.starts + (last.bootId == bootId ? 0 : 1);
    byId.put(id, new Heard(bootId, starts));
    return starts;
  }
}
