package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.ledger.ExpectedLog;
import dev.tidemark.oracle.ledger.Ledger;
import dev.tidemark.oracle.ledger.ModelTimers;
import dev.tidemark.oracle.rows.Postings;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.workload.code.UserModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of the model on the surviving history, which notes when each row is due and which rows
 * keep their order.
 *
 * <p>Under one key of one task, the rows of events keep the order of the events, and the rows of
 * timers that of the timers' times. Nothing orders the one kind against the other, or a timer that
 * was set in the past: a restore decides when those fire.
 */
final class ModelRows {
  // What the calls of one key have shown so far.
  private static final int LAST_ARRIVAL = 0;
  private static final int MET = 1;
  private static final int LAST_TIMER = 2;

  /** The highest time or watermark. A job that sorts its events cannot emit sooner. */
  private static final int REACHED = 3;

  private static final int WIDTH = 4;

  /** A call of the model: for an arrival, or for the timers that fire just before it. */
  record Call(int arrival, boolean timer) {}

  final List<Race> races = new ArrayList<>();

  final ModelTimers timers = new ModelTimers();
  private final Predictor predictor;
  private final Set<Race> reversed;
  private final boolean withTerms;
  private final Arrivals arrivals;
  final List<RowTable> tables;
  private final List<IntArrayList> calls;
  private final List<BitSet> ofLateEvents;
  private final List<ExpectedLog> terms;
  private final LongArrayList keys = new LongArrayList();
  private final Expected cursor = new Expected();
  private final UserModel.Run model;
  private int arrival;

  /**
   * @param withTerms false for the many runs of a search, as pages are never given back
   */
  ModelRows(
      Predictor predictor, Set<Race> reversed, boolean withTerms, @Nullable LostBranches branches) {
    this.reversed = reversed;
    this.withTerms = withTerms;
    this.predictor = predictor;
    arrivals = predictor.arrivals;
    tables = predictor.newTables();
    terms = Stream.generate(() -> new ExpectedLog(arrivals.spill)).limit(tables.size()).toList();
    calls = Stream.generate(IntArrayList::new).limit(tables.size()).toList();
    ofLateEvents = Stream.generate(BitSet::new).limit(tables.size()).toList();
    model = predictor.start(this::gave);
    Predicate<Race> note = race -> races.add(race) && reversed.contains(race);
    while (branches != null && branches.nextPlace() <= arrivals.size()) {
      playUpTo(branches.nextPlace(), note);
      branches.playFrom(model, tables);
    }
    playUpTo(arrivals.size(), note);
    arrivals.end(model, note);
  }

  private void playUpTo(int end, Predicate<Race> note) {
    for (; arrival < end; arrival++) {
      arrivals.readAhead(model, arrival);
      arrivals.play(model, arrival, arrivals.watermarkAt(arrival), note);
      takeArrival();
      predictor.step();
    }
  }

  boolean usedWatermarks() {
    return model.usedWatermarks();
  }

  Call callOf(int output, int row) {
    int packed = calls.get(output).getInt(row);
    return new Call(packed < 0 ? ~packed : packed, packed < 0);
  }

  boolean hasRowsOfLateEvents(int output) {
    return !ofLateEvents.get(output).isEmpty();
  }

  /** Whether a late event has given it, and no timer. */
  boolean isOfALateEvent(int output, int row) {
    return ofLateEvents.get(output).get(row);
  }

  /** Raises a value of the key in hand to at least so much, and returns it. */
  private long raise(int column, long least) {
    int at = model.keyNumber() * WIDTH + column;
    while (at >= keys.size()) {
      keys.add(Long.MIN_VALUE);
    }
    long value = Math.max(keys.getLong(at), least);
    keys.set(at, value);
    return value;
  }

  private long get(int column) {
    return raise(column, Long.MIN_VALUE);
  }

  private void takeArrival() {
    raise(LAST_ARRIVAL, arrival);
    raise(REACHED, Math.max(raise(MET, arrivals.watermarkAt(arrival)), model.time()));
  }

  private void gave(Map<String, Object> row, int output) {
    if (model.inTimer()) {
      ofTimer(model.time());
    } else if (arrival < arrivals.size()) {
      ofEvent();
      if (model.time() <= arrivals.watermarkAt(arrival)) {
        ofLateEvents.get(output).set(tables.get(output).size());
      }
    } else {
      cursor.of(Long.MAX_VALUE, Expected.NEVER_DUE, 0);
    }
    tables.get(output).add(row, tables.get(output).size(), null);
    if (withTerms) {
      terms.get(output).add(cursor);
    }
    predictor.show(row, output);
    calls.get(output).add(model.inTimer() ? ~arrival : arrival);
  }

  private void ofTimer(long time) {
    timers.gave(time);
    cursor.of(time, raise(REACHED, time), arrivals.epochAt((int) get(LAST_ARRIVAL)));
    if (time > get(MET) && time == raise(LAST_TIMER, time)) {
      cursor.lane = lane(1);
      cursor.rank = time;
    }
  }

  private void ofEvent() {
    takeArrival();
    cursor.of(
        model.time(),
        get(MET) == Long.MIN_VALUE ? Expected.AT_ONCE : get(REACHED),
        arrivals.epochAt(arrival));
    cursor.lane = lane(2);
    cursor.rank = arrival;
  }

  private long lane(int kind) {
    return (long) model.keyNumber() << Integer.SIZE
        | arrivals.taskAt((int) get(LAST_ARRIVAL)) << 2
        | kind;
  }

  /** A timer's row waits for its time. Only an upsert may show it sooner, as a partial result. */
  private IntFunction<Expected> termsOf(int output) {
    boolean upsert = predictor.upserts(output);
    return row -> {
      Expected expected = terms.get(output).get(row);
      if (!upsert && callOf(output, row).timer() && expected.time != Long.MAX_VALUE) {
        expected.notBefore = expected.time;
      }
      return expected;
    };
  }

  /** Each race may rightly go the other way, and add a delete. */
  void postTo(Ledger ledger) {
    if (!withTerms) {
      new ModelRows(predictor, reversed, true, null).postTo(ledger);
      return;
    }
    int spare =
        races.stream()
            .collect(Collectors.groupingBy(Race::key, Collectors.summingInt(race -> 1)))
            .values()
            .stream()
            .reduce(0, Math::max);
    for (int output = 0; output < tables.size(); output++) {
      Postings postings = new Postings(predictor.committed, output, ledger);
      postings.post(tables.get(output), termsOf(output));
      postings.postDeletes(tables.get(output), spare);
    }
    ledger.settle();
  }
}
