package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.claims.OvertakenArrivals;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.workload.code.StageModel;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Gives the arrivals of a stage to new instances of its model, under other watermarks or in another
 * order.
 */
record ModelRerun(StageCode code, Wiring wiring, ModelHistory history) {
  private record Output(int key, LongList values) {}

  /** Whether the model would have given another record, had the watermark waited for these. */
  boolean lacksARecordFor(OvertakenArrivals overtaken) {
    Map<Output, Integer> given = play(new OvertakenArrivals(), Map.of(), false);
    return play(overtaken, Map.of(), false).entrySet().stream()
        .anyMatch(owed -> owed.getValue() > given.getOrDefault(owed.getKey(), 0));
  }

  /**
   * Whether the model gives other records in another order. If only upserts come of them, a key's
   * last record is all that counts.
   *
   * @param moved by its place among the arrivals, the one that is to come there
   */
  boolean differsIn(Int2IntMap moved) {
    if (moved.isEmpty()) {
      return false;
    }
    Map<Integer, StageModel.Call> byPlace = new HashMap<>();
    int[] arrivals = {0};
    history.forEach(
        call -> {
          if (call.values() != null && moved.containsKey(arrivals[0]++)) {
            byPlace.put(arrivals[0] - 1, call);
          }
        });
    Map<Integer, StageModel.Call> others = new HashMap<>();
    moved.forEach((place, from) -> others.put(place, Objects.requireNonNull(byPlace.get(from))));
    boolean lastOnly = wiring.reports.feedsOnlyUpserts(code.stage().name());
    OvertakenArrivals none = new OvertakenArrivals();
    return !play(none, Map.of(), lastOnly).equals(play(none, others, lastOnly));
  }

  private Map<Output, Integer> play(
      OvertakenArrivals awaited, Map<Integer, StageModel.Call> others, boolean lastOnly) {
    ModelHistory own = new ModelHistory(code.incoming().size(), wiring.spill);
    StageModel model = new StageModel(code, wiring.values, own, wiring.reports::gaveUp);
    model.stopTimersAfter(wiring.reports.horizon(), wiring.reports::followsFarAheadEvent);
    Map<Integer, StageModel.Key> keys = new TreeMap<>();
    long[] places = {0};
    int[] arrivals = {0};
    history.forEach(
        call -> {
          long place = places[0]++;
          if (call.values() != null) {
            StageModel.Call comes = others.getOrDefault(arrivals[0]++, call);
            int number = call.key().number;
            StageModel.Key key = keys.computeIfAbsent(number, first -> own.newKey(call.key().text));
            long met = awaited.patientWatermark(place, number, call.watermark());
            model.fireTimers(key, met, false);
            model.arrive(
                key, comes.source(), comes.time(), Objects.requireNonNull(comes.values()), met);
          }
        });
    Map<Output, Integer> counts = new HashMap<>();
    for (StageModel.Key key : keys.values()) {
      model.fireTimers(key, Long.MAX_VALUE, true);
      List<StageModel.Emitted> records = key.emitted();
      records.stream()
          .skip(lastOnly ? Math.max(0, records.size() - 1) : 0)
          .forEach(
              record ->
                  counts.merge(
                      new Output(key.number, LongList.of(record.values)), 1, Integer::sum));
    }
    return counts;
  }
}
