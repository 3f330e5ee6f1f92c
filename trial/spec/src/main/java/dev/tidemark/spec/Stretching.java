package dev.tidemark.spec;

import static dev.tidemark.spec.WorkloadSpec.Resends.USUALLY_WITHIN_MILLIS;

import dev.tidemark.spec.contract.Contract;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Gives a spec another span. */
public final class Stretching {
  /** No trial is made larger than one of the default size. */
  public static final long MOST_EVENTS = 200_000;

  /**
   * Each event that lies far from the others has watermarks of its own, and costs five usual ones.
   */
  private static final long EVENTS_OF_AN_ADDED_GUESS = MOST_EVENTS / 4;

  private static final int FEW_EVENTS = 2_000;
  private static final int FEW_KEYS = 100;

  private static final int MOST_CHECKPOINTS = 10_000;
  private static final int EVENTS_PER_IDLENESS = 3;

  private static final long WEEK_MILLIS = 7 * 86_400_000L;

  private static final int RESENDS_PER_DELAY = 4;
  private static final int DENSE_ENOUGH = 10;
  private static final long SHORTEST_DENSE_MILLIS = 1_800_000;

  private Stretching() {}

  /**
   * It has as many events, unless an input would then go idle between any two. That is not the
   * traffic which the spec describes, and would make rows late.
   */
  public static Spec of(Spec spec, long factor) {
    WorkloadSpec workload = spec.workload();
    long room =
        spec.contract().inputs().values().stream()
            .filter(Contract.Input::hasAKeyForEachLife)
            .mapToLong(input -> input.keyCount(MOST_EVENTS))
            .reduce(MOST_EVENTS, Math::min);
    long events = Math.max(workload.events(), Math.min(room, eventsNeeded(spec, factor)));
    return spec.withWorkload(workload.withSpan(workload.spanMillis() * factor, events));
  }

  /**
   * With no event added. Events that lie so far apart share no timer, and a hot key's would cost
   * far more than they do over the spec's span. So a spec above the default size keeps only a few
   * of its events, and keys that are as quiet as a trial of that size would leave them.
   */
  public static Spec sparsely(Spec spec, long factor) {
    WorkloadSpec all = spec.workload();
    WorkloadSpec kept =
        all.events() > MOST_EVENTS && !all.cutDown()
            ? all.resized(
                EVENTS_OF_AN_ADDED_GUESS, keysFor(all, EVENTS_OF_AN_ADDED_GUESS, MOST_EVENTS))
            : all;
    return spec.withWorkload(kept.withSpan(all.spanMillis() * factor, kept.events()));
  }

  /**
   * With the events of a trial of the default size, or as many more as keep its inputs awake over
   * so many times its span. It has fewer keys too, so that each is as busy as before. It is the
   * same spec unless that saves half of the events.
   */
  public static Spec trimmed(Spec spec, long factor) {
    WorkloadSpec whole = spec.workload();
    long events = Math.max(MOST_EVENTS, eventsNeeded(spec, factor));
    if (2 * events > whole.events() || whole.cutDown() || spec.logs() != null) {
      return spec;
    }
    return spec.withWorkload(whole.resized(events, keysFor(whole, events, whole.events())));
  }

  private static int keysFor(WorkloadSpec whole, long events, long outOf) {
    return (int) Math.max(Math.min(FEW_KEYS, whole.keys()), whole.keys() * events / outOf);
  }

  /** With no more events and keys than any job can afford. */
  public static Spec withFewEvents(Spec spec) {
    WorkloadSpec whole = spec.workload();
    return spec.withWorkload(
        whole.resized(Math.min(FEW_EVENTS, whole.events()), Math.min(FEW_KEYS, whole.keys())));
  }

  /** Whether a longer trial lacks the events that would keep its inputs from going idle. */
  public static boolean starvesAnInput(Spec spec, Spec longer) {
    long factor = longer.workload().spanMillis() / spec.workload().spanMillis();
    return eventsNeeded(spec, factor) > longer.workload().events();
  }

  private static long eventsNeeded(Spec spec, long factor) {
    WorkloadSpec workload = spec.workload();
    long spanMillis = workload.spanMillis() * factor;
    double needed = 0;
    for (var feed : workload.inputs().entrySet()) {
      Contract.Input input = Objects.requireNonNull(spec.contract().inputs().get(feed.getKey()));
      long idlenessMillis = input.watermarks().idlenessMillis();
      double share = feed.getValue().share();
      if (idlenessMillis > 0 && share > 0 && !feed.getValue().preloaded()) {
        needed = Math.max(needed, EVENTS_PER_IDLENESS * spanMillis / (share * idlenessMillis));
      }
    }
    return Math.min(workload.events() * factor, (long) needed);
  }

  /** With checkpoints as close together as before it was stretched, if a trial can have so many. */
  public static Spec withCloseCheckpoints(Spec longer, long factor) {
    int count = (int) Math.min(MOST_CHECKPOINTS, longer.faults().checkpoints() * factor);
    return longer.withFaults(longer.faults().withCheckpoints(count));
  }

  /** With records that wait at their producers only as long as before it was stretched. */
  public static Spec withShortWaits(Spec longer, long factor) {
    return longer.withWorkload(longer.workload().withTiming(new WorkloadSpec.Timing(0, factor)));
  }

  /**
   * With records that are sent again as late as the spec trusts that state may have forgotten them,
   * unless it gives their delay.
   */
  public static Spec withLateResends(Spec spec) {
    long millis =
        Math.min(spec.workload().spanMillis(), spec.assume().shortestTrustedExpiryMillis());
    Map<String, WorkloadSpec.Feed> feeds = new LinkedHashMap<>(spec.workload().inputs());
    feeds.replaceAll(
        (name, feed) ->
            feed.resends() != null
                    && feed.resends().withinMillis() == USUALLY_WITHIN_MILLIS
                    && millis > USUALLY_WITHIN_MILLIS
                ? feed.withResends(new WorkloadSpec.Resends(feed.resends().share(), millis))
                : feed);
    return spec.withWorkload(spec.workload().withInputs(feeds));
  }

  /**
   * With so short a span that some record awaits its resend at most checkpoints. It is the same
   * spec if that is often so already.
   */
  public static Spec withDenseResends(Spec spec) {
    WorkloadSpec workload = spec.workload();
    double spanMillis = workload.spanMillis();
    for (WorkloadSpec.Feed feed : workload.inputs().values()) {
      WorkloadSpec.Resends resends = feed.resends();
      if (resends != null
          && feed.share() > 0
          && resends.share() > 0
          && resends.withinMillis() != WorkloadSpec.Resends.AT_ONCE) {
        double count = workload.events() * feed.share() * resends.share();
        spanMillis = Math.min(spanMillis, count * resends.withinMillis() / RESENDS_PER_DELAY);
      }
    }
    long shorter = Math.max(SHORTEST_DENSE_MILLIS, (long) spanMillis);
    return shorter * DENSE_ENOUGH > workload.spanMillis()
        ? spec
        : spec.withWorkload(workload.withSpan(shorter, workload.events()));
  }

  /** With the same events, and a clock that is ahead by so much. */
  public static Spec withClockAhead(Spec spec, long millis) {
    var usual = Objects.requireNonNullElse(spec.workload().timing(), new WorkloadSpec.Timing(0, 1));
    var ahead = new WorkloadSpec.Timing(usual.clockBehindMillis() - millis, usual.sooner());
    return spec.withWorkload(spec.workload().withTiming(ahead));
  }

  /** With a clock by which no event is old. Whole weeks keep its times of day and its weekdays. */
  public static Spec withClockSetBack(Spec longer) {
    long millis = (longer.workload().spanMillis() / WEEK_MILLIS + 2) * WEEK_MILLIS;
    return longer.withWorkload(longer.workload().withTiming(new WorkloadSpec.Timing(millis, 1)));
  }
}
