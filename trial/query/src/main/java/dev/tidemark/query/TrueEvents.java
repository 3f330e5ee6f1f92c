package dev.tidemark.query;

import dev.tidemark.spec.Contract;
import dev.tidemark.workload.Event;
import dev.tidemark.workload.EventIds;
import dev.tidemark.workload.Workload;
import dev.tidemark.workload.format.OpaqueFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The readable events of one seed, as longs. A user's generator can run only inside a trial, so
 * they are made there, and a query reads them afterwards.
 */
public final class TrueEvents {
  private final Workload workload;
  private final Runnable onStep;
  private final Event event;

  /** By input: each event's time and version, and then its values. */
  private final List<long[]> rows = new ArrayList<>();

  private final List<OpaqueFields> opaque = new ArrayList<>();

  /**
   * @param onStep tells a watchdog that the work is getting on
   */
  public TrueEvents(Contract contract, Workload workload, Runnable onStep) {
    this.workload = workload;
    this.onStep = onStep;
    event = workload.newEvent();
    while (rows.size() < contract.inputs().size()) {
      opaque.add(workload.opaqueFields(rows.size()));
      rows.add(load(rows.size()));
    }
  }

  private long[] load(int input) {
    LongStream.Builder longs = LongStream.builder();
    for (int partition = 0; partition < workload.partitions(input); partition++) {
      for (int offset = 0; offset < workload.length(input, partition); offset++) {
        workload.load(EventIds.of(input, partition, offset), event);
        onStep.run();
        if (!event.corrupt) {
          longs.add(event.time).add(event.version);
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

  long time(int input, int index) {
    return rows.get(input)[index * width()];
  }

  Map<String, Object> fields(int input, int index) {
    onStep.run();
    return workload.describe(event(input, index));
  }

  List<OpaqueFields.Content> contents(int input, int index) {
    Event found = event(input, index);
    return opaque.get(input).of(found.version, found.values);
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
