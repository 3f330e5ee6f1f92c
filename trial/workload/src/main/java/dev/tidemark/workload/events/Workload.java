package dev.tidemark.workload.events;

import dev.tidemark.spec.expression.Type;
import dev.tidemark.workload.format.OpaqueFields;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The input of one trial. Every event is a pure function of the spec, the seed and its id, so any
 * can be made again at any time and none is stored. Inputs are numbered as in the contract.
 *
 * <p>Simulated time starts at 0. Records reach the log in batches, as producers flush them.
 */
public interface Workload {
  /** The processing time, in epoch milliseconds, at simulated time 0. Never negative. */
  long epochMillis();

  /** The simulated time by which every partition has ended. */
  long durationMillis();

  /**
   * How far the inputs have come by a simulated time, by the clock of their producers. That is
   * further only where a log is played faster than it was written.
   */
  default long writtenByMillis(long atMillis) {
    return atMillis;
  }

  default Traffic traffic() {
    return Traffic.EVEN;
  }

  /**
   * The simulated time at which the first partition ends that was open for a while. Production has
   * no such moment, so what a job writes only afterwards it may never write there.
   */
  long endBeginsAtMillis();

  /** An event time that is a span, a window and its lateness after the last ordinary event. */
  long horizon();

  /** Whether one event is stamped far ahead, so that a watermark may pass the horizon early. */
  default boolean hasFarAheadEvent() {
    return false;
  }

  /**
   * Whether a time is as soon after the event that is stamped far ahead as the {@link #horizon} is
   * after the others. That event's timers may go on for so long, though they are past the horizon.
   */
  default boolean followsFarAheadEvent(long time) {
    return false;
  }

  /**
   * The simulated times at which watermarks rest on a window's boundary, before its events come.
   */
  List<Long> boundaryHoldsMillis();

  /** Whether producers take up newer versions during the trial, and have not used all before it. */
  boolean changesVersions();

  int partitions(int input);

  /** The simulated time from which a partition exists. Only an input's last may be above 0. */
  long addedAtMillis(int input, int partition);

  /** How many records a partition will hold. */
  int length(int input, int partition);

  /**
   * The simulated time at which a record reaches the log. It never falls as the offset rises. At
   * the partition's length, it is the time at which the partition ends.
   */
  long appendedAtMillis(int input, int partition, int offset);

  /**
   * A record's timestamp in the log: when it was sent, or its event time if the input says so. It
   * is part of the record, so it stays the same where the record is made to come at another time.
   */
  long timestamp(long id);

  /** How many records a partition holds at a simulated time. */
  int appendedBy(int input, int partition, long atMillis);

  /** A cursor with room for an event of any input. */
  Event newEvent();

  void load(long id, Event into);

  /** Loads at most {@link EventRun#MOST} events of one partition, from an even offset on. */
  default void load(long firstId, int count, EventRun into) {
    Event event = newEvent();
    into.firstId = firstId;
    into.size = count;
    for (int index = 0; index < count; index++) {
      load(firstId + index, event);
      into.set(index, event, !admits(event));
    }
  }

  /** An event's id in the seed's whole input, which differs only under {@code workload.only}. */
  default long originalId(long id) {
    return id;
  }

  /** Tells what an event has to do with others. Both ids are {@link #originalId}s. */
  void relate(long originalId, Relations.Listener listener);

  /** Whether an event passes its input's filter, and is no repeat that must be dropped. */
  boolean admits(Event event);

  /** A key as the records spell it. */
  String keyText(long key);

  /** An event's true values by field name, as numbers, strings and booleans. */
  Map<String, Object> describe(Event event);

  /** One of those. */
  @Nullable Object box(long value, Type type);

  /** Tells what an input's events hold in their arrays, maps and bytes. */
  OpaqueFields opaqueFields(int input);
}
