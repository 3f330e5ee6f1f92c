package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.ledger.ExpectedLog;
import dev.tidemark.oracle.ledger.Ledger;
import dev.tidemark.oracle.ledger.ModelTimers;
import dev.tidemark.oracle.rows.Postings;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.workload.UserModel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One more run of the model, which notes when each row is due and which rows keep their order.
 *
 * <p>Under one key of one task, the rows of events keep the order of the events, and the rows of
 * timers that of the timers' times. Nothing orders the one kind against the other, or a timer that
 * was set in the past: a restore decides when those fire.
 */
final class ModelRows {
  /** What the calls of one key have shown so far. */
  private static final class Key {
    final int number;
    int task;
    int epoch;
    long met = Long.MIN_VALUE;
    long lastTimer = Long.MIN_VALUE;

    /** The highest time or watermark. A job that sorts its events cannot emit sooner. */
    long reached = Long.MIN_VALUE;

    Key(int number) {
      this.number = number;
    }
  }

  final ModelTimers timers = new ModelTimers();
  private final Predictor predictor;
  private final Arrivals arrivals;
  private final List<RowTable> tables;
  private final List<ExpectedLog> terms;
  private final Map<String, Key> keys = new HashMap<>();
  private final Expected cursor = new Expected();
  private final UserModel.Run model;
  private int arrival;

  /** For a job whose rows are the model's, under these outcomes of the races. */
  ModelRows(Predictor predictor, Set<Race> reversed) {
    this.predictor = predictor;
    arrivals = predictor.arrivals;
    tables = predictor.newTables();
    terms = Stream.generate(ExpectedLog::new).limit(tables.size()).toList();
    model = predictor.start(this::gave);
    for (; arrival < arrivals.size(); arrival++) {
      arrivals.play(model, arrival, arrivals.watermarkAt(arrival), reversed::contains);
      takeArrival(keyInHand());
      predictor.step();
    }
    arrivals.end(model, reversed::contains);
  }

  private Key keyInHand() {
    return keys.computeIfAbsent(model.key(), first -> new Key(keys.size()));
  }

  private void takeArrival(Key key) {
    key.task = arrivals.taskAt(arrival);
    key.epoch = arrivals.epochAt(arrival);
    key.met = Math.max(key.met, arrivals.watermarkAt(arrival));
    key.reached = Math.max(key.reached, Math.max(key.met, model.time()));
  }

  private void gave(Map<String, Object> row, int output) {
    if (model.inTimer()) {
      ofTimer(keyInHand(), model.time());
    } else if (arrival < arrivals.size()) {
      ofEvent(keyInHand());
    } else {
      cursor.of(Long.MAX_VALUE, Expected.NEVER_DUE, 0);
    }
    tables.get(output).add(row, tables.get(output).size(), null);
    terms.get(output).add(cursor);
  }

  private void ofTimer(Key key, long time) {
    timers.gave(time);
    key.reached = Math.max(key.reached, time);
    cursor.of(time, key.reached, key.epoch);
    if (time > key.met && time >= key.lastTimer) {
      cursor.lane = laneOf(key, 1);
      cursor.rank = time;
      key.lastTimer = time;
    }
  }

  private void ofEvent(Key key) {
    takeArrival(key);
    cursor.of(model.time(), key.met == Long.MIN_VALUE ? Expected.AT_ONCE : key.reached, key.epoch);
    cursor.lane = laneOf(key, 2);
    cursor.rank = arrival;
  }

  private static long laneOf(Key key, int kind) {
    return (long) key.number << Integer.SIZE | key.task << 2 | kind;
  }

  /**
   * @param races all that the model met. Each may rightly go the other way, and add a delete
   */
  void postTo(Ledger ledger, List<Race> races) {
    int spare =
        races.stream()
            .collect(Collectors.groupingBy(Race::key, Collectors.summingInt(race -> 1)))
            .values()
            .stream()
            .reduce(0, Math::max);
    for (int output = 0; output < tables.size(); output++) {
      Postings postings = new Postings(predictor.committed, output, ledger);
      postings.post(tables.get(output), terms.get(output)::get);
      postings.postDeletes(tables.get(output), spare);
    }
    ledger.settle();
  }
}
