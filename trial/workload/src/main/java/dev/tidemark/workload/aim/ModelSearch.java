package dev.tidemark.workload.aim;

import dev.tidemark.workload.aim.Rehearsal.Look;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.probe.ProbingLoader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Aims events at the comparisons in a user's model. It knows nothing of the code but how far apart
 * the sides of each are, so constants, state and computed values are all alike to it.
 */
final class ModelSearch {
  /** Equal sides, and the least difference above and below. */
  private static final int[] SIDES = {0, 1, -1};

  /** By side. A job may get a key's events in another order, and faults can take any away. */
  private static final int[] WANTED = {5, 2, 2};

  private static final int ROUNDS = 24;
  private static final int LAST_ATTEMPTS = 4 * ROUNDS;

  /** After so many failures it leaves the ranges that nobody stated. */
  private static final int NARROW_FAILURES = 3;

  /** In calls of the model. */
  private static final long WORK_ON_A_COMPARISON = 40_000;

  private static final long WORK_IN_ALL = 400_000;

  /** One place in the model's code. */
  static final class Comparison {
    final String place;

    /** Whether some field bears on it. */
    boolean isMoved;

    boolean isBelowZero;

    /** Where the unchanged events have it. */
    private final List<Look> looks = new ArrayList<>();

    private final int[] found = new int[SIDES.length];
    private boolean isMet;
    private int failures;
    private int nearest;
    private long work;

    private Comparison(String place) {
      this.place = place;
    }

    private boolean wants(int which) {
      return found[which] < WANTED[which]
          && work < WORK_ON_A_COMPARISON
          && failures < (isMoved || isMet ? 2 * ROUNDS : NARROW_FAILURES);
    }
  }

  private final Rehearsal model;
  private final Drafts drafts;
  private final Dice dice;
  private final Map<String, Comparison> comparisons = new TreeMap<>();

  ModelSearch(Rehearsal model, Drafts drafts, Dice dice) {
    this.model = model;
    this.drafts = drafts;
    this.dice = dice;
  }

  /** Returns the comparisons that it has not met, though fields bear on them. */
  List<String> aim(List<KeyHistory> histories) {
    histories.forEach(history -> model.survey(history, (place, look) -> at(place).looks.add(look)));
    List<Comparison> open = new ArrayList<>();
    for (Comparison each : comparisons.values()) {
      if (each.looks.stream().filter(look -> look.gap() == 0).count() < 4L * WANTED[0]) {
        each.looks.sort(Comparator.comparingDouble(look -> Math.abs(look.gap())));
        open.add(each);
      }
    }
    long limit = drafts.work + WORK_IN_ALL;
    for (int round = 0; round < ROUNDS; round++) {
      for (Comparison each : open) {
        for (int which = 0; which < SIDES.length && drafts.work < limit; which++) {
          // A running total may cross its limit in few keys, and equal sides get those first.
          if (each.wants(which) && (which == 0 || round >= WANTED[0])) {
            attempt(each, which);
          }
        }
      }
    }
    // Equal sides may be rare, as those of a product are, and they matter most.
    for (Comparison each : open) {
      for (int left = LAST_ATTEMPTS;
          left > 0 && each.isMoved && !each.isMet && drafts.work < limit;
          left--) {
        attempt(each, 0);
      }
    }
    return comparisons.values().stream()
        .filter(each -> each.isMoved && !each.isMet)
        .filter(each -> each.looks.stream().noneMatch(look -> look.gap() == 0))
        .map(each -> "the model's comparison at " + ProbingLoader.lineOf(each.place))
        .distinct()
        .toList();
  }

  private Comparison at(String place) {
    return comparisons.computeIfAbsent(place, Comparison::new);
  }

  /** It takes a call with few events before it, and after some failures the nearest as it is. */
  private void attempt(Comparison comparison, int which) {
    List<Look> looks = comparison.looks;
    Rehearsal.Call call =
        comparison.failures % 4 == 1
            ? looks.get(comparison.nearest++ % looks.size()).call()
            : Stream.generate(() -> looks.get(dice.below(looks.size())).call())
                .limit(16)
                .min(Comparator.comparingInt(Rehearsal.Call::records))
                .orElseThrow();
    if (reaches(comparison, which, call, new HashSet<>())) {
      drafts.keep(
          call.history().records().stream()
              .limit(call.records())
              .flatMap(given -> given.record().lineage(Leaf.class).stream())
              .toList());
    } else {
      drafts.changed().forEach(drafts::undo);
    }
  }

  /** If that opens the way to a comparison which no unchanged event has, the call serves that. */
  private boolean reaches(
      Comparison comparison, int which, Rehearsal.Call call, Set<String> passed) {
    long before = drafts.work;
    ModelAttempt attempt = new ModelAttempt(model, call, comparison, drafts, dice);
    if (comparison.failures % 4 > 1) {
      attempt.scramble();
    }
    boolean reached =
        attempt.reaches(SIDES[which], comparison.failures >= NARROW_FAILURES)
            && drafts.areHarmless();
    comparison.work += drafts.work - before;
    if (!reached) {
      comparison.failures++;
      return false;
    }
    comparison.isMet |= which == 0;
    passed.add(comparison.place);
    for (String place : model.comparisonsIn(call).keySet()) {
      Comparison next = at(place);
      for (int side = 0; side < SIDES.length; side++) {
        if (next.looks.isEmpty() && !passed.contains(place) && next.wants(side)) {
          return reaches(next, side, call, passed);
        }
      }
    }
    comparison.found[which]++;
    return true;
  }
}
