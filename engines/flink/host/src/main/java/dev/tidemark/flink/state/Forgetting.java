package dev.tidemark.flink.state;

import static dev.tidemark.spec.Assumption.HARMLESS_EXPIRY;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.TimerLengths;
import dev.tidemark.spec.stages.Stage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the timers of one of the job's own operators have done to its state, over all its tasks. A
 * timer that clears a key's state shows its harm only in that key's next record. One that has gone
 * stale, and fires to no effect, shows nothing.
 */
final class Forgetting {
  /** This lies between any two events, so among a hundred keys most pauses last for days. */
  private static final long BY_THE_CLOCK_MILLIS = 3_600_000;

  /** What timers do to one state. */
  record Deed(String state, boolean clears) {}

  /** What has come of a deed. */
  static final class Course {
    /** A record has used what a timer had left. */
    boolean metByARecord;

    /**
     * It was done with half of the trial still to come, so a key that returns at all would have.
     */
    boolean early;

    /** A timer has cleared it and emitted nothing, so no row tells of it. */
    boolean silent;
  }

  private final Map<Deed, Course> courses =
      new TreeMap<>(Comparator.comparing(Deed::state).thenComparing(Deed::clears));
  private final TimerTrust trust;

  /** It keeps state in a job that reads the clock, so it can forget a key without any timer. */
  boolean mayForgetByTheClock;

  /** Whether records are sent again, and the spec does not say how late. */
  private final boolean resendsHaveNoBound;

  /** Whether it is a stage that must know each resend, which no other record can stand for. */
  private final boolean deduplicates;

  Forgetting(Spec spec, TimerTrust trust) {
    this.trust = trust;
    resendsHaveNoBound =
        !trust.isNamed()
            && !namesADeduplication(spec)
            && spec.workload().inputs().values().stream()
                .anyMatch(feed -> feed.resends() != null && feed.resends().comeAsSoonAsUsual());
    deduplicates =
        Stream.ofNullable(spec.contract().graph())
            .map(graph -> graph.stages().get(trust.operator()))
            .anyMatch(stage -> stage != null && stage.kind() == Stage.Kind.DEDUPLICATION);
  }

  /** The spec may state the bound under the stage's name, which need not be the operator's. */
  private static boolean namesADeduplication(Spec spec) {
    return Stream.ofNullable(spec.contract().graph())
        .flatMap(graph -> graph.stages().entrySet().stream())
        .filter(stage -> stage.getValue().kind() == Stage.Kind.DEDUPLICATION)
        .anyMatch(stage -> spec.assume().has(HARMLESS_EXPIRY, stage.getKey()));
  }

  private boolean isTested(Course course) {
    if (!resendsHaveNoBound) {
      return course.metByARecord || course.early;
    }
    return !deduplicates && (course.metByARecord || (course.early && !course.silent));
  }

  Course courseOf(Deed deed) {
    return courses.computeIfAbsent(deed, first -> new Course());
  }

  /**
   * Whether keys that are quiet for longer could show more.
   *
   * @param anyLeft whether the trial has ended with timers that never fired
   */
  boolean needsQuietKeys(long shortestMillis, long longestMillis, boolean anyLeft) {
    // Nothing says which timer did a deed, and a short one's is no test of what a long one does.
    boolean mayBeAShortOnes = !courses.isEmpty() && shortestMillis <= longestMillis / 2;
    return !trust.covers(longestMillis)
        && (mayBeAShortOnes
            || (courses.isEmpty()
                ? anyLeft
                : courses.values().stream().anyMatch(each -> !each.metByARecord && !each.early)));
  }

  /** For how long keys must be quiet to show what it does by the clock alone, or 0. */
  long quietMillisByTheClock() {
    return mayForgetByTheClock && !trust.isNamed() ? BY_THE_CLOCK_MILLIS : 0;
  }

  /**
   * @param lengthMillis that of the operator's longest timer
   */
  void report(String operator, long lengthMillis, Hazards hazards) {
    if (trust.covers(lengthMillis)) {
      return;
    }
    List<Long> marks = TimerLengths.marksUpTo(lengthMillis);
    String subject =
        trust.subjectOf(
            lengthMillis,
            marks.isEmpty() ? TimerLengths.SHORTEST_MILLIS : marks.get(marks.size() - 1));
    courses.forEach(
        (deed, course) -> {
          String need =
              "A timer of the %s %s its state \"%s\". A run passes only if some trial has a record of the same key after that. If only a resend would be one, say how late that may come, with the input's resent-within."
                  .formatted(operator, deed.clears ? "clears" : "changes", deed.state);
          if (isTested(course)) {
            hazards.met(HARMLESS_EXPIRY, subject, need);
            marks.forEach(mark -> trust.lengthIsMet(mark, need, hazards));
          } else {
            hazards.missed(HARMLESS_EXPIRY, subject, need);
          }
        });
  }
}
