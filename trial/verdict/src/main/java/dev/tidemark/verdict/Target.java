package dev.tidemark.verdict;

import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * A case that a run must meet in some trial, such as a timer that fires with records still to come.
 * A trial need not even know of it. But once one trial has missed it, the run is inconclusive until
 * another has met it.
 *
 * @param subject with {@code why} it tells targets apart, so both are the same for every seed
 * @param why what is missing while no trial has met it, and the cure
 */
public record Target(Subject subject, String why, boolean met) {
  public Target(String what, String why, boolean met) {
    this(ScopeCells.subject(what, why), why, met);
  }

  public String what() {
    return subject.toString();
  }

  /** As a verdict's coverage stores it. */
  public List<String> cells() {
    return new ScopeCells(List.of(), List.of(), List.of(this), null).written();
  }

  /** The same target, with words before its subject that say whose it is. */
  public Target after(String prefix) {
    return new Target(prefix + what(), why, met);
  }

  /** Without the misses of what another has met. */
  public static List<Target> together(Collection<Target> targets) {
    Set<Target> all = Set.copyOf(targets);
    return targets.stream()
        .filter(each -> each.met || !all.contains(new Target(each.subject, each.why, true)))
        .distinct()
        .toList();
  }
}
