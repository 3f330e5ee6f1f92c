package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.workload.code.UserModel;
import it.unimi.dsi.fastutil.ints.IntIterators;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Asks the model what one history that was rolled back can have written to one output. */
final class LostPrediction {
  private final Contract contract;
  private final Predictor predictor;
  private final int output;
  private final RowTable committed;

  /** What it gives if no race is reversed. */
  private final RowTable usual;

  LostPrediction(Contract contract, Predictor predictor, int output) {
    this.contract = contract;
    this.predictor = predictor;
    this.output = output;
    committed = predictor.committed.of(output);
    usual = committed.another();
  }

  /**
   * Takes from some rows those that it gives. Returns whether it is shown to give none of the rest.
   */
  boolean takeGiven(IntSet rows) {
    List<RowTable> tables = new ArrayList<>(predictor.newTables());
    tables.set(output, usual);
    try {
      return take(rows, Set.of(), tables).races().isEmpty()
          || rows.isEmpty()
          || takeOfOtherOutcomes(rows);
    } catch (UserModel.Broken needsTheWholeInput) {
      // A model may rightly assume, as it ends, that it has had every event.
      rows.retainAll(Difference.strangeTo(usual, committed, rows));
      return false;
    }
  }

  private boolean takeOfOtherOutcomes(IntSet rows) {
    KeyByKey keys =
        new KeyByKey(
            predictor, predictor.predict(Set.of()), predictor.runs() * predictor.arrivals.size());
    if (keys.areIndependent()) {
      return keys.takeGiven(contract, output, rows);
    }
    return new Outcomes(reversed -> take(rows, reversed, predictor.newTables()), Set.of())
        .allOffend(predictor.runs());
  }

  private Outcomes.Score take(IntSet rows, Set<Race> reversed, List<RowTable> tables) {
    List<Race> races =
        predictor.play(IntIterators.fromTo(0, predictor.arrivals.size()), reversed, tables);
    rows.retainAll(Difference.strangeTo(tables.get(output), committed, rows));
    return new Outcomes.Score(races, rows.size());
  }

  /**
   * Those of an upsert's rows for whose key it gives some row. Call it after {@link #takeGiven}.
   */
  IntSet withAKeyOfIts(IntSet rows) {
    return IntOpenHashSet.toSet(usual.hasKeyOf(committed, rows.intStream()));
  }

  /** Those of an upsert's rows that it would not end with, had it gone on as another did. */
  IntSet staleAfter(Arrivals surviving, boolean withLateEvents, IntSet rows) {
    if (rows.isEmpty()) {
      return rows;
    }
    Predictor whole = predictor.of(predictor.arrivals.continuedAs(surviving, withLateEvents));
    List<RowTable> tables = whole.newTables();
    whole.play(IntIterators.fromTo(0, whole.arrivals.size()), Set.of(), tables);
    return IntOpenHashSet.toSet(whole.compare(output, tables.get(output), rows).surplus());
  }
}
