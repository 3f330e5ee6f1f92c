package dev.tidemark.workload.aim;

import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.probe.Place;
import dev.tidemark.workload.probe.Sight;
import java.util.Collection;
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

  /**
   * It aims in the order in which events are sent, which a job gets unless a fault is near. Returns
   * the sites that it has come by.
   */
  Collection<ModelSite> aim(Set<Place> places, Dice dice) {
    Map<Place, ModelSite> found = new TreeMap<>();
    Set<Place> open = new HashSet<>(places);
    int played = 0;
    for (boolean onlyTheStart : List.of(true, false)) {
      if (open.isEmpty()) {
        break;
      }
      KeyHistory all = KeyHistory.ofAllKeys(aims, model, drafts, onlyTheStart);
      if (all.records().size() > played) {
        played = all.records().size();
        for (ModelSite site :
            new ModelSearch(copy, drafts, dice).aim(List.of(all), open::contains)) {
          if (open.contains(site.place)) {
            found.put(site.place, site);
          }
        }
        found.values().stream().filter(site -> site.isMet).forEach(site -> open.remove(site.place));
      }
    }
    return found.values();
  }
}
