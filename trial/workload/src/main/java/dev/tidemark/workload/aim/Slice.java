package dev.tidemark.workload.aim;

import dev.tidemark.workload.timeline.Lane;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The records of every step, for the events of one stretch of time. */
final class Slice {
  /** About 200 MB. If an input would give more records, it takes only some of the keys. */
  private static final int MOST_RECORDS = 1_500_000;

  /** Of more events than that it takes only a sample, if that changes no record. */
  static final int MANY_EVENTS = 200_000;

  private static final int SAMPLED_EVENTS = 30_000;

  /** A step after the boundaries only tells whether a record matters, so it takes no more. */
  private static final int MOST_DOWNSTREAM = 20_000;

  /** How many earlier events of an input it takes as partners. */
  private static final int EARLIER_PARTNERS = 8_192;

  /** How many events it has gone through. */
  int size;

  /** How many of those a search may have to move. */
  int movable;

  private final boolean keysApart;

  /** If not 0, it takes all events of one key in so many, and the same keys of each input. */
  private final int wholeKeys;

  private final Drafts drafts;
  private final int mostEvents;
  private final long from;
  private final long to;
  private final List<List<Node>> streams = new ArrayList<>();
  private boolean hasAllPartners = true;

  /**
   * A bound beyond the trial's own is as good as none.
   *
   * @param upstream the steps of the boundaries in hand, and all before them
   */
  Slice(Aims aims, List<Integer> upstream, Drafts drafts, long from, long to) {
    this(aims, upstream, drafts, from, to, 0, null);
  }

  static Slice ofWholeKeys(Aims aims, List<Integer> upstream, Drafts drafts, long from, long to) {
    long count = Stretch.of(drafts.events).count();
    int sample = count > MANY_EVENTS ? (int) (1 + count / SAMPLED_EVENTS) : 1;
    return new Slice(aims, upstream, drafts, from, to, sample, null);
  }

  /**
   * @param models makes the records of a stage with a model from those so far. If null, it has none
   */
  Slice(
      Aims aims,
      List<Integer> upstream,
      Drafts drafts,
      long from,
      long to,
      int wholeKeys,
      @Nullable BiFunction<Step.Modelling, Slice, List<Node>> models) {
    this.wholeKeys = wholeKeys;
    int firstWindow =
        (int)
            upstream.stream()
                .takeWhile(step -> !(aims.steps.get(step) instanceof Step.Window))
                .count();
    mostEvents = MOST_RECORDS / Math.max(1, firstWindow - drafts.events.inputs().size() + 1);
    keysApart = KeyPlaces.keepKeysApart(aims, upstream, drafts.events);
    this.drafts = drafts;
    this.from = from;
    this.to = to;
    List<Step.Join> joins =
        aims.steps.stream().filter(Step.Join.class::isInstance).map(Step.Join.class::cast).toList();
    List<Integer> partners =
        aims.upstreamOf(joins.stream().mapToInt(Step.Join::with)).boxed().toList();
    long ahead = joins.stream().mapToLong(join -> join.rule().toMillis()).reduce(0, Math::max);
    for (Step step : aims.steps) {
      boolean partner = partners.contains(streams.size());
      if (!upstream.contains(streams.size())
          && step.reads().stream().anyMatch(read -> streams.get(read).size() > MOST_DOWNSTREAM)) {
        step.reads().forEach(read -> streams.get(read).forEach(record -> record.shown = true));
        streams.add(List.of());
        continue;
      }
      if (models != null && step instanceof Step.Unknown made && made.modelling() != null) {
        streams.add(models.apply(made.modelling(), this));
        continue;
      }
      streams.add(
          step instanceof Step.Source source
              ? events(source, partner ? EARLIER_PARTNERS : 0, partner ? ahead : 0)
              : recordsOf(step));
    }
  }

  List<Node> recordsOf(int step) {
    return streams.get(step);
  }

  private List<Node> recordsOf(Step step) {
    List<Node> incoming =
        step.reads().size() == 1 || step instanceof Step.Join
            ? streams.get(step.reads().get(0))
            : step.reads().stream().flatMap(branch -> streams.get(branch).stream()).toList();
    if (step instanceof Step.Compute compute) {
      Computed.Runner runner = new Computed.Runner(compute);
      return incoming.stream().<Node>map(record -> new Computed(runner, record)).toList();
    } else if (step instanceof Step.Window window) {
      return new Windows(window, incoming, from, to, drafts).all();
    } else if (step instanceof Step.Join join) {
      return Joined.all(join, incoming, streams.get(join.with()), hasAllPartners);
    } else if (step instanceof Step.Distinct distinct) {
      LongSet seen = new LongOpenHashSet();
      return incoming.stream()
          .filter(record -> record.fresh().passes)
          .filter(record -> seen.add(record.keyAt(distinct.key())) != distinct.repeats())
          .toList();
    } else if (step instanceof Step.Late late) {
      return incoming.stream().filter(record -> delayOf(record) > late.byMillis()).toList();
    } else if (step instanceof Step.Sink) {
      incoming.forEach(record -> record.shown = true);
    }
    return incoming;
  }

  private static long delayOf(Node record) {
    Leaf event = record.carrier();
    return event == null ? 0 : event.nominalTime - event.time;
  }

  /** In the order in which they happen. */
  private List<Node> events(Step.Source source, int earlier, long aheadMillis) {
    Events.Input input = drafts.events.inputs().get(source.input());
    List<Lane> lanes = input.lanes();
    long last = to + aheadMillis + input.rules().watermarks().disorderMillis();
    boolean all = input.isTable() || wholeKeys > 0;
    int[] firsts =
        lanes.stream()
            .mapToInt(
                lane -> all ? 0 : Math.max(0, lane.happenedBefore(from) - earlier / lanes.size()))
            .toArray();
    int[] ends =
        lanes.stream()
            .mapToInt(lane -> all ? lane.length() : lane.happenedBefore(last + 1))
            .toArray();
    hasAllPartners &= earlier == 0 || IntStream.of(firsts).sum() == 0;
    int count = IntStream.of(ends).sum() - IntStream.of(firsts).sum();
    boolean thinned = wholeKeys > 0 || (keysApart && count > MANY_EVENTS);
    int sample = all ? Math.max(1, wholeKeys) : 1 + count / (thinned ? SAMPLED_EVENTS : mostEvents);
    List<Leaf> leaves = new ArrayList<>();
    for (int partition : Steps.firstPlaces(firsts.length)) {
      drafts.events.forEach(
          source.input(),
          partition,
          firsts[partition],
          ends[partition],
          (event, offset) -> {
            if (event.key % sample == (thinned ? sample - 1 : 0)) {
              leaves.add(new Leaf(event, source, partition, offset, drafts));
            }
          });
    }
    size += count;
    movable += thinned ? leaves.size() : count;
    leaves.sort(Comparator.comparingLong(leaf -> leaf.nominalTime));
    return List.copyOf(leaves);
  }
}
