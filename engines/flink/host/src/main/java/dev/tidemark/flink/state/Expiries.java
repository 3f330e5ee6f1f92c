package dev.tidemark.flink.state;

import static dev.tidemark.spec.Assumption.HARMLESS_EXPIRY;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Assume;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Expiry;
import dev.tidemark.spec.SceneSeeds;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.Stretching;
import dev.tidemark.spec.TimerLengths;
import dev.tidemark.spec.text.Quantities;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.state.ttl.TtlTimeProvider;
import org.jspecify.annotations.Nullable;

/**
 * What runs out in one trial: times to live, processing-time timers and {@link OwnTimers}.
 * Production outlasts them all, so each must be seen to run out with records still to come, or be
 * assumed harmless.
 */
public final class Expiries {
  /** The longest timer that the end of a trial waits for. */
  public static final long LONGEST_WAIT_MILLIS = 2 * 3_600_000;

  /** The one name of all of SQL's states, also of those that a {@code STATE_TTL} hint expires. */
  static final String OF_TABLES = "table.exec.state.ttl";

  /** An operator. Several may have one name. */
  record Owner(OperatorID id, String name) {}

  /** One state of one operator. Another version of the job may give it another length. */
  record Lifetime(Owner owner, String state, long millis, boolean hidesExpired) {
    /** As a spec would trust it. */
    String subject() {
      return Expiry.subject(state, millis);
    }
  }

  /** The processing-time timers of one operator. */
  final class Timers {
    long latestDueMillis;
    boolean emitted;
    private final String operator;
    private long longestHoldMillis;
    private long longestSetMillis;
    private long shortestSetMillis = Long.MAX_VALUE;
    private long longestLeftMillis = Long.MIN_VALUE;
    private boolean fired;
    private boolean firedInTime;
    private boolean overdue;

    private Timers(String operator) {
      this.operator = operator;
    }

    void oneIsSet(long nowMillis, long dueMillis) {
      long lengthMillis = TimerLengths.length(dueMillis, nowMillis);
      longestSetMillis = Math.max(longestSetMillis, lengthMillis);
      shortestSetMillis = Math.min(shortestSetMillis, lengthMillis);
      if (dueMillis < nowMillis + LONGEST_WAIT_MILLIS) {
        latestDueMillis = Math.max(latestDueMillis, dueMillis);
        longestHoldMillis = Math.max(longestHoldMillis, Math.max(nowMillis, dueMillis) - nowMillis);
      }
    }

    /** One that fires only as the input ends meets no later record, and so shows no harm. */
    void oneFires(boolean beforeTheEnd) {
      fired = true;
      firedInTime |= beforeTheEnd;
    }

    /** The input has ended, and the timer is due in so long. */
    void oneIsLeft(long waitMillis) {
      longestLeftMillis = Math.max(longestLeftMillis, waitMillis);
      overdue |= waitMillis <= 0;
    }

    private boolean areTooShort() {
      return assume.trustsOnlyLonger(operator, longestSetMillis);
    }

    private boolean anyLeft() {
      return longestLeftMillis != Long.MIN_VALUE;
    }

    private boolean mayHoldRows() {
      return !assume.has(HARMLESS_EXPIRY, operator);
    }
  }

  private final Assume assume;
  private final boolean resendsLate;
  private final long spanMillis;
  private final long checkpointMillis;
  private final Set<Lifetime> states = new LinkedHashSet<>();
  private final Set<Lifetime> readWhenExpired = new HashSet<>();
  private final Map<Owner, Timers> timersByOperator = new LinkedHashMap<>();
  private final Map<Owner, OwnTimers> ownTimers = new LinkedHashMap<>();
  private final Map<Owner, Forgetting> forgetting = new LinkedHashMap<>();
  private final Spec spec;
  private boolean statesLastForEver;
  private long repeats;
  private long waitEndsByMillis = Long.MAX_VALUE;

  public Expiries(Spec spec) {
    assume = spec.assume();
    resendsLate = !Stretching.withLateResends(spec).equals(spec);
    this.spec = spec;
    spanMillis = spec.workload().spanMillis();
    checkpointMillis = spanMillis / spec.faults().checkpoints();
  }

  /**
   * How long a source that never ends in production stays open after its last record, so that rows
   * which wait for a processing-time timer come before the final watermark. No fault holds a
   * channel for as long.
   */
  public long lingerMillis() {
    return timersByOperator.values().stream().anyMatch(timers -> timers.fired)
        ? shortWaitMillis()
        : 0;
  }

  private long shortWaitMillis() {
    return Math.min(LONGEST_WAIT_MILLIS, Math.min(spanMillis, 2 * checkpointMillis));
  }

  /** How much longer it then stays open, for the timers that are already set. */
  public long waitForTimersMillis(long epochNowMillis) {
    long dueMillis = holdingTimers().mapToLong(timers -> timers.latestDueMillis).max().orElse(0);
    if (dueMillis < epochNowMillis) {
      return 0;
    }
    waitEndsByMillis = Math.min(waitEndsByMillis, epochNowMillis + LONGEST_WAIT_MILLIS);
    return Math.max(0, Math.min(waitEndsByMillis, dueMillis + 1) - epochNowMillis);
  }

  /** As {@link dev.tidemark.taps.JobTimers#longestHoldMillis}. */
  public long longestHoldMillis() {
    long millis = 0;
    for (Timers timers : timersByOperator.values()) {
      millis += timers.emitted ? timers.longestHoldMillis : 0;
    }
    return millis;
  }

  private Stream<Timers> holdingTimers() {
    return timersByOperator.values().stream().filter(Timers::mayHoldRows);
  }

  /**
   * Why missing rows may still be waiting for a timer, or null. A short timer that has fired before
   * is one that sets itself again, and has had its chance to emit them.
   */
  public @Nullable String whyRowsMayWait() {
    return holdingTimers()
        .filter(Timers::anyLeft)
        .filter(
            timers ->
                !timers.fired || timers.overdue || timers.longestLeftMillis > shortWaitMillis())
        .findFirst()
        .map(
            timers ->
                "rows are missing, but operator \"%s\" still had a processing-time timer set when the trial ended, and may hold them for it. Shorten the timer for the test, or if it emits no rows, say assume: {harmless-expiry: [%s]}"
                    .formatted(timers.operator, timers.operator))
        .orElse(null);
  }

  Lifetime stateExpires(Owner owner, String state, StateTtlConfig config) {
    Lifetime lifetime =
        new Lifetime(
            owner,
            state,
            config.getTimeToLive().toMillis(),
            config.getStateVisibility() == StateTtlConfig.StateVisibility.NeverReturnExpired);
    states.add(lifetime);
    return lifetime;
  }

  void readWhenExpired(Lifetime state) {
    readWhenExpired.add(state);
  }

  Timers timersOf(Owner operator) {
    return timersByOperator.computeIfAbsent(operator, first -> new Timers(operator.name));
  }

  OwnTimers ownTimersOf(Owner operator) {
    return ownTimers.computeIfAbsent(operator, first -> new OwnTimers());
  }

  /** Empty under a comparison with the job itself, which forgets the same without faults. */
  Optional<Forgetting> forgettingOf(Owner operator) {
    return SceneSeeds.predictsValues(spec)
        ? Optional.of(
            forgetting.computeIfAbsent(operator, first -> new Forgetting(spec, trustIn(operator))))
        : Optional.empty();
  }

  private long longestTimerMillis(Owner operator) {
    return Math.max(
        TimerLengths.SHORTEST_MILLIS,
        Math.max(timersOf(operator).longestSetMillis, ownTimersOf(operator).longestSetMillis()));
  }

  private long quietMillis() {
    return forgetting.entrySet().stream()
        .mapToLong(each -> quietMillis(each.getKey(), each.getValue()))
        .max()
        .orElse(0);
  }

  private long quietMillis(Owner operator, Forgetting deeds) {
    Timers timers = timersOf(operator);
    long longest = longestTimerMillis(operator);
    long shortest = Math.min(timers.shortestSetMillis, ownTimersOf(operator).shortestSetMillis());
    // One that sets timers by the clock reads it for that, and those that repeat make a span dear.
    boolean onlyReads = timers.longestSetMillis == 0 && repeats == 0;
    return Math.max(
        deeds.needsQuietKeys(shortest, longest, timers.anyLeft()) ? longest : 0,
        onlyReads ? deeds.quietMillisByTheClock() : 0);
  }

  void aTimerSetsAnother() {
    repeats++;
  }

  /** The event-time timers that are neither tested so far, nor assumed harmless. */
  public TimersLeft timersLeft() {
    List<TimerLine> lines =
        ownTimers.entrySet().stream()
            .flatMap(each -> each.getValue().leftUntested(trustIn(each.getKey())))
            .toList();
    List<TimerLine> emitting = lines.stream().filter(TimerLine::emittedAtTheEnd).toList();
    boolean daily = !emitting.isEmpty() && emitting.stream().allMatch(TimerLine::awaitsATimeOfDay);
    long longestMillis =
        lines.stream().mapToLong(line -> line.lengths.longestLeftMillis()).max().orElse(0);
    Set<String> places = lines.stream().map(line -> line.place).collect(Collectors.toSet());
    return new TimersLeft(longestMillis, places, repeats, daily, quietMillis());
  }

  private TimerTrust trustIn(Owner operator) {
    return new TimerTrust(assume, operator.name);
  }

  public boolean anyTimeToLive() {
    return !states.isEmpty();
  }

  /** As {@link dev.tidemark.sim.spi.Sightings#tooShortMillis}. */
  public long tooShortMillis() {
    return Stream.of(
            states.stream().filter(this::isTooShort).map(Lifetime::millis),
            timersByOperator.values().stream()
                .filter(Timers::areTooShort)
                .map(each -> each.longestSetMillis),
            ownTimers.entrySet().stream()
                .map(each -> ifTooShort(each.getKey().name, each.getValue().longestSetMillis())))
        .flatMap(lengths -> lengths)
        .reduce(0L, Math::max);
  }

  private boolean isTooShort(Lifetime state) {
    return assume.trustsOnlyLonger(state.state, state.millis);
  }

  /** Seeds draw spans for event-time timers, so a name alone adds only the later repeats. */
  private long ifTooShort(String operator, long millis) {
    boolean matters = resendsLate || !assume.namesNoLengthOf(operator);
    return matters && assume.trustsOnlyLonger(operator, millis) ? millis : 0;
  }

  /** As {@link dev.tidemark.sim.spi.Instructions#lastingState}. */
  public void keepStateForEver() {
    statesLastForEver = true;
  }

  /** The clock by which a state ages. One that is shorter than the spec trusts never lasts. */
  TtlTimeProvider ageClock(String state, StateTtlConfig config, TtlTimeProvider epochNowMillis) {
    return config.isEnabled() && ages(state, config.getTimeToLive().toMillis())
        ? epochNowMillis
        : () -> 0;
  }

  boolean ages(String state, long millis) {
    return !statesLastForEver || assume.trustsOnlyLonger(state, millis);
  }

  public void report(Hazards hazards) {
    ownTimers.forEach((owner, timers) -> timers.report(trustIn(owner), inWords(owner), hazards));
    forgetting.forEach(
        (owner, deeds) -> deeds.report(inWords(owner), longestTimerMillis(owner), hazards));
    states.forEach(state -> reportState(state, hazards));
    timersByOperator.forEach((operator, timers) -> reportTimers(operator, timers, hazards));
  }

  private void reportState(Lifetime state, Hazards hazards) {
    String lives =
        "State \"%s\" of %s lives for %s"
            .formatted(state.state, inWords(state.owner), Quantities.spellDuration(state.millis));
    String advice =
        isTooShort(state)
            ? " That is shorter than assume.harmless-expiry trusts, so first check whether it was shortened by mistake."
            : assume.namesNoLengthOf(state.state)
                ? " Under assume.harmless-expiry, its name alone trusts exactly a day."
                : "";
    String needsRead = lives + ". A run passes only if some trial reads it after that." + advice;
    if (state.state.equals(OF_TABLES) && assume.has(Assumption.SETTINGS, OF_TABLES)) {
      hazards.notModelled(Assumption.SETTINGS, OF_TABLES, lives + ".");
    } else if (!state.hidesExpired) {
      hazards.notModelled(
          HARMLESS_EXPIRY,
          state.subject(),
          lives + ", and then until a clean-up that no trial makes.");
    } else if (readWhenExpired.contains(state)) {
      hazards.met(HARMLESS_EXPIRY, state.subject(), needsRead);
    } else if (state.millis >= spanMillis && !isTooShort(state)) {
      hazards.notModelled(
          HARMLESS_EXPIRY, state.subject(), lives + ", which no trial outlasts." + advice);
    } else {
      hazards.missed(HARMLESS_EXPIRY, state.subject(), needsRead);
    }
  }

  private void reportTimers(Owner operator, Timers timers, Hazards hazards) {
    String sets = "The " + inWords(operator) + " sets processing-time timers";
    String needsFiring =
        sets + ". A run passes only if one fires in some trial, with records still to come.";
    TimerTrust trust = trustIn(operator);
    long millis = timers.longestSetMillis;
    if (timers.longestLeftMillis >= spanMillis
        || (timers.longestHoldMillis >= spanMillis && timers.fired)) {
      // One that is too short gets a longer span.
      String subject = timers.areTooShort() ? operator.name : trust.subjectOf(millis, millis);
      hazards.notModelled(HARMLESS_EXPIRY, subject, sets + " that no trial outlasts.");
    } else if (timers.firedInTime) {
      hazards.met(HARMLESS_EXPIRY, operator.name, needsFiring);
    } else if (timers.fired || timers.anyLeft()) {
      hazards.missed(HARMLESS_EXPIRY, operator.name, needsFiring);
    }
    List<Long> marks = TimerLengths.marksUpTo(millis);
    if (timers.firedInTime) {
      marks.forEach(mark -> trust.lengthIsMet(mark, needsFiring, hazards));
    } else if (timers.areTooShort() && !marks.isEmpty() && (timers.fired || timers.anyLeft())) {
      hazards.missed(
          HARMLESS_EXPIRY, trust.subjectOf(millis, marks.get(marks.size() - 1)), needsFiring);
    }
  }

  /** A run tells the hazards of its trials apart by these words. */
  private static String inWords(Owner operator) {
    return "operator \"%s\" (id %.8s)".formatted(operator.name, operator.id);
  }
}
