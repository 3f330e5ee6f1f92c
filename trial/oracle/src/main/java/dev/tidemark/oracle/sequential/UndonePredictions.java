package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.claims.JobMonitor;
import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.spec.contract.Contract;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Holds the rows that each restart has left in an output to their own history. */
final class UndonePredictions {
  /** What is found of one output's rolled-back rows, by their numbers. */
  static final class Result {
    /** Their own history does not give them. */
    final IntSet wrong = new IntLinkedOpenHashSet();

    /** Each is the last of an upsert's key, and lacks events that both histories would count. */
    final IntSet stale = new IntLinkedOpenHashSet();

    final IntSet undecided = new IntLinkedOpenHashSet();
  }

  private final Contract contract;
  private final JobMonitor monitor;
  private final List<Arrivals.Undone> byRestart = new ArrayList<>();

  /** By restart and output, how many rows had been committed. */
  private final List<int[]> rowsBefore = new ArrayList<>();

  UndonePredictions(Contract contract, JobMonitor monitor) {
    this.contract = contract;
    this.monitor = monitor;
  }

  void rolledBack(Arrivals surviving, int[] rowsByOutput) {
    byRestart.add(surviving.undone());
    rowsBefore.add(rowsByOutput);
  }

  LostBranches branches(Predictor predictor) {
    return new LostBranches(predictor, monitor, byRestart);
  }

  /**
   * For an output that is not exactly-once, and is right but for its rolled-back rows. A model need
   * not give an upsert's earlier rows. If it gives all that survived, it must give these too.
   */
  Result judge(Predictor predictor, int output, Difference difference) {
    RowTable committed = predictor.committed.of(output);
    IntSet given = predictor.givenByBranches(output);
    IntSet strange = strangeOf(difference, committed, committed::rolledBack);
    IntSet last = IntOpenHashSet.toSet(difference.surplus());
    boolean givesAll =
        strange.isEmpty()
            || strangeOf(difference, committed, row -> !committed.rolledBack(row)).isEmpty();
    Map<Integer, IntSet> open = new TreeMap<>();
    IntStream.concat(
            strange.intStream().filter(row -> givesAll && !given.contains(row)), last.intStream())
        .forEach(
            row ->
                open.computeIfAbsent(committed.undoneBy(row), first -> new IntOpenHashSet())
                    .add(row));
    Result result = new Result();
    boolean rewritten = difference.missingWereWritten();
    open.forEach(
        (restart, rows) -> {
          Arrivals arrivals =
              restart < 0 ? null : byRestart.get(restart).whole(monitor.lostAt(restart));
          if (arrivals == null) {
            result.undecided.addAll(rows);
            return;
          }
          LostPrediction own = new LostPrediction(contract, predictor.of(arrivals), output);
          IntSet notGiven = new IntOpenHashSet(rows);
          notGiven.removeAll(given);
          boolean shown = notGiven.isEmpty() || own.takeGiven(notGiven);
          IntSet excused = !shown ? notGiven : givesAll ? IntSet.of() : own.withAKeyOfIts(notGiven);
          notGiven.forEach(
              row -> (excused.contains(row) ? result.undecided : result.wrong).add(row));
          // If the replay wrote nothing for a row's key, it had no event that the row lacks.
          IntSet overwriting =
              committed.ofZombiesOverTheReplay(rows, restart, rowsBefore.get(restart)[output]);
          rows.removeIf(
              row ->
                  !last.contains(row)
                      || result.wrong.contains(row)
                      || (rewritten && !overwriting.contains(row)));
          IntSet behind = own.staleAfter(predictor.arrivals, true, rows);
          IntSet stale = own.staleAfter(predictor.arrivals, false, behind);
          behind.forEach(row -> (stale.contains(row) ? result.stale : result.undecided).add(row));
        });
    return result;
  }

  private static IntSet strangeOf(Difference difference, RowTable committed, IntPredicate which) {
    BitSet cleanUps = committed.cleanUps();
    IntSet rows =
        IntOpenHashSet.toSet(
            IntStream.range(0, committed.size())
                .filter(row -> which.test(row) && !cleanUps.get(row)));
    return rows.isEmpty() ? rows : Difference.strangeTo(difference.expected, committed, rows);
  }
}
