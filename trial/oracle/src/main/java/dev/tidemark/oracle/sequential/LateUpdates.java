package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.ledger.WriteLog;
import dev.tidemark.oracle.ledger.WriteOrder;
import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.workload.UserModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Holds an exactly-once output to the {@link WriteOrder}. The model itself tells which row replaces
 * which: the row of a late event replaces an earlier one if, had the event come just before that
 * was emitted, the model would have given the later row and not the earlier. It is asked only about
 * rows that the job wrote the other way round.
 */
final class LateUpdates {
  /** An update, and the number of the job's row that it replaces but was written before. */
  record Breach(Map<String, String> newer, int written) {}

  /** A call of the model: for an arrival, or for the timers that fire just before it. */
  private record Call(int arrival, boolean timer) {}

  /** How many of the rows that a row has overtaken are looked at, and how many are then tried. */
  private static final int LOOKED_AT = 64;

  private static final int TRIED = 3;

  private final Predictor predictor;
  private final Arrivals arrivals;
  private final int output;
  private final Set<Race> reversed;
  private final RowTable rows;
  private final List<Call> calls = new ArrayList<>();
  private int arrival;
  private long eventsLeft;

  /** By the model's row: the first and the last write of one that looks like it. */
  private long[] firstWrites = {};

  private long[] lastWrites = {};
  private int[] written = {};

  /** For a job whose rows are the model's, under these outcomes of the races. */
  LateUpdates(Predictor predictor, int output, Set<Race> reversed) {
    this.predictor = predictor;
    this.output = output;
    this.reversed = reversed;
    arrivals = predictor.arrivals;
    rows = predictor.committed.of(output).another();
    eventsLeft = predictor.runs() * arrivals.size();
  }

  Optional<Breach> firstBreach() {
    Map<Integer, IntList> rowsByArrival = predict();
    pair(predictor.committed.writesOf(output));
    for (IntList places : arrivals.byKey().values()) {
      IntList earlier = new IntArrayList();
      long latest = Long.MIN_VALUE;
      for (int place : places.toIntArray()) {
        IntList own = rowsByArrival.getOrDefault(place, IntList.of());
        for (int row : own.toIntArray()) {
          if (lastWrites[row] < latest && !calls.get(row).timer && arrivals.isLate(place)) {
            for (int older : overtakenBy(row, earlier, own)) {
              if (replaces(row, older, places)) {
                return Optional.of(new Breach(rows.fields(row), written[older]));
              }
            }
          }
          earlier.add(row);
          latest = Math.max(latest, firstWrites[row]);
        }
      }
    }
    return Optional.empty();
  }

  private Map<Integer, IntList> predict() {
    Map<Integer, IntList> rowsByArrival = new HashMap<>();
    UserModel.Run model =
        start(
            (row, call) -> {
              rowsByArrival
                  .computeIfAbsent(call.arrival, first -> new IntArrayList(1))
                  .add(rows.size());
              calls.add(call);
              rows.add(row, rows.size(), null);
            });
    for (int place = 0; place < arrivals.size(); place++) {
      play(model, place, arrivals.watermarkAt(place));
    }
    arrival = arrivals.size();
    arrivals.end(model, reversed::contains);
    return rowsByArrival;
  }

  private void pair(WriteLog log) {
    firstWrites = new long[rows.size()];
    lastWrites = new long[rows.size()];
    written = new int[rows.size()];
    Difference difference = predictor.compare(output, rows, null);
    if (difference.isEmpty()) {
      difference.forEachPair(
          (expected, actual) -> {
            LongSummaryStatistics writes =
                IntStream.of(actual).mapToLong(log::sequence).summaryStatistics();
            for (int row : expected) {
              firstWrites[row] = writes.getMin();
              lastWrites[row] = writes.getMax();
              written[row] = actual[0];
            }
          });
    }
  }

  /**
   * The likeliest first. An event may update several windows, so a row is taken only for the
   * successor of those that it is more like than any other row of its call is.
   */
  private List<Integer> overtakenBy(int row, IntList earlier, IntList ofItsArrival) {
    Call call = calls.get(row);
    return IntStream.range(0, earlier.size())
        .map(back -> earlier.getInt(earlier.size() - 1 - back))
        .filter(older -> firstWrites[older] > lastWrites[row] && !calls.get(older).equals(call))
        .limit(eventsLeft > 0 ? LOOKED_AT : 0)
        .filter(
            older ->
                ofItsArrival
                    .intStream()
                    .filter(other -> other != row && calls.get(other).equals(call))
                    .allMatch(other -> distance(other, older) > distance(row, older)))
        .boxed()
        .sorted(Comparator.comparingInt(older -> distance(row, older)))
        .limit(TRIED)
        .toList();
  }

  private int distance(int one, int other) {
    return Difference.differingFields(rows.fields(one), rows.fields(other)).size();
  }

  /** Plays one key with the late event moved to just before the call that gave the older row. */
  private boolean replaces(int newer, int older, IntList places) {
    int late = calls.get(newer).arrival;
    Call cause = calls.get(older);
    RowTable inItsPlace = rows.another();
    RowTable since = rows.another();
    boolean[] moved = {false};
    UserModel.Run model =
        start(
            (row, call) -> {
              if (moved[0]) {
                since.add(row, 0, null);
                if (call.equals(cause)) {
                  inItsPlace.add(row, 0, null);
                }
              }
            });
    try {
      long before = Long.MIN_VALUE;
      for (int at = 0; at < places.size() && places.getInt(at) <= late; at++, eventsLeft--) {
        int place = places.getInt(at);
        if (place == cause.arrival) {
          play(model, late, cause.timer ? before : arrivals.watermarkAt(place));
          moved[0] = true;
        }
        before = arrivals.watermarkAt(place);
        if (place != late) {
          play(model, place, before);
        }
      }
      arrival = late;
      model.fireTimersOfLastKey(before);
    } catch (UserModel.Broken needsOtherKeys) {
      return false;
    }
    return !gives(inItsPlace, older) && gives(since, newer);
  }

  private boolean gives(RowTable table, int row) {
    return Difference.strangeTo(table, rows, IntSet.of(row)).isEmpty();
  }

  private UserModel.Run start(BiConsumer<Map<String, Object>, Call> listener) {
    UserModel.Run[] model = new UserModel.Run[1];
    model[0] =
        predictor.start(
            (row, to) -> {
              if (to == output) {
                listener.accept(row, new Call(arrival, model[0].inTimer()));
              }
            });
    return model[0];
  }

  private void play(UserModel.Run model, int place, long watermark) {
    arrival = place;
    arrivals.play(model, place, watermark, reversed::contains);
    predictor.step();
  }
}
