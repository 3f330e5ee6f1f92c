package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Boundary;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.workload.draw.Dice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One trial's search for records that meet one goal. Its effort is counted, and never timed. */
final class Search {
  private static final int ATTEMPTS = 32;

  /**
   * So many attempts change only values, unless more events than {@link #LARGE} are behind them.
   */
  private static final int NARROW_ATTEMPTS = 4;

  private static final int LARGE = 100;

  /** After so many records that meet the goal and change no row, it takes one of those. */
  private static final int MOST_IDLE = 12;

  private static final int MOST_CANDIDATES = 512;
  private static final int SAMPLE = 64;

  /** In a slice. All slices together may take four times as much, to find an owed goal's first. */
  private static final long WORK_ON_A_BOUNDARY = 400_000;

  private static final long WORK_BESIDE_IT = 30_000;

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
    workInASlice = goal.which() == Goal.Case.ON ? WORK_ON_A_BOUNDARY : WORK_BESIDE_IT;
  }

  boolean isOver() {
    return worth >= (goal.isOwed() ? WORTH_IF_OWED : WORTH_OTHERWISE)
        || work > (goal.isOwed() && worth < 2 ? 4 : 1) * workInASlice
        || (failures >= (goal.which() == Goal.Case.ON ? 4 : 2) && !goal.isOwed())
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
  boolean findOne(Slice slice) {
    List<Computed> order = candidates(slice.recordsOf(goal.aim().step));
    // To thin a window out, an attempt may have to move a good part of the slice.
    long allowed = goal.isOwed() ? Math.max(workInASlice, 8L * slice.movable) : workInASlice;
    long limit = work + allowed;
    int idle = 0;
    for (int number = 0; number < ATTEMPTS && work < limit && !order.isEmpty(); number++) {
      long before = drafts.work;
      Computed record = order.get(number % order.size());
      boolean choosy = idle < MOST_IDLE && limit - work > allowed * 3 / 4;
      Attempt attempt = new Attempt(record, drafts, dice, workInASlice / 4, false);
      int events = record.lineage(Leaf.class).size();
      boolean large = events > LARGE;
      if (8L * events > allowed) {
        work += events;
        continue;
      }
      if (large ? number % 4 != 1 : number >= NARROW_ATTEMPTS && number % 4 < 2) {
        attempt.widen(large || number % 2 == 0);
      }
      if (number >= 2 && number % 3 != 1) {
        attempt.scramble(others);
      }
      boolean reached = attempt.reaches(goal);
      boolean counts = reached && (!choosy || attempt.matters(goal.boundary()));
      boolean found = counts && drafts.areHarmless();
      idle += reached && !counts ? 1 : 0;
      overflowed |= counts && !found;
      work += drafts.work - before;
      if (found) {
        attempt.keep();
        record.served = goal;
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
    Attempt attempt = new Attempt(record, drafts, dice, WORK_BESIDE_IT, true);
    boolean met = attempt.reaches(goal) && !record.source.passes;
    attempt.undo();
    return met;
  }

  /** By turns the cheapest of a sample, and those that are nearest to the goal as they are. */
  private List<Computed> candidates(List<Node> records) {
    Boundary boundary = goal.boundary();
    int first = dice.below(Math.max(1, records.size()));
    List<Computed> live =
        IntStream.range(first, first + records.size())
            .mapToObj(place -> (Computed) records.get(place % records.size()))
            .filter(record -> !goal.equals(record.served))
            .filter(record -> record.source.fresh().passes)
            .filter(
                record -> record.left(boundary) != Type.NULL && record.right(boundary) != Type.NULL)
            .limit(MOST_CANDIDATES)
            .toList();
    if (live.isEmpty()) {
      return live;
    }
    List<Computed> cheapest =
        byCost(Stream.generate(() -> live.get(dice.below(live.size()))).limit(SAMPLE).distinct());
    // Any record can meet a rounding, unless its steps are wider than a field's range.
    if (boundary.kind() != Boundary.Kind.EQUALITY && failures == 0) {
      return cheapest;
    }
    List<Computed> nearest =
        live.stream()
            .map(record -> new Candidate(record, (long) Math.abs(goal.distance(record))))
            .sorted(Comparator.comparingLong(Candidate::cost))
            .map(Candidate::record)
            .limit(SAMPLE)
            .filter(record -> record.cost(drafts) < Computed.UNSURE_EVENT)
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
        .map(record -> new Candidate(record, record.cost(drafts)))
        .sorted(Comparator.comparingLong(Candidate::cost))
        .map(Candidate::record)
        .toList();
  }

  private static boolean isSure(Computed record) {
    return record.lineage(Node.class).stream().noneMatch(node -> node.unsure);
  }
}
