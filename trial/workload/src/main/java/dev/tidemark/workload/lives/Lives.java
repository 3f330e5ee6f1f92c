package dev.tidemark.workload.lives;

import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Life;
import dev.tidemark.workload.EventIds;
import dev.tidemark.workload.EventRun;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.timeline.Lane;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * The lives of one input in one trial. {@link LifeDraw} goes through its events once. After that,
 * an event takes its step from {@link Links}, and its key and some values from its life's first.
 */
public final class Lives {
  /** Loads events as they are drawn, before they belong to a life. */
  public interface Draws {
    void draw(long firstId, int count, EventRun into);
  }

  /**
   * One input of one trial.
   *
   * @param byKey whether a life stays in one partition
   * @param stepValues by step, the values that it may have
   * @param resent whether a record may be a copy of another, by its id
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Input(
      int number,
      Contract.Input rules,
      Lane[] lanes,
      boolean byKey,
      long[][] stepValues,
      Draws draws,
      LongPredicate resent) {}

  private final Input input;
  private final Life life;
  private final Lengths lengths;
  private final Links links;
  private final EventRun other;
  private final int stepSlot;
  private final int[] inheritedSlots;
  private final boolean inheritsKey;
  private final long salt;

  /** By partition, the place of its first event. One more entry has the number of events. */
  private final int[] firstPlaces;

  /**
   * @param limitsMillis the durations that the contract measures between events
   * @param run is its own from now on
   */
  public Lives(Input input, long spanMillis, List<Long> limitsMillis, Dice dice, EventRun run) {
    this.input = input;
    other = run;
    Contract.Input rules = input.rules();
    life = Objects.requireNonNull(rules.life());
    stepSlot = rules.indexOf(life.field());
    inheritedSlots = life.inherited().stream().mapToInt(rules::indexOf).toArray();
    inheritsKey = rules.keyFields().stream().anyMatch(field -> life.decides(field.name()));
    salt = dice.nextLong();
    int partitions = input.lanes().length;
    firstPlaces = new int[partitions + 1];
    for (int partition = 0; partition < partitions; partition++) {
      firstPlaces[partition + 1] = firstPlaces[partition] + input.lanes()[partition].length();
    }
    lengths = new Lengths(life, spanMillis, limitsMillis);
    links = new Links(firstPlaces[partitions]);
    LifeDraw draw = new LifeDraw(life, lengths, links, dice);
    int pooled = input.byKey() ? 1 : partitions;
    for (int from = 0; from < partitions; from += pooled) {
      draw.deal(poolOf(from, from + pooled));
    }
  }

  private Pool poolOf(int fromPartition, int toPartition) {
    Pool pool =
        new Pool(
            firstPlaces[toPartition] - firstPlaces[fromPartition],
            input.lanes()[fromPartition].startTime());
    for (int partition = fromPartition; partition < toPartition; partition++) {
      Lane lane = input.lanes()[partition];
      for (int first = 0; first < lane.length(); first += EventRun.MOST) {
        long firstId = EventIds.of(input.number(), partition, first);
        input.draws().draw(firstId, Math.min(EventRun.MOST, lane.length() - first), other);
        for (int index = 0; index < other.size; index++) {
          // A job may never see these as events of their own, so no life must depend on one.
          if (other.flaws[index] == 0
              && !lane.stampsFarAhead(first + index)
              && !input.resent().test(firstId + index)) {
            pool.add(firstPlaces[partition] + first + index, other.times[index]);
          }
        }
      }
    }
    return pool;
  }

  /** Gives drawn events their steps, and what they take from the first events of their lives. */
  public void place(EventRun run) {
    int firstPlace = placeOf(run.firstId);
    for (int index = 0; index < run.size; index++) {
      int place = firstPlace + index;
      long[] values = input.stepValues()[links.step(place)];
      run.values[stepSlot][index] =
          values[(int) Dice.below(values.length, Dice.mix(salt + place * Dice.GAMMA))];
      int first = links.first(place);
      if (life.ownsKey()) {
        run.keys[index] = keyOfLife(first);
      }
      if (first != place && inheritedSlots.length > 0) {
        inherit(idAt(first), run, index);
      }
    }
  }

  private void inherit(long firstId, EventRun run, int index) {
    int second = (int) (firstId & 1);
    input.draws().draw(firstId - second, second + 1, other);
    for (int slot : inheritedSlots) {
      run.values[slot][index] = other.values[slot][second];
    }
    if (inheritsKey) {
      run.keys[index] = other.keys[second];
    }
  }

  /** No two events of an input have one serial number, so no two lives have one key. */
  private long keyOfLife(int first) {
    long id = idAt(first);
    return input.lanes()[EventIds.partition(id)].serial(EventIds.offset(id));
  }

  /** The key of a life that had an event a while before some time, or else of an early one. */
  public long keyBefore(long time, long bits) {
    int events = firstPlaces[firstPlaces.length - 1];
    long any = idAt((int) Dice.below(events, bits));
    Lane lane = input.lanes()[EventIds.partition(any)];
    int offset = Math.max(0, lane.happenedBefore(time - lengths.delayMillis(Dice.mix(bits))) - 1);
    return keyOfLife(links.first(firstPlaces[EventIds.partition(any)] + offset));
  }

  /** The id of the event without which this one's life would skip a step, or else its own. */
  public long neededBy(long id) {
    return idAt(links.needed(placeOf(id)));
  }

  /** Whether some life has come as far as a step. */
  public boolean reaches(int step) {
    return links.reaches(step);
  }

  private int placeOf(long id) {
    return firstPlaces[EventIds.partition(id)] + EventIds.offset(id);
  }

  private long idAt(int place) {
    int found = Arrays.binarySearch(firstPlaces, place);
    int partition = found >= 0 ? found : -found - 2;
    while (firstPlaces[partition + 1] == place) {
      partition++;
    }
    return EventIds.of(input.number(), partition, place - firstPlaces[partition]);
  }
}
