package dev.tidemark.workload.aim;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one key that a model is given, in the order in which they are sent.
 *
 * @param key null if it has the records of all keys, for a model that keeps state across them
 * @param whole whether they are all, and not only the first
 */
record KeyHistory(@Nullable String key, List<Given> records, boolean whole) {
  /** Only at the start of a trial is a model's state known without running it on all before. */
  private static final int EVENTS = 4_096;

  private static final int MOST_OF_A_KEY = 256;
  private static final int ALL = Integer.MAX_VALUE;

  private static final Comparator<Given> IN_ORDER =
      Comparator.comparingLong(Given::appendedAt)
          .thenComparingLong(given -> given.event == null ? 0 : given.event.id);

  /**
   * @param event the one that the record stands for, unless it is a total of several
   */
  record Given(Modelled.Feed feed, Node record, @Nullable Draft event) {
    long sentAt() {
      Leaf carrier = record.carrier();
      return carrier == null ? record.time : carrier.nominalTime;
    }

    /** A job gets the records of several partitions a batch at a time. */
    private long appendedAt() {
      Leaf carrier = record.carrier();
      return carrier == null ? record.time : carrier.lane().appendedAtMillis(carrier.offset);
    }
  }

  static List<KeyHistory> atTheStart(Aims aims, Modelled model, Drafts drafts) {
    return of(aims, model, drafts, EVENTS, MOST_OF_A_KEY);
  }

  /** Whether the trial is so large that {@link #whole} has only some of its keys. */
  static boolean isSampled(Events events) {
    return Stretch.of(events).count() > Slice.MANY_EVENTS;
  }

  /** A sample of the events' keys gives none if the model's keys take the events of several. */
  static List<KeyHistory> whole(Aims aims, Modelled model, Drafts drafts) {
    boolean possible =
        !isSampled(drafts.events)
            || (KeyPlaces.keepKeysApart(aims, upstreamOf(aims, model), drafts.events)
                && atTheStart(aims, model, drafts).stream()
                    .allMatch(each -> each.isOfOneKey(drafts)));
    return possible ? of(aims, model, drafts, ALL, ALL) : List.of();
  }

  /** With no key cut short. A large trial has only its first events. */
  static KeyHistory ofAllKeys(Aims aims, Modelled model, Drafts drafts, boolean onlyTheStart) {
    int most = onlyTheStart ? EVENTS : isSampled(drafts.events) ? Slice.MANY_EVENTS / 2 : ALL;
    return ofAllKeys(of(aims, model, drafts, most, ALL), ALL);
  }

  static KeyHistory ofAllKeys(List<KeyHistory> each, int most) {
    return new KeyHistory(
        null,
        each.stream()
            .flatMap(history -> history.records.stream())
            .sorted(IN_ORDER)
            .limit(most)
            .toList(),
        true);
  }

  /** Its records by key. Their timers fire as its own do. */
  List<KeyHistory> apart(Events events) {
    return records.stream()
        .collect(
            Collectors.groupingBy(
                given -> keyOf(given, events), LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(own -> new KeyHistory(null, own, whole))
        .toList();
  }

  String keyOf(Given given, Events events) {
    return key == null ? keyOf(given, given.event, events) : key;
  }

  private boolean isOfOneKey(Drafts drafts) {
    return records.stream()
            .flatMap(given -> given.record.lineage(Leaf.class).stream())
            .mapToLong(event -> drafts.of(event).key)
            .distinct()
            .count()
        == 1;
  }

  private static List<Integer> upstreamOf(Aims aims, Modelled model) {
    return aims.upstreamOf(model.feeds().stream().mapToInt(Modelled.Feed::step)).boxed().toList();
  }

  private static List<KeyHistory> of(
      Aims aims, Modelled model, Drafts drafts, int most, int mostOfAKey) {
    boolean whole = most == ALL;
    List<Integer> upstream = upstreamOf(aims, model);
    Stretch trial = Stretch.of(drafts.events);
    long window =
        Aimer.lengthOf(Aimer.longestBefore(aims, upstream.stream().mapToInt(Integer::intValue)));
    long from = trial.firstTime() - 2 * window;
    Slice slice =
        whole
            ? Slice.ofWholeKeys(aims, upstream, drafts, from, trial.lastTime() + 2 * window)
            : new Slice(
                aims, upstream, drafts, from, trial.firstTime() + window + trial.millisOf(most));
    List<Given> all = new ArrayList<>();
    for (Modelled.Feed feed : model.feeds()) {
      slice.recordsOf(feed.step()).stream()
          .filter(record -> record.fresh().passes && record.values != null)
          .forEach(record -> all.add(new Given(feed, record, null)));
    }
    all.sort(Comparator.comparingLong(Given::sentAt));
    Map<String, KeyHistory> byKey = new LinkedHashMap<>();
    for (Given given : all.subList(0, Math.min(most, all.size()))) {
      Leaf carrier = given.record.carrier();
      Draft event = carrier == null ? null : drafts.of(carrier);
      List<Given> records =
          byKey.computeIfAbsent(
                  keyOf(given, event, drafts.events),
                  key -> new KeyHistory(key, new ArrayList<>(), whole))
              .records;
      if (records.size() < mostOfAKey) {
        records.add(new Given(given.feed, given.record, event));
      }
    }
    return List.copyOf(byKey.values());
  }

  private static String keyOf(Given given, @Nullable Draft event, Events events) {
    int[] places = given.feed.key();
    if (places == null) {
      return event == null ? "" : events.keyText(event.key);
    }
    var layout = given.feed.layout();
    var view = events.view(layout, Objects.requireNonNull(given.record.values), null);
    return IntStream.of(places)
        .mapToObj(place -> String.valueOf(view.get(layout.slots().get(place).name())))
        .collect(Collectors.joining("|"));
  }
}
