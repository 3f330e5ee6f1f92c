package dev.tidemark.oracle.findings;

import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Keeps the first finding of each kind, in the order they were seen, and counts the rest. */
public final class Findings {
  private final long[] counts = new long[FindingKind.values().length];
  private final List<Finding> firsts = new ArrayList<>();
  private final LongSupplier clockMillis;
  private final Consumer<Finding> onFirst;
  private final Set<FindingKind> unconfirmed = EnumSet.noneOf(FindingKind.class);
  private final Map<Long, Long> resendsByOriginal = new TreeMap<>();
  private boolean overtaken;

  /** The listener hears of the trial's very first finding. */
  public Findings(LongSupplier clockMillis, Consumer<Finding> onFirst) {
    this.clockMillis = clockMillis;
    this.onFirst = onFirst;
  }

  public long nowMillis() {
    return clockMillis.getAsLong();
  }

  public void add(FindingKind kind, Supplier<Evidence> evidence) {
    if (counts[kind.ordinal()]++ == 0) {
      keep(evidence.get().toFinding(kind, clockMillis.getAsLong()));
    } else if (unconfirmed.remove(kind)) {
      Finding confirmed = evidence.get().toFinding(kind, clockMillis.getAsLong());
      firsts.replaceAll(first -> first.kind() == kind ? confirmed : first);
    }
  }

  /** A disagreement whose kind is only likely. Any other of that kind is shown in its place. */
  public void addUnconfirmed(FindingKind kind, Supplier<Evidence> evidence) {
    if (counts[kind.ordinal()]++ == 0) {
      unconfirmed.add(kind);
      keep(evidence.get().toFinding(kind, clockMillis.getAsLong()));
    }
  }

  /** As {@link #add}, and it is shown in place of the first of its kind. */
  public void addInstead(FindingKind kind, Supplier<Evidence> evidence) {
    if (counts[kind.ordinal()] > 0) {
      unconfirmed.add(kind);
    }
    add(kind, evidence);
  }

  /** From now on they are listed in this order, and then in the order in which they were seen. */
  public void sort(Comparator<Finding> order) {
    firsts.sort(order);
  }

  /** Says that a finding may be misnamed, as when its row has since found a place in the model. */
  public void overtaken() {
    overtaken = true;
  }

  /** Whether a second execution could say more, or say it in truer words. */
  public boolean mayBeMisnamed() {
    return overtaken || !unconfirmed.isEmpty() || !keptResends().isEmpty();
  }

  /** Says that findings may rest on the wrong one of two equal events. */
  public void resendCameFirst(long original, long resend) {
    resendsByOriginal.put(original, resend);
  }

  /** Those resends by their originals, if anything was found. */
  public Map<Long, Long> keptResends() {
    return firsts.isEmpty() ? Map.of() : resendsByOriginal;
  }

  /** Findings on the same clock, which count only if they are added here. */
  public Findings aside() {
    return new Findings(clockMillis, first -> {});
  }

  public void addAll(Findings others) {
    for (Finding finding : others.list()) {
      if (counts[finding.kind().ordinal()] == 0) {
        keep(finding);
      }
      counts[finding.kind().ordinal()] += finding.count();
    }
  }

  private void keep(Finding first) {
    firsts.add(first);
    if (firsts.size() == 1) {
      onFirst.accept(first);
    }
  }

  public List<Finding> list() {
    return firsts.stream().map(first -> first.withCount(counts[first.kind().ordinal()])).toList();
  }
}
