package dev.tidemark.workload.seeded;

import dev.tidemark.spec.WorkloadSpec.Feed;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.workload.aim.Draft;
import dev.tidemark.workload.aim.Events;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.events.EventIds;
import dev.tidemark.workload.timeline.Lane;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Makes a job merge two sessions, though no event is late. A key is silent for just over the gap,
 * and then has two events of which the newer comes first. The older one joins both sessions.
 */
record SessionBridges(Events events, long gapMillis, Dice dice) {
  private static final int MOST_EVENTS_IN_A_GAP = 200_000;
  private static final int MOST_MOVED = 512;

  /** One bridge in each input that has room for it. */
  void draw(IntPredicate generated) {
    for (int index = 0; index < events.inputs().size(); index++) {
      Events.Input input = events.inputs().get(index);
      int partitions = input.lanes().size();
      boolean suits =
          generated.test(index)
              && input.mayMove()
              && input.rules().time() != null
              && (input.byKey() || partitions == 1)
              && input.disorderMillis() >= 3 * input.fields().coarsestTimeMillis();
      long first = Dice.below(partitions, dice.nextLong());
      for (int turn = 0; suits && turn < partitions; turn++) {
        suits = !bridge(index, (int) ((first + turn) % partitions));
      }
    }
  }

  private boolean bridge(int index, int partition) {
    Events.Input input = events.inputs().get(index);
    Lane lane = input.lanes().get(partition);
    long unit = input.fields().coarsestTimeMillis();
    int earliest =
        lane.length() < 3 ? 0 : lane.happenedBefore(lane.nominalTime(0) + gapMillis + 2 * unit);
    if (earliest == 0 || earliest >= lane.length() - 1) {
      return false;
    }
    int newer = earliest + (int) Dice.below(lane.length() - 1 - earliest, dice.nextLong());
    long newerTime = Math.floorDiv(lane.nominalTime(newer), unit) * unit;
    long firstTime = Math.floorDiv(newerTime - gapMillis - unit, unit) * unit;
    int first = lane.happenedBefore(firstTime);
    if (first >= newer
        || newer - first > MOST_EVENTS_IN_A_GAP
        || mayGoIdle(input, lane, first)
        || mayGoIdle(input, lane, newer + 1)) {
      return false;
    }
    List<Draft> three =
        List.of(first, newer, newer + 1).stream()
            .map(offset -> events.draft(EventIds.of(index, partition, offset)))
            .toList();
    List<Draft> changed = withAKeyOfTheirOwn(three, input.rules());
    stamp(three.get(0), firstTime, input.rules());
    stamp(three.get(1), newerTime, input.rules());
    stamp(three.get(2), firstTime + gapMillis - unit, input.rules());
    if (changed.isEmpty()
        || three.stream().anyMatch(each -> input.resent().test(each.id))
        || changed.stream().anyMatch(each -> events.finish(each) == null)) {
      return false;
    }
    changed.forEach(events::keep);
    return true;
  }

  /** An event that is stamped long before it is sent would be late after that. */
  private static boolean mayGoIdle(Events.Input input, Lane lane, int offset) {
    double longest = Feed.wakefulGapMillis(input.rules().watermarks());
    return longest > 0
        && (offset == 0 || lane.nominalTime(offset) - lane.nominalTime(offset - 1) > longest);
  }

  /**
   * Gives the three the key that is rarest between them, and that key's other events the commonest.
   * Returns all that it has changed, which is nothing if it cannot be done.
   */
  private List<Draft> withAKeyOfTheirOwn(List<Draft> three, Contract.Input rules) {
    long from = three.get(0).id;
    int input = EventIds.input(from);
    int partition = EventIds.partition(from);
    int first = EventIds.offset(from);
    int end = EventIds.offset(three.get(2).id) + 1;
    Long2IntRBTreeMap counts = new Long2IntRBTreeMap();
    events.forEach(input, partition, first, end, (event, offset) -> counts.addTo(event.key, 1));
    List<Long2IntMap.Entry> byCount =
        counts.long2IntEntrySet().stream()
            .sorted(Comparator.comparingInt(Long2IntMap.Entry::getIntValue))
            .toList();
    if (byCount.size() < 2 || byCount.get(0).getIntValue() > MOST_MOVED) {
      return List.of();
    }
    long rarest = byCount.get(0).getLongKey();
    long commonest = byCount.get(byCount.size() - 1).getLongKey();
    List<Draft> rare = new ArrayList<>();
    List<Draft> common = new ArrayList<>();
    events.forEach(
        input,
        partition,
        first,
        end,
        (event, offset) -> {
          if (event.key == rarest) {
            rare.add(event);
          } else if (event.key == commonest && common.isEmpty()) {
            common.add(event);
          }
        });
    List<Draft> changed = new ArrayList<>(three);
    three.forEach(each -> giveKey(rare.get(0), each, rules));
    for (Draft event : rare) {
      if (three.stream().noneMatch(each -> each.id == event.id)) {
        Draft moved = events.draft(event.id);
        giveKey(common.get(0), moved, rules);
        changed.add(moved);
      }
    }
    return changed;
  }

  private static void giveKey(Draft giver, Draft taker, Contract.Input rules) {
    taker.key = giver.key;
    for (int slot : rules.keySlots()) {
      taker.values[slot] = giver.values[slot];
    }
  }

  private static void stamp(Draft event, long time, Contract.Input rules) {
    event.time = time;
    event.values[rules.indexOf(rules.time())] = time;
  }
}
