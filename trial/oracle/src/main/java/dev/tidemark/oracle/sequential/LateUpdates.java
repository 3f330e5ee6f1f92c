package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.ledger.WriteLog;
import dev.tidemark.oracle.ledger.WriteOrder;
import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.oracle.sequential.ModelRows.Call;
import dev.tidemark.workload.code.UserModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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

  /** How many of the rows that a row has overtaken are looked at, and how many are then tried. */
  private static final int LOOKED_AT = 64;

  private static final int TRIED = 3;

  private final Predictor predictor;
  private final Arrivals arrivals;
  private final int output;
  private final Set<Race> reversed;
  private final RowTable rows;
  private final ModelRows given;
  private final Difference difference;
  private int arrival;
  private long eventsLeft;

  /** By the model's row: the first and the last write of one that looks like it. */
  private long[] firstWrites = {};

  private long[] lastWrites = {};
  private int[] written = {};

  /** For a job whose rows are the model's. */
  LateUpdates(Predictor predictor, int output, Prediction nearest) {
    this.predictor = predictor;
    this.output = output;
    reversed = nearest.reversed;
    given = nearest.rows();
    difference = nearest.differences.get(output);
    arrivals = predictor.arrivals;
    rows = difference.expected;
    eventsLeft = predictor.runs() * arrivals.size();
  }

  Optional<Breach> firstBreach() {
    if (!given.hasRowsOfLateEvents(output)) {
      return Optional.empty();
    }
    pair(predictor.committed.writesOf(output));
    LongSet suspects = keysWithALateRowAhead();
    if (suspects.isEmpty()) {
      return Optional.empty();
    }
    int[] firstRows = firstRowsByArrival();
    for (IntList places : arrivals.byKey(suspects::contains).values()) {
      IntList earlier = new IntArrayList();
      long latest = Long.MIN_VALUE;
      for (int place : places.toIntArray()) {
        for (int row = firstRows[place]; row < firstRows[place + 1]; row++) {
          if (lastWrites[row] < latest && given.isOfALateEvent(output, row)) {
            IntList own =
                IntArrayList.toList(IntStream.range(firstRows[place], firstRows[place + 1]));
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

  /** Those with a late event's row that was written before some earlier row of theirs. */
  private LongSet keysWithALateRowAhead() {
    LongSet keys = new LongOpenHashSet();
    Long2LongOpenHashMap latest = new Long2LongOpenHashMap();
    latest.defaultReturnValue(Long.MIN_VALUE);
    for (int row = 0; row < rows.size() && callOf(row).arrival() < arrivals.size(); row++) {
      long key = arrivals.keyAt(callOf(row).arrival());
      long before = latest.get(key);
      if (lastWrites[row] < before && given.isOfALateEvent(output, row)) {
        keys.add(key);
      }
      latest.put(key, Math.max(before, firstWrites[row]));
    }
    return keys;
  }

  private int[] firstRowsByArrival() {
    int[] firstRows = new int[arrivals.size() + 2];
    for (int row = 0; row < rows.size(); row++) {
      firstRows[callOf(row).arrival() + 1]++;
    }
    for (int place = 1; place < firstRows.length; place++) {
      firstRows[place] += firstRows[place - 1];
    }
    return firstRows;
  }

  private Call callOf(int row) {
    return given.callOf(output, row);
  }

  private void pair(WriteLog log) {
    firstWrites = new long[rows.size()];
    lastWrites = new long[rows.size()];
    written = new int[rows.size()];
    if (difference.isEmpty()) {
      long[] sequences = new long[log.size()];
      Arrays.setAll(sequences, log::sequence);
      difference.forEachPair(
          (expected, actual, from, to) -> {
            long first = Long.MAX_VALUE;
            long last = Long.MIN_VALUE;
            for (int at = from; at < to; at++) {
              first = Math.min(first, sequences[actual[at]]);
              last = Math.max(last, sequences[actual[at]]);
            }
            for (int at = from; at < to; at++) {
              firstWrites[expected[at]] = first;
              lastWrites[expected[at]] = last;
              written[expected[at]] = actual[from];
            }
          });
    }
  }

  /**
   * The likeliest first. An event may update several windows, so a row is taken only for the
   * successor of those that it is more like than any other row of its call is.
   */
  private List<Integer> overtakenBy(int row, IntList earlier, IntList ofItsArrival) {
    Call call = callOf(row);
    return IntStream.range(0, earlier.size())
        .map(back -> earlier.getInt(earlier.size() - 1 - back))
        .filter(older -> firstWrites[older] > lastWrites[row] && !callOf(older).equals(call))
        .limit(eventsLeft > 0 ? LOOKED_AT : 0)
        .filter(
            older ->
                ofItsArrival
                    .intStream()
                    .filter(other -> other != row && callOf(other).equals(call))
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
    int late = callOf(newer).arrival();
    Call cause = callOf(older);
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
        if (place == cause.arrival()) {
          play(model, late, cause.timer() ? before : arrivals.watermarkAt(place));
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
