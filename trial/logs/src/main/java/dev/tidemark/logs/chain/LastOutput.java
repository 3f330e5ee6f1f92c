package dev.tidemark.logs.chain;

import dev.tidemark.logs.store.Pages;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Names;
import dev.tidemark.verdict.Scope;
import dev.tidemark.workload.format.Misfit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Holds a chain's last output to the chain without faults. Every job may keep its own contract, and
 * the chain still be wrong: one repeats rows or mixes their order, and the next relies on it not
 * to.
 *
 * <p>The first job is not run again, since faults rightly change which of its events are late. Its
 * topic is cleared of one {@link Flaw} instead, and the jobs after it run without faults on both
 * forms. The topic is blamed only if their rows differ under every timing, while timing alone
 * changes nothing.
 */
public final class LastOutput {
  private static final int TIMINGS = 5;
  private static final int MOST_ROUNDS = 6;

  private final JobRun last;
  private final List<Finding> findings = new ArrayList<>();
  private final List<Scope.Assumed> undecided = new ArrayList<>();

  private LastOutput(JobRun last) {
    this.last = last;
  }

  /** All jobs before the last have passed. */
  public static LastOutput of(JobRun last, Pages pages) {
    LastOutput check = new LastOutput(last);
    for (Link link : last.allLinks()) {
      for (Flaw flaw : Flaw.values()) {
        if (check.findings.isEmpty() && link.count(flaw) > 0) {
          try {
            check.test(link, flaw, new Controls(last, link, pages));
          } catch (Controls.Unfinished | Misfit e) {
            check.leaveOpen(link, flaw, "the jobs after it could not be run without faults");
          }
        }
      }
    }
    return check;
  }

  public List<Finding> findings() {
    return findings;
  }

  /** Says what could not be decided, in cells that one trial is enough to give its run. */
  public List<String> cells() {
    return new Scope(undecided, List.of(), null).cells();
  }

  private void test(Link link, Flaw flaw, Controls controls) {
    Pair first = Pair.of(controls, flaw, 0);
    if (!first.differing().isEmpty() && controls.ruleOutLateness()) {
      for (int round = 0, known = -1; known != controls.stragglers(); round++) {
        if (round == MOST_ROUNDS) {
          leaveOpen(link, flaw, "ever more events may be late after it");
          return;
        }
        known = controls.stragglers();
        first = Pair.of(controls, flaw, 0);
      }
    }

    // Rows that depend on timing may still be as many under each.
    Set<Integer> byRows = first.differing();
    Set<Integer> byCount = first.differing();
    boolean differed = !byRows.isEmpty();
    for (int timing = 0; timing < TIMINGS && !(byRows.isEmpty() && byCount.isEmpty()); timing++) {
      Pair other = timing == 0 ? first : Pair.of(controls, flaw, timing);
      Results right = first.without;
      byRows.removeIf(
          output ->
              other.without.from(right, output).isPresent()
                  || other.with.from(right, output).isEmpty());
      byCount.removeIf(
          output ->
              hasOtherCount(other.without, right, output)
                  || !hasOtherCount(other.with, right, output));
    }
    byRows.addAll(byCount);
    if (!byRows.isEmpty()) {
      findings.add(
          ChainWords.finding(
              link,
              flaw,
              last,
              first.with.from(first.without, byRows.iterator().next()).orElseThrow()));
    } else if (differed) {
      leaveOpen(link, flaw, "the rows of " + last.name() + " depend on timing too");
    }
  }

  private static boolean hasOtherCount(Results some, Results right, int output) {
    return some.from(right, output)
        .filter(difference -> difference.lacking() != difference.surplus())
        .isPresent();
  }

  private void leaveOpen(Link link, Flaw flaw, String why) {
    undecided.add(
        new Scope.Assumed(
            "harmless " + Names.of(flaw) + " in " + link.topic.name,
            "some trials could not tell, as " + why));
  }

  /** The last job's rows with a flaw and without it, under one timing. */
  private record Pair(Results with, Results without) {
    static Pair of(Controls controls, Flaw flaw, int timing) {
      return new Pair(controls.run(EnumSet.of(flaw), timing), controls.run(Set.of(), timing));
    }

    Set<Integer> differing() {
      return IntStream.range(0, with.outputs())
          .filter(output -> with.from(without, output).isPresent())
          .boxed()
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }
}
