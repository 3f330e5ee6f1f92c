package dev.tidemark.query;

import dev.tidemark.spec.Contract;
import dev.tidemark.workload.Event;
import dev.tidemark.workload.EventIds;
import dev.tidemark.workload.Relations;
import dev.tidemark.workload.Workload;
import dev.tidemark.workload.format.OpaqueFields;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The readable events of one seed, as longs. A user's generator can run only inside a trial, so
 * they are made there, and a query reads them afterwards.
 */
public final class TrueEvents {
  private static final long DELETES = -1;

  private final Workload workload;
  private final Runnable onStep;
  private final Event event;
  private final boolean backwards;

  /** By input: each event's time, its version or {@link #DELETES}, and then its values. */
  private final List<long[]> rows = new ArrayList<>();

  /** By input, the events that are rows of its table in the end. */
  private final List<BitSet> current = new ArrayList<>();

  private final List<OpaqueFields> opaque = new ArrayList<>();

  /**
   * @param onStep tells a watchdog that the work is getting on
   */
  public TrueEvents(Contract contract, Workload workload, Runnable onStep) {
    this(contract, workload, onStep, true);
  }

  public TrueEvents(Contract contract, Workload workload, Runnable onStep, boolean withResends) {
    backwards = false;
    this.workload = workload;
    this.onStep = onStep;
    event = workload.newEvent();
    for (Contract.Input input : contract.inputs().values()) {
      opaque.add(workload.opaqueFields(rows.size()));
      rows.add(load(rows.size(), withResends));
      current.add(rowsOf(current.size(), input));
    }
  }

  private TrueEvents(TrueEvents forwards) {
    workload = forwards.workload;
    onStep = forwards.onStep;
    event = forwards.event;
    rows.addAll(forwards.rows);
    current.addAll(forwards.current);
    opaque.addAll(forwards.opaque);
    backwards = true;
  }

  /** The same tables, whose rows are read from the last to the first. */
  public TrueEvents reversed() {
    return new TrueEvents(this);
  }

  /** In a changelog each key's last event, unless it deletes, and otherwise all. */
  private BitSet rowsOf(int input, Contract.Input rule) {
    BitSet kept = new BitSet();
    Set<List<Long>> keys = new HashSet<>();
    int[] key = rule.keySlots();
    for (int index = count(input) - 1; index >= 0; index--) {
      kept.set(
          index,
          rule.changelog() == null
              || (keys.add(valuesAt(key, event(input, index))) && !deletes(input, index)));
    }
    return kept;
  }

  private static List<Long> valuesAt(int[] slots, Event event) {
    return IntStream.of(slots).mapToObj(slot -> event.values[slot]).toList();
  }

  private long[] load(int input, boolean withResends) {
    LongStream.Builder longs = LongStream.builder();
    for (int partition = 0; partition < workload.partitions(input); partition++) {
      for (int offset = 0; offset < workload.length(input, partition); offset++) {
        long id = EventIds.of(input, partition, offset);
        workload.load(id, event);
        onStep.run();
        if (!event.corrupt && (withResends || !Relations.isResend(workload, id))) {
          longs.add(event.time).add(event.deletes ? DELETES : event.version);
          for (long value : event.values) {
            longs.add(value);
          }
        }
      }
    }
    return longs.build().toArray();
  }

  int count(int input) {
    return rows.get(input).length / width();
  }

  /** The places of a table's rows, in the order in which they are read. */
  IntStream places(int input, boolean allChanges) {
    int count = count(input);
    return IntStream.range(0, count)
        .map(place -> backwards ? count - 1 - place : place)
        .filter(place -> allChanges || current.get(input).get(place));
  }

  boolean deletes(int input, int index) {
    return rows.get(input)[index * width() + 1] == DELETES;
  }

  long time(int input, int index) {
    return rows.get(input)[index * width()];
  }

  Map<String, Object> fields(int input, int index) {
    onStep.run();
    return workload.describe(event(input, index));
  }

  List<OpaqueFields.Content> contents(int input, int index) {
    Event found = event(input, index);
    return deletes(input, index) ? List.of() : opaque.get(input).of(found.version, found.values);
  }

  private Event event(int input, int index) {
    event.id = EventIds.of(input, 0, 0);
    event.version = (int) rows.get(input)[index * width() + 1];
    System.arraycopy(rows.get(input), index * width() + 2, event.values, 0, event.values.length);
    return event;
  }

  private int width() {
    return 2 + event.values.length;
  }
}
