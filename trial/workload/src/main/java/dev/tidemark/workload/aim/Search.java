package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Boundary;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.workload.draw.Dice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** One trial's search for records that meet one goal. Its effort is counted, and never timed. */
final class Search {
  private static final int ATTEMPTS = 32;

  /** So many attempts change only values, and then so many accept only a record that matters. */
  private static final int NARROW_ATTEMPTS = 4;

  private static final int CHOOSY_ATTEMPTS = 20;

  private static final int SAMPLE = 64;

  /** In a slice. All slices together may take four times as much. */
  private static final long WORK_IF_OWED = 400_000;

  private static final long WORK_OTHERWISE = 30_000;

  /** A record is worth 2, or 1 if a job may make another. Faults can take any away. */
  private static final int WORTH_IF_OWED = 8;

  private static final int WORTH_OTHERWISE = 3;

  /** A record that may be aimed, and how few events it takes, if all is well with them. */
  private record Candidate(Computed record, long cost) {}

  final Goal goal;
  int worth;

  private final List<Goal> others;
  private final Drafts drafts;
  private final Dice dice;
  private final long workInASlice;
  private long work;
  private int failures;
  private boolean overflowed;
  private int slicesBehindFilters;

  /**
   * @param others the goals of other boundaries in the same formulas
   */
  Search(Goal goal, List<Goal> others, Drafts drafts, Dice dice) {
    this.goal = goal;
    this.others = others;
    this.drafts = drafts;
    this.dice = dice;
    workInASlice = goal.isOwed() ? WORK_IF_OWED : WORK_OTHERWISE;
  }

  boolean isOver() {
    return worth >= (goal.isOwed() ? WORTH_IF_OWED : WORTH_OTHERWISE)
        || work > 4 * workInASlice
        || (failures >= 2 && !goal.isOwed())
        || isBehindAFilter();
  }

  /** Whether the boundary was met again and again, but only by records that a filter drops. */
  private boolean isBehindAFilter() {
    return worth == 0 && slicesBehindFilters >= 3;
  }

  Aimer.Result result() {
    if (worth > 0) {
      return Aimer.Result.FOUND;
    } else if (isBehindAFilter()) {
      return Aimer.Result.BEHIND_A_FILTER;
    }
    return failures == 0 || overflowed ? Aimer.Result.NO_RECORD : Aimer.Result.MISSED;
  }

  /** Aims one more record of the slice, if it can. */
  boolean findOne(List<Computed> records) {
    List<Computed> order = candidates(records);
    long limit = work + workInASlice;
    for (int number = 0; number < ATTEMPTS && work < limit && !order.isEmpty(); number++) {
      Computed record = order.get(number % order.size());
      boolean choosy = number < CHOOSY_ATTEMPTS && limit - work > workInASlice / 2;
      Attempt attempt = new Attempt(record, drafts, dice, (limit - work + 1) / 2, false);
      if (number >= NARROW_ATTEMPTS && number % 4 < 2) {
        attempt.widen();
      }
      if (number >= 2 && number % 3 != 1) {
        attempt.scramble(others);
      }
      boolean reached = attempt.reaches(goal) && (!choosy || attempt.matters(goal.boundary()));
      boolean found = reached && attempt.isHarmless();
      overflowed |= reached && !found;
      work += attempt.work;
      if (found) {
        attempt.keep();
        records.remove(record);
        worth += isSure(record) ? 2 : 1;
        return true;
      }
      attempt.undo();
    }
    if (!order.isEmpty()) {
      failures++;
      slicesBehindFilters += goal.isOwed() && isMetPastFilters(order.get(0)) ? 1 : 0;
    }
    return false;
  }

  private boolean isMetPastFilters(Computed record) {
    Attempt attempt = new Attempt(record, drafts, dice, WORK_OTHERWISE, true);
    boolean met = attempt.reaches(goal) && !record.source.passes;
    attempt.undo();
    return met;
  }

  /** By turns the cheapest of a sample, and those that are nearest to the goal as they are. */
  private List<Computed> candidates(List<Computed> records) {
    Boundary boundary = goal.boundary();
    List<Computed> live =
        records.stream()
            .filter(record -> record.source.fresh().passes)
            .filter(
                record -> record.left(boundary) != Type.NULL && record.right(boundary) != Type.NULL)
            .toList();
    if (live.isEmpty()) {
      return live;
    }
    List<Computed> cheapest =
        byCost(Stream.generate(() -> live.get(dice.below(live.size()))).limit(SAMPLE).distinct());
    if (boundary.kind() != Boundary.Kind.EQUALITY) {
      return cheapest;
    }
    List<Computed> nearest =
        live.stream()
            .map(record -> new Candidate(record, (long) Math.abs(goal.miss(record))))
            .sorted(Comparator.comparingLong(Candidate::cost))
            .map(Candidate::record)
            .limit(SAMPLE)
            .filter(Search::isSure)
            .limit(ATTEMPTS / 2)
            .toList();
    List<Computed> order = new ArrayList<>();
    for (int i = 0; i < Math.min(ATTEMPTS / 2, cheapest.size()); i++) {
      order.add(cheapest.get(i));
      order.add(i < nearest.size() ? nearest.get(i) : cheapest.get(i));
    }
    return order;
  }

  private List<Computed> byCost(Stream<Computed> records) {
    return records
        .map(record -> new Candidate(record, costOf(record)))
        .sorted(Comparator.comparingLong(Candidate::cost))
        .map(Candidate::record)
        .toList();
  }

  private long costOf(Computed record) {
    List<Node> lineage = record.lineage(Node.class);
    long cost = lineage.size();
    for (Node node : lineage) {
      if (node instanceof Leaf leaf) {
        cost += (leaf.unsure ? 1 << 12 : 0) + (drafts.mayChange(leaf) ? 0 : 1 << 8);
      } else if (node.unsure) {
        cost += 1L << 32;
      }
    }
    return cost;
  }

  private static boolean isSure(Computed record) {
    return record.lineage(Node.class).stream().noneMatch(node -> node.unsure);
  }
}
