package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.rows.CommittedRows;
import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.code.UserModel;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntIterators;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs new instances of the model on the arrivals, and compares their rows with the job's. */
final class Predictor {
  private static final int RUNS = 200;
  private static final long LEAST_EVENTS = 1_000_000;
  private static final long MOST_RUNS = 5_000;

  final Arrivals arrivals;
  final CommittedRows committed;

  private final List<Contract.Output> outputs;
  private final Scenario scenario;
  private final Runnable onStep;
  private final long timersStopAfter;
  private @Nullable LostBranches branches;
  private boolean usedWatermarks;
  private int predictions;

  Predictor(
      List<Contract.Output> outputs,
      Scenario scenario,
      Arrivals arrivals,
      CommittedRows committed,
      Runnable onStep,
      long timersStopAfter) {
    this.timersStopAfter = timersStopAfter;
    this.outputs = outputs;
    this.scenario = scenario;
    this.arrivals = arrivals;
    this.committed = committed;

    this.onStep = onStep;
  }

  /** The first prediction plays these on its way. */
  void playOnTheWay(LostBranches lost) {
    branches = lost;
  }

  /** As {@link LostBranches#given}. */
  IntSet givenByBranches(int output) {
    return branches == null ? IntSet.of() : branches.given(output);
  }

  Prediction predict(Set<Race> reversed) {
    boolean first = ++predictions == 1;
    ModelRows rows =
        arrivals.survived() ? new ModelRows(this, reversed, first, first ? branches : null) : null;
    List<RowTable> expected = rows == null ? newTables() : rows.tables;
    List<Race> races =
        rows == null
            ? play(IntIterators.fromTo(0, arrivals.size()), reversed, expected)
            : rows.races;
    usedWatermarks |= rows != null && rows.usedWatermarks();
    return new Prediction(
        reversed,
        races,
        rows,
        IntStream.range(0, outputs.size())
            .mapToObj(output -> compare(output, expected.get(output), null))
            .toList());
  }

  /** Reports the overtaken events, if the model lacks a row because of them. */
  void reportOvertaken(Prediction nearest) {
    if (!arrivals.overtaken.any()) {
      return;
    }
    List<RowTable> given = nearest.rows().tables;
    List<RowTable> owed = of(arrivals.withPatientWatermarks()).allRows(nearest.reversed);
    if (IntStream.range(0, outputs.size())
        .anyMatch(
            output -> new Difference(owed.get(output), given.get(output)).missingCount() > 0)) {
      arrivals.overtaken.reportLost();
    }
  }

  /** By output, how its rows suffer from events of one key that have overtaken each other. */
  Map<Integer, Difference> harmOfReordering(Prediction nearest) {
    Map<Integer, Difference> harm = new TreeMap<>();
    Arrivals ordered = arrivals.inTheLogsOrder(usedWatermarks);
    if (ordered != null) {
      List<RowTable> owed = of(ordered).allRows(nearest.reversed);
      for (int output = 0; output < outputs.size(); output++) {
        harm.put(output, new Difference(owed.get(output), nearest.rows().tables.get(output)));
      }
      harm.values().removeIf(difference -> !difference.breaksGuarantee());
    }
    return harm;
  }

  private List<RowTable> allRows(Set<Race> reversed) {
    List<RowTable> rows = newTables();
    play(IntIterators.fromTo(0, arrivals.size()), reversed, rows);
    return rows;
  }

  /** One for each output. */
  List<RowTable> newTables() {
    return IntStream.range(0, outputs.size())
        .mapToObj(output -> committed.of(output).another())
        .toList();
  }

  /** Adds the rows that the arrivals at some places give, and returns the races that they met. */
  List<Race> play(IntIterator places, Set<Race> reversed, List<RowTable> into) {

    UserModel.Run model =
        start((row, output) -> into.get(output).add(row, into.get(output).size(), null));
    List<Race> races = arrivals.playTo(model, places, reversed, onStep);
    usedWatermarks |= model.usedWatermarks();
    return races;
  }

  UserModel.Run start(ObjIntConsumer<Map<String, Object>> rows) {
    return Objects.requireNonNull(scenario.model()).start(timersStopAfter, rows);
  }

  /** Only the first prediction is shown. */
  void show(Map<String, Object> row, int output) {
    if (predictions == 1) {
      scenario.predicted().add(output, row);
    }
  }

  /** The same model and rows, with another history. */
  Predictor of(Arrivals other) {
    return new Predictor(outputs, scenario, other, committed, onStep, timersStopAfter);
  }

  /** How often a search may run the model on all arrivals. A small trial may run more often. */
  long runs() {
    return Math.min(MOST_RUNS, Math.max(RUNS, LEAST_EVENTS / (arrivals.size() + 1)));
  }

  /** Compares with some of the job's rows, or for null with all. */
  Difference compare(int output, RowTable expected, @Nullable IntSet rows) {
    Difference difference = new Difference(expected, committed.of(output), rows);
    // The model has seen only the surviving order. Another may rightly have given other rows.
    if (outputs.get(output).guarantee() == Contract.Guarantee.AT_LEAST_ONCE) {
      difference.forgetStrangeRolledBack();
    }
    return difference;
  }

  /** Whether an upsert's only wrong rows come from a history in which other events were late. */
  boolean mayBeRightForALostHistory(int output, Difference difference) {
    return upserts(output)
        && arrivals.anyLate()
        && difference.onlyRolledBackRowsAreWrong()
        && !difference.zombieRestoredAnOlderRow();
  }

  int outputs() {
    return outputs.size();
  }

  boolean keepsRolledBackRows(int output) {
    return outputs.get(output).guarantee() != Contract.Guarantee.EXACTLY_ONCE;
  }

  boolean upserts(int output) {
    return outputs.get(output).guarantee() == Contract.Guarantee.UPSERT;
  }

  String keyText(long key) {
    return scenario.workload().keyText(key);
  }

  void step() {
    onStep.run();
  }

  boolean usedWatermarks() {
    return usedWatermarks;
  }
}
