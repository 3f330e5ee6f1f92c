package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.claims.JobMonitor;
import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.workload.code.UserModel;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Plays each history that was rolled back from where it leaves the surviving one, on a copy of the
 * model. That costs only the arrivals that were lost. It can show that a row is given, and never
 * that it is not: what is left goes to a {@link LostPrediction}, which begins at the first event.
 */
final class LostBranches {
  private final Predictor predictor;
  private final JobMonitor monitor;
  private final List<Arrivals.Undone> restarts;

  /** By restart and output, the rows that no branch has given yet. */
  private final NavigableMap<Integer, Map<Integer, IntSet>> open = new TreeMap<>();

  /** By output. */
  private final List<IntSet> given = new ArrayList<>();

  LostBranches(Predictor predictor, JobMonitor monitor, List<Arrivals.Undone> restarts) {
    this.predictor = predictor;
    this.monitor = monitor;
    this.restarts = restarts;
    for (int output = 0; output < predictor.outputs(); output++) {
      given.add(new IntOpenHashSet());
      if (predictor.keepsRolledBackRows(output)) {
        findOpenRows(output);
      }
    }
  }

  /** A row that the surviving history wrote too is judged as one of that. */
  private void findOpenRows(int output) {
    RowTable committed = predictor.committed.of(output);
    committed
        .onlyRolledBack()
        .filter(row -> committed.undoneBy(row) >= 0)
        .forEach(
            row ->
                open.computeIfAbsent(committed.undoneBy(row), first -> new HashMap<>())
                    .computeIfAbsent(output, first -> new IntOpenHashSet())
                    .add(row));
  }

  /** How many arrivals the surviving run must have had when it next calls {@link #playFrom}. */
  int nextPlace() {
    return open.isEmpty() ? Integer.MAX_VALUE : restarts.get(open.firstKey()).survivors;
  }

  /**
   * @param soFar the rows that the surviving run has given
   */
  void playFrom(UserModel.Run surviving, List<RowTable> soFar) {
    Map.Entry<Integer, Map<Integer, IntSet>> next = open.pollFirstEntry();
    Map<Integer, IntSet> rows = next.getValue();
    rows.entrySet().removeIf(each -> !isWorthIt(each.getKey(), each.getValue(), soFar));
    Arrivals lost =
        rows.isEmpty() ? null : restarts.get(next.getKey()).tail(monitor.lostAt(next.getKey()));
    if (lost != null) {
      try {
        play(surviving, lost, rows);
      } catch (UserModel.Broken leftToTheWholeHistory) {
        // The rows that it gave before it threw have been taken.
      }
    }
  }

  /** A model need not give an upsert's earlier rows. If it gives few, nobody will ask for these. */
  private boolean isWorthIt(int output, IntSet rows, List<RowTable> soFar) {
    RowTable committed = predictor.committed.of(output);
    return 2L * soFar.get(output).size()
        >= IntStream.range(0, rows.intStream().min().orElseThrow())
            .filter(row -> !committed.rolledBack(row))
            .count();
  }

  private void play(UserModel.Run surviving, Arrivals lost, Map<Integer, IntSet> rows) {
    List<RowTable> tables = predictor.newTables();
    UserModel.Run branch =
        surviving.branch(
            (row, output) -> {
              if (rows.containsKey(output)) {
                tables.get(output).add(row, tables.get(output).size(), null);
              }
            });
    if (branch == null) {
      return;
    }
    long highest = Long.MIN_VALUE;
    for (int place = 0; place < lost.size(); place++) {
      highest = Math.max(highest, lost.watermarkAt(place));
      lost.play(branch, place, lost.watermarkAt(place), race -> false);
      predictor.step();
    }
    // The job can seldom have written the row of a later timer, and there may be many of those.
    branch.fireTimersOfAllKeys(highest, (key, timer, setAt) -> false);
    if (!takesAll(tables, rows)) {
      lost.end(branch, race -> false);
      takesAll(tables, rows);
    }
  }

  private boolean takesAll(List<RowTable> tables, Map<Integer, IntSet> rows) {
    rows.forEach(
        (output, left) -> {
          IntSet strange =
              Difference.strangeTo(tables.get(output), predictor.committed.of(output), left);
          left.intStream().filter(row -> !strange.contains(row)).forEach(given.get(output)::add);
          left.retainAll(strange);
        });
    return rows.values().stream().allMatch(IntSet::isEmpty);
  }

  /** The rolled-back rows of an output that their own histories are shown to give. */
  IntSet given(int output) {
    return given.get(output);
  }
}
