package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Obstacles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Adds the rows of a commit's {@link Holding} that still stand to its {@link KnownFailures}. */
final class HeldFailures {
  private final Rows rows;
  private final Plan plan;
  private final KnownFailures.Known known;
  private final Set<Integer> distrusted;

  /** By the number of the failed run. */
  private final Map<Long, List<Held>> failures = new LinkedHashMap<>();

  /**
   * @param upgraded whether the row's commit tested an upgrade that this one does not
   */
  private record Held(FailureRow row, boolean sameSpec, boolean upgraded) {}

  HeldFailures(Rows rows, Plan plan, KnownFailures.Known known) {
    this.rows = rows;
    this.plan = plan;
    this.known = known;
    distrusted = ReuseRule.distrusted(rows);
  }

  /**
   * @param isCounted whether all of that commit's failures and alarms count anyway
   */
  void addAllBut(Predicate<String> isCounted) {
    for (Holding.Link link : Holding.of(rows, plan.commitNumber()).links()) {
      FailureRows.find(rows, plan, link.row())
          .filter(row -> !EarlierFailures.isOutOfReach(rows, row, plan))
          .filter(row -> row.kind() == FailureRow.Kind.UNCONFIRMED || !isCounted.test(row.commit()))
          .ifPresent(
              row ->
                  add(
                      new Held(
                          row,
                          link.sameSpec(),
                          !link.sameSpec()
                              && Builds.isAfterAnotherRelease(rows, row.commit(), plan.commit()))));
    }
    failures.values().forEach(this::addFailures);
  }

  /**
   * What goes wrong in an upgrade that this commit does not test may be the other release's doing.
   */
  private void add(Held held) {
    FailureRow row = held.row;
    if (held.upgraded && (row.kind() == FailureRow.Kind.ALARM || !row.withoutPrevious())) {
      return;
    }
    switch (row.kind()) {
      case FAILURE -> {
        if (row.wasSeenByOneNotAmong(distrusted) || EarlierFailures.counted(rows, row, plan)) {
          count(held);
        }
      }
      case FURTHER -> {
        if (row.wasSeenByOneNotAmong(distrusted)) {
          addFurther(held);
        }
      }
      case ALARM -> row.alarmedSeed(rows).ifPresent(seed -> addAlarm(row, seed));
      case UNCONFIRMED -> row.openSeeds(rows).forEach(seed -> addUnconfirmed(held, seed));
    }
  }

  private void addFurther(Held held) {
    Saved saved = held.row.savedSeed(rows);
    if (saved.has(Saved.ALARM)) {
      addAlarm(held.row, saved.verdict().seed());
    } else if (held.row.awaitsAWitness(rows)) {
      addUnconfirmed(held, saved.verdict().seed());
    } else if (held.row.machines().size() > 1
        || held.row.wasSeenByOneNotAmong(TrustRule.everDistrusted(rows))) {
      // To take a machine back does not revive a word that a distrust has settled.
      count(held);
    }
  }

  private void count(Held held) {
    failures.computeIfAbsent(held.row.run(), any -> new ArrayList<>()).add(held);
  }

  private void addAlarm(FailureRow row, long seed) {
    known.alarms().add(new KnownFailures.Alarm(row.runWith(rows, seed), seed));
  }

  private void addUnconfirmed(Held held, long seed) {
    known
        .unconfirmed()
        .add(
            new KnownFailures.Unconfirmed(
                held.row.runWith(rows, seed),
                "A trial of a build" + KnownFailures.ALIKE,
                held.sameSpec ? seed : null));
  }

  private void addFailures(List<Held> ofOneRun) {
    Held first = ofOneRun.get(0);
    long seed = first.row.seeds().get(0);
    boolean whole = ofOneRun.stream().anyMatch(each -> each.row.sign() == null);
    List<Obstacles.Sign> signs =
        whole
            ? null
            : ofOneRun.stream().map(each -> requireNonNull(each.row.sign())).distinct().toList();
    known
        .failures()
        .add(
            new KnownFailures.Failure(
                new Obstacles.FailedRun(first.row.runWith(rows, seed).id(), first.upgraded, signs),
                (first.sameSpec ? "seed " + seed + " of a commit" : "a trial of a build")
                    + KnownFailures.ALIKE));
  }
}
