package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.state.Effects;
import dev.tidemark.coordinator.state.Run;
import dev.tidemark.protocol.message.InquestRequest;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.Workers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The failed seeds whose causes are wanted, and who is looking for each. It is soft state: every
 * node notes the runs that end, and asking for a run's problems notes it again. Losing it only
 * repeats work.
 */
public final class InquestQueue implements Effects.Listener {
  private static final int MAX_ENTRIES = 1_000;
  private static final long SILENCE_MILLIS = 10_000;

  /** It may be the inquest that ends them, and then it must not go on to every other worker. */
  private static final int MOST_HOLDERS_LOST = 3;

  private static final class Entry {
    final String harness;
    final boolean isFirst;

    /**
     * The seed's place among its group's examples, and one more for each time that it was dealt.
     */
    int rank;

    @Nullable String holder;
    long heardAtMillis;
    int holdersLost;
    boolean closed;

    Entry(String harness, int rank) {
      this.harness = harness;
      this.rank = rank;
      isFirst = rank == 0;
    }
  }

  private final Map<TrialId, Entry> entries = new LinkedHashMap<>();
  private final LongSupplier clockMillis;

  public InquestQueue(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  @Override
  public void applied(Effects effects) {
    effects.runs().stream().filter(run -> !run.running()).forEach(this::note);
  }

  void note(Run run) {
    run.samples().forEach(seeds -> note(run.source().commit(), run.plan().harness(), seeds));
  }

  synchronized void note(String commit, String harness, List<Long> seeds) {
    for (int rank = 0; rank < seeds.size(); rank++) {
      entries.putIfAbsent(new TrialId(commit, seeds.get(rank)), new Entry(harness, rank));
    }
    while (entries.size() > MAX_ENTRIES) {
      entries.remove(entries.keySet().iterator().next());
    }
  }

  /**
   * Every group's first seed comes before any group's second. One that is so slow that trials keep
   * interrupting it falls behind the others.
   */
  synchronized List<TrialId> deal(InquestRequest request) {
    String worker = request.worker().id();
    entries.forEach(
        (id, entry) -> {
          if (request.holding().contains(id)) {
            hold(entry, worker);
          } else if (worker.equals(entry.holder)) {
            entry.holder = null;
          } else if (entry.holder != null && !isHeld(entry)) {
            entry.holder = null;
            entry.closed |= ++entry.holdersLost >= MOST_HOLDERS_LOST;
          }
        });
    List<Map.Entry<TrialId, Entry>> dealt =
        entries.entrySet().stream()
            .filter(each -> waitsFor(each.getValue(), request.worker().harness()))
            .filter(each -> each.getValue().isFirst || !request.busy())
            .sorted(Comparator.comparingInt(each -> each.getValue().rank))
            .limit(request.room())
            .toList();
    for (Map.Entry<TrialId, Entry> each : dealt) {
      hold(each.getValue(), worker);
      each.getValue().rank++;
    }
    return dealt.stream().map(Map.Entry::getKey).toList();
  }

  synchronized boolean hasAnyFor(String harness) {
    return entries.values().stream().anyMatch(entry -> waitsFor(entry, harness));
  }

  private boolean waitsFor(Entry entry, String harness) {
    return !entry.closed && !isHeld(entry) && entry.harness.equals(harness);
  }

  synchronized void close(TrialId id) {
    Entry entry = entries.get(id);
    if (entry != null) {
      entry.closed = true;
    }
  }

  /** How many of them are open, and with a worker or not. */
  synchronized int count(List<TrialId> ids, boolean held) {
    return (int)
        ids.stream()
            .map(entries::get)
            .filter(Objects::nonNull)
            .filter(entry -> !entry.closed && isHeld(entry) == held)
            .count();
  }

  /** The same workers, each with the seeds that it holds here. */
  synchronized Workers addedTo(Workers all) {
    Map<String, Integer> held = new HashMap<>();
    entries.values().stream()
        .filter(entry -> !entry.closed && isHeld(entry))
        .forEach(entry -> held.merge(entry.holder, 1, Integer::sum));
    return new Workers(
        all.workers().stream()
            .map(each -> each.withExplaining(held.getOrDefault(each.info().id(), 0)))
            .toList(),
        all.lost());
  }

  private void hold(Entry entry, String worker) {
    entry.holder = worker;
    entry.heardAtMillis = clockMillis.getAsLong();
  }

  private boolean isHeld(Entry entry) {
    return entry.holder != null && clockMillis.getAsLong() - entry.heardAtMillis < SILENCE_MILLIS;
  }
}
