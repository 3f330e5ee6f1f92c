package dev.tidemark.oracle.ledger;

import static dev.tidemark.verdict.FindingKind.STALLED_RESULT;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Words;
import dev.tidemark.spec.text.Quantities;
import dev.tidemark.taps.Stretch;
import dev.tidemark.taps.TimerTimes;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The rule for rows that come too soon or too late, at one output or stage. A row is <em>due</em>
 * once the watermark has passed {@link Expected#due}. It has <em>waited</em> for as long as event
 * time had gone beyond that, in every task, at a checkpoint that the row missed.
 *
 * <p>A sink's batch or an async call rightly waits by the clock, while event time may race. So a
 * wait mostly counts only if one of the job's timers is to blame for it.
 *
 * <table>
 *   <caption>When a row is too late</caption>
 *   <tr><td>Held<td>It has waited for {@code max-delay}, and the job has a later timer than any
 *       row's. By default that is five minutes, as timers may be rounded up. A wait that is the
 *       same for all rows, but for rounding, gets a second. One that spares no row gets a minute.
 *   <tr><td>Stalled<td>It missed two more checkpoints. Under a window or a stated {@code max-delay}
 *       that needs no timer.
 *   <tr><td>Stranded<td>It was due in the first half, and came only because the input ends. A model
 *       says when its rows are due, so there that needs no timer.
 * </table>
 */
public final class Deadline {
  private static final int CHECKPOINTS_OF_GRACE = 2;
  private static final int SAMPLES = 4;

  private final String place;
  private final Patience patience;
  private final Timeline timeline;
  private final Timers timers;

  /** The rows' own times. */
  private final TimerTimes times = new TimerTimes();

  /** Whether a contract that knows no times has shown that no timer is later than its rows. */
  private boolean blameless;

  /** Whether such a contract has listed them. Its rows then bear the watermark that was asked. */
  private boolean knowsAllTimes;

  private long lastTime = Long.MIN_VALUE;
  private long longestWaitMillis;
  private long dueOfTheLongest;

  // The checkpoint that the last row missed, in which epoch, and where event time had come by it.
  private int lastMissed = -1;
  private int lastMissedIn;
  private long passed;

  /** The shortest time that those two checkpoints took, for any row that has stalled. */
  private long graceMillis = Long.MAX_VALUE;

  /** By the last checkpoint that they missed, the latest time of any rows. */
  private long[] newest = LongArrays.EMPTY_ARRAY;

  /** Of the rows that came after the end: by their epoch, the earliest that one was due. */
  private final NavigableMap<Integer, Long> afterTheEnd = new TreeMap<>();

  Deadline(String place, Patience patience, Timeline timeline, Timers timers) {
    this.place = place;
    this.patience = patience;
    this.timeline = timeline;
    this.timers = timers;
  }

  /** The contract has a row of this time. */
  public void expects(long time) {
    if (time != lastTime && !knowsAllTimes) {
      lastTime = time;
      times.add(time);
      timers.explainedUpTo(time);
    }
  }

  /** Whether a checkpoint that covers the write found event time still short of the row. */
  boolean isEarly(Expected row, Stretch written) {
    if (row.notBefore == Expected.AT_ONCE || written.endedBy().isEmpty()) {
      return false;
    }
    int covering = timeline.missedBy(written) + 1;
    return covering <= timeline.epoch()
        && timeline.highestAt(covering) < row.notBefore - (double) Patience.LEAST_MILLIS;
  }

  /** A sink has written the row. Returns whether it has stalled, and that needs no timer. */
  boolean met(Expected row, Write write) {
    Stretch stretch = write.batch().stretch();
    return met(row, timeline.missedBy(stretch), stretch.checkpointsBefore(), !write.beforeTheEnd)
        && patience.strict();
  }

  /** A stage has taken or emitted the record, in the steps that are being played. */
  public void met(Expected record) {
    met(record, timeline.epoch(), timeline.epoch() - 1, timeline.playsTheEnd());
  }

  private boolean met(Expected row, int missed, int checkpoints, boolean ended) {
    expects(row.time);
    if (row.due == Expected.NEVER_DUE) {
      return false;
    }
    if (missed >= newest.length) {
      int known = newest.length;
      newest = LongArrays.grow(newest, missed + 1);
      Arrays.fill(newest, known, newest.length, Long.MIN_VALUE);
    }
    newest[missed] = Math.max(newest[missed], row.time);
    // Most records go on before any checkpoint has come.
    return (ended || row.epoch <= missed || row.epoch < firstInTime(checkpoints))
        && metLate(row, missed, checkpoints, ended);
  }

  private boolean metLate(Expected row, int missed, int checkpoints, boolean ended) {
    if (ended) {
      afterTheEnd.merge(row.epoch, row.due, Math::min);
    }
    long waited = missed < row.epoch ? 0 : waited(row.due, missed);
    if (waited > longestWaitMillis) {
      longestWaitMillis = waited;
      dueOfTheLongest = row.due;
    }
    boolean stalled = isStalled(row, checkpoints);
    if (stalled) {
      long began = timeline.at(checkpoints - CHECKPOINTS_OF_GRACE).atMillis();
      graceMillis = Math.min(graceMillis, timeline.at(checkpoints).atMillis() - began);
    }
    return stalled;
  }

  /** Whether a row of a stretch that was due then has missed a checkpoint. */
  public boolean hasWaited(long due, Stretch written) {
    return waited(due, timeline.missedBy(written)) > 0;
  }

  private long waited(long due, int missed) {
    if (missed != lastMissed || timeline.epoch() != lastMissedIn) {
      lastMissed = missed;
      lastMissedIn = timeline.epoch();
      passed = timeline.passedInTime(timeline.before(missed, holdMillis()));
    }
    return due == Expected.AT_ONCE || passed <= due ? 0 : passed - due;
  }

  /** The first epoch whose rows have surely not stalled after so many checkpoints. */
  public static int firstInTime(int checkpoints) {
    return checkpoints - CHECKPOINTS_OF_GRACE;
  }

  /**
   * Whether it is too late to write a row after so many checkpoints. Event time must have risen
   * since its cause: an update may wait for a timer that was set in the past, which fires only
   * then.
   */
  public boolean isStalled(Expected row, int checkpoints) {
    int epoch = timeline.before(firstInTime(checkpoints), holdMillis());
    long clearAt = Math.max(row.due, timeline.at(row.epoch).highest());
    return epoch > row.epoch
        && row.due != Expected.AT_ONCE
        && timeline.at(epoch).passed() > Math.max(row.time + patience.marginMillis(), clearAt);
  }

  /** A row may wait for the job's processing-time timers, unless the contract says otherwise. */
  private long holdMillis() {
    return patience.forbids(timers.holdMillis()) ? 0 : timers.holdMillis();
  }

  /** The checkpoint by which rows are due so long ago that they must come before the end. */
  private int longPast() {
    return timeline.longPast(CHECKPOINTS_OF_GRACE, holdMillis());
  }

  /**
   * For a contract that can only be asked which rows a watermark has made due: the watermarks whose
   * rows could be found too late.
   *
   * @param dueTimes each watermark that makes a row due, which is costly to learn
   */
  public LongStream watermarksToAsk(Supplier<NavigableSet<Long>> dueTimes) {
    NavigableSet<Long> due =
        timers.lastOwn().isPresent() ? dueTimes.get() : Collections.emptyNavigableSet();
    long behind = due.isEmpty() ? 0 : timers.lastOwn().orElseThrow() - due.last();
    boolean suspect = patience.stated() != null || behind > Patience.LEAST_MILLIS;
    due.forEach(this::expects);
    knowsAllTimes = !due.isEmpty();
    blameless = !suspect;
    LongStream first =
        timers.beyondTheTrial().stream()
            .mapToLong(any -> timeline.reached(longPast()))
            .filter(reached -> reached != Long.MIN_VALUE)
            .map(reached -> reached - patience.statedOr(0));
    LongStream samples =
        IntStream.rangeClosed(1, suspect ? SAMPLES : 0)
            .mapToLong(sample -> timeline.reached(timeline.epoch() * sample / (SAMPLES + 1)))
            .filter(reached -> reached != Long.MIN_VALUE)
            .map(reached -> reached - patience.millis());
    return timers.job.isEndless()
        ? LongStream.concat(LongStream.concat(first, samples), inAHold(due, behind)).distinct()
        : LongStream.empty();
  }

  /** If a timer is behind all rows: the time of one that it held at a checkpoint. */
  private LongStream inAHold(NavigableSet<Long> due, long behind) {
    boolean steady =
        timers
            .steadilyAfter(times, patience.steadyMillis())
            .or(() -> timers.roundedAfter(times, delay -> delay > patience.steadyMillis()))
            .isPresent();
    long allowed = steady ? patience.steadyMillis() : patience.throughoutMillis();
    return IntStream.range(1, timeline.epoch())
        .mapToLong(timeline::reached)
        .filter(reached -> reached != Long.MIN_VALUE && behind > allowed)
        .mapToObj(reached -> due.subSet(reached - behind, false, reached - allowed, true))
        .filter(held -> !held.isEmpty())
        .mapToLong(NavigableSet::first)
        .limit(steady || timers.unroundedAfter(times, allowed).isPresent() ? SAMPLES : 0);
  }

  void reportStranded(Reporter reporter) {
    int past = longPast();
    long reached = timeline.reached(past);
    Optional<String> advice = patience.modelled() ? Optional.of("") : timers.beyondTheTrial();
    if (past > 0
        && advice.isPresent()
        && afterTheEnd.headMap(past, true).values().stream()
            .anyMatch(due -> due == Expected.AT_ONCE || due + patience.statedOr(0) <= reached)) {
      reporter.add(
          STALLED_RESULT,
          place,
          () ->
              new Evidence(
                      "Rows that %s gave in the first half of the trial got to %s only because its input ends, which an endless source's never does.%s"
                          .formatted(patience.source(), place, advice.orElseThrow()))
                  .at(timeline.endMillis)
                  .expected("all of them before the end")
                  .actual("some after it"));
    }
  }

  void reportHeld(Reporter reporter) {
    if (blameless) {
      return;
    }
    Optional<String> culprit =
        timers
            .steadilyAfter(times, patience.steadyMillis())
            .filter(any -> longestWaitMillis >= patience.steadyMillis())
            .or(() -> timers.unexplained().filter(any -> hasWaitedTooLong()))
            .or(
                () ->
                    timers
                        .unroundedAfter(times, patience.throughoutMillis())
                        .filter(any -> allHaveWaited(patience.throughoutMillis())))
            .or(() -> timers.roundedAfter(times, this::hasHeldAll))
            .or(() -> timers.longerThan(graceMillis))
            .map("a timer of \"%s\""::formatted);
    if (culprit.isPresent() || (patience.forbids(timers.holdMillis()) && hasWaitedTooLong())) {
      reporter.add(STALLED_RESULT, place, () -> held(culprit.orElse("a processing-time timer")));
    }
  }

  /** Half must do, as a checkpoint shows only the slowest task's event time. */
  private boolean hasHeldAll(long delayMillis) {
    return delayMillis > patience.steadyMillis()
        && longestWaitMillis >= patience.steadyMillis()
        && allHaveWaited(delayMillis / 2);
  }

  /** A batch lets its last rows go at once, so some checkpoint finds a recent one written. */
  private boolean allHaveWaited(long millis) {
    return longestWaitMillis >= millis
        && (knowsAllTimes
            || IntStream.range(0, newest.length)
                .noneMatch(
                    missed -> {
                      long then = timeline.passedInTime(missed + 1);
                      return then != Long.MIN_VALUE && then - millis < newest[missed];
                    }));
  }

  private boolean hasWaitedTooLong() {
    return longestWaitMillis >= patience.millis() && longestWaitMillis > 0;
  }

  private Evidence held(String culprit) {
    return new Evidence(
            "Rows came to %s long after event time had passed them, and %s may have held them. If the wait is meant, give the output a 'max-delay' that allows it."
                .formatted(place, culprit))
        .expected("a row at " + Words.time(dueOfTheLongest))
        .actual("none " + Quantities.spellDuration(longestWaitMillis / 1_000 * 1_000) + " later");
  }
}
