package dev.tidemark.worker.runner;

import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.trial.Harness;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The few commits that a runner ran last, with their classes loaded and compiled. Older ones are
 * closed, so that a runner does not grow with the number of commits that it has seen.
 */
final class OpenHarnesses {
  /** Only a slot for the variants of one job gives its runner more than one. */
  private static final int CAPACITY = 3;

  private final Map<Subject, Harness> byLastUse = new LinkedHashMap<>(8, 0.75f, true);

  private final Map<Subject, ReadsSoFar> reads = new HashMap<>();
  private boolean hasGarbage;

  /**
   * Unloads the commits that were closed. Only a full collection does, and small trials cause none,
   * so their classes would pile up until the JVM had raised its threshold to make room for them.
   */
  void collectClosed() {
    if (hasGarbage) {
      hasGarbage = false;
      System.gc();
    }
  }

  boolean isEmpty() {
    return byLastUse.isEmpty();
  }

  /** Of a subject that is open. */
  @Nullable Reads readsOf(Subject subject) {
    return reads
        .computeIfAbsent(
            subject, any -> new ReadsSoFar(SpecJson.read(subject.specJson()), subject.paths()))
        .now();
  }

  Harness get(Subject subject) {
    Harness harness = byLastUse.get(subject);
    if (harness != null) {
      return harness;
    }
    if (byLastUse.size() == CAPACITY) {
      Iterator<Harness> oldest = byLastUse.values().iterator();
      oldest.next().close();
      oldest.remove();
      reads.keySet().retainAll(byLastUse.keySet());
      hasGarbage = true;
    }
    Spec spec = SpecJson.read(subject.specJson());
    harness =
        byLastUse.entrySet().stream()
            .filter(open -> open.getKey().jars().equals(subject.jars()))
            .reduce((earlier, later) -> later)
            .map(sibling -> sibling.getValue().openBeside(spec, subject.paths()))
            .orElseGet(() -> Harness.open(spec, subject.paths()));
    byLastUse.put(subject, harness);
    return harness;
  }
}
