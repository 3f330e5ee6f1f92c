package dev.tidemark.workload.aim;

import dev.tidemark.workload.aim.ModelBoundary.State;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.probe.Place;
import dev.tidemark.workload.probe.Sight;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A model's limits on totals over several keys. One key's history says nothing of those. */
record SharedLimits(Aims aims, Modelled model, Rehearsal copy, Drafts drafts) {
  private static final int EVENTS_TO_TELL = 512;

  /** The comparisons with a constant whose other side changes with the events of other keys. */
  Set<Place> among(List<KeyHistory> first) {
    if (first.size() < 2) {
      return Set.of();
    }
    KeyHistory mixed = KeyHistory.ofAllKeys(first, EVENTS_TO_TELL);
    Map<Place, Set<Sight.Compared>> together = comparedIn(List.of(mixed));
    Map<Place, Set<Sight.Compared>> apart = comparedIn(mixed.apart(drafts.events));
    together
        .entrySet()
        .removeIf(
            each ->
                !hasALimit(each.getValue())
                    || apart.getOrDefault(each.getKey(), Set.of()).containsAll(each.getValue()));
    return together.keySet();
  }

  private Map<Place, Set<Sight.Compared>> comparedIn(List<KeyHistory> histories) {
    Map<Place, Set<Sight.Compared>> seen = new TreeMap<>();
    for (KeyHistory history : histories) {
      copy.survey(
          history,
          (place, look) -> {
            if (!look.call().isTheEnd()
                && look.sight() instanceof Sight.Compared sides
                && sides.exact()) {
              seen.computeIfAbsent(place, any -> new HashSet<>()).add(sides);
            }
          });
    }
    return seen;
  }

  private static boolean hasALimit(Set<Sight.Compared> seen) {
    return seen.stream().map(Sight.Compared::left).distinct().count() == 1
        || seen.stream().map(Sight.Compared::right).distinct().count() == 1;
  }

  /** It aims in the order in which events are sent. A job gets that only from one partition. */
  List<ModelBoundary> aim(Set<Place> places, List<KeyHistory> first, Dice dice) {
    if (places.isEmpty()) {
      return List.of();
    }
    boolean sampled = KeyHistory.isSampled(drafts.events);
    KeyHistory all =
        KeyHistory.ofAllKeys(
            sampled ? first : KeyHistory.whole(aims, model, drafts), Integer.MAX_VALUE);
    int partitions =
        aims.inputsBefore(model.feeds().stream().mapToInt(Modelled.Feed::step))
            .map(input -> drafts.events.inputs().get(input).lanes().size())
            .sum();
    List<ModelBoundary> found = new ArrayList<>();
    for (ModelSite site : new ModelSearch(copy, drafts, dice).aim(List.of(all), places::contains)) {
      // What no field moves is a count, which meets its limit in any order.
      if (places.contains(site.place) && site.isMoved) {
        boolean known = partitions == 1 && !sampled && !copy.skippedTimers;
        found.add(
            ModelBoundary.of(site, !known ? State.BY_ORDER : site.isMet ? State.MET : State.OWED));
      }
    }
    return found;
  }
}
