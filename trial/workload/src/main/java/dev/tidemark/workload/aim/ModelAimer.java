package dev.tidemark.workload.aim;

import dev.tidemark.workload.aim.ModelBoundary.State;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.probe.Place;
import dev.tidemark.workload.probe.Sight;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Aims at one model. A trial's first events are cheap to play, and meet most boundaries. The others
 * take all the events of a key: those in {@code onEnd} or a late timer, and totals that grow
 * slowly.
 */
record ModelAimer(Aims aims, Modelled model, Rehearsal copy, Drafts drafts, Dice dice) {
  /** Adds a watch for the limits that only the trial itself can show to be met. */
  List<ModelBoundary> aim(List<SharedWatch> watches) {
    List<ModelBoundary> all = new ArrayList<>();
    Map<Place, ModelSite> later = new TreeMap<>();
    List<KeyHistory> first = KeyHistory.atTheStart(aims, model, drafts);
    SharedLimits limits = new SharedLimits(aims, model, copy, drafts);
    Set<Place> shared = limits.among(first);
    for (ModelSite site :
        new ModelSearch(copy, drafts, dice).aim(first, place -> !shared.contains(place))) {
      if (shared.contains(site.place)) {
        continue;
      }
      ModelReach reach = reachOf(site);
      if (site.comesLast() || reach == ModelReach.BY_MORE_EVENTS) {
        later.put(site.place, site);
      } else {
        report(site, reach, all);
      }
    }
    if (!later.isEmpty()) {
      List<KeyHistory> whole = KeyHistory.whole(aims, model, drafts);
      for (ModelSite site : new ModelSearch(copy, drafts, dice).aim(whole, later::containsKey)) {
        ModelSite atFirst = later.remove(site.place);
        if (atFirst != null) {
          site.isMoved |= atFirst.isMoved;
          report(site, site.isMet ? ModelReach.BY_MORE_EVENTS : reachOf(site), all);
        }
      }
      for (ModelSite unseen : later.values()) {
        unseen.isMet = false;
        boolean owed = whole.isEmpty() && unseen.isMoved && unseen.first.exact();
        report(unseen, owed ? ModelReach.BY_VALUES : ModelReach.UNCERTAIN, all);
      }
    }
    Map<Place, ModelBoundary> watched = new TreeMap<>();
    for (ModelSite site : limits.aim(shared, dice)) {
      ModelReach reach = reachOf(site);
      if (site.isMet ? site.isMoved : reach != ModelReach.UNCERTAIN) {
        watched.put(site.place, ModelBoundary.of(site, State.SHARED_OWED));
      } else {
        report(site, reach, all);
      }
    }
    watches.add(new SharedWatch(model.type(), copy.copies, watched));
    return all.stream()
        .filter(
            each ->
                each.state() == State.OWED
                    || !all.contains(new ModelBoundary(each.line(), each.kind(), State.OWED)))
        .distinct()
        .toList();
  }

  private ModelReach reachOf(ModelSite site) {
    return site.isMet ? ModelReach.UNCERTAIN : ModelReach.of(site, copy, drafts.events, dice);
  }

  /** What no input bears on, such as the end of a loop, is no boundary. */
  private void report(ModelSite site, ModelReach reach, List<ModelBoundary> into) {
    boolean guessed =
        site.first instanceof Sight.Rounded seen && seen.step() == Sight.Step.PERHAPS_AT_HALVES;
    if (guessed || (!site.isMoved && reach == ModelReach.UNCERTAIN)) {
      return;
    }
    // The keys that were not played may have events enough.
    boolean unknown = reach == ModelReach.BY_MORE_EVENTS && KeyHistory.isSampled(drafts.events);
    boolean owed = reach != ModelReach.UNCERTAIN && !unknown;
    into.add(ModelBoundary.of(site, site.isMet ? State.MET : owed ? State.OWED : State.UNCERTAIN));
  }
}
