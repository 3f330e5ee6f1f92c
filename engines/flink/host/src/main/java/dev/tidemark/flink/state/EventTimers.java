package dev.tidemark.flink.state;

import dev.tidemark.flink.lineage.Register;
import dev.tidemark.sim.spi.InputReach;
import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.taps.Headway;
import dev.tidemark.taps.OperatorTime;
import dev.tidemark.taps.TimerTimes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.metrics.Counter;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.co.IntervalJoinOperator;
import org.apache.flink.streaming.api.windowing.triggers.PurgingTrigger;
import org.apache.flink.streaming.api.windowing.triggers.Trigger;
import org.apache.flink.streaming.api.windowing.windows.GlobalWindow;
import org.apache.flink.streaming.api.windowing.windows.Window;
import org.apache.flink.streaming.runtime.operators.windowing.WindowOperator;
import org.jspecify.annotations.Nullable;

/** How event time goes for each keyed operator in one trial, over all its tasks and restarts. */
public final class EventTimers {
  private final Map<OperatorID, Course> courses = new LinkedHashMap<>();
  private final boolean rowsMayBeDueLater;
  private long stoppedAfter = Long.MAX_VALUE;
  private boolean usesEventTime;

  public EventTimers(Contract contract) {
    // A window closes before the horizon, and every run of a comparison stops its timers alike.
    rowsMayBeDueLater =
        contract.basis() != Contract.Basis.WINDOW
            && (contract.basis() != Contract.Basis.FAULT_FREE || !contract.queried().isEmpty());
  }

  public List<OperatorTime> summary() {
    return courses.values().stream().map(Course::summary).toList();
  }

  /** As {@link dev.tidemark.taps.JobTimers#stoppedAfter}. */
  public long stoppedAfter() {
    return stoppedAfter;
  }

  public void aWatermarkIsRead() {
    usesEventTime = true;
  }

  /** Whether some operator has set an event-time timer, or asked for its watermark. */
  public boolean anyUsesEventTime() {
    return usesEventTime;
  }

  /** Why missing rows may be those of timers that were never set, or null. */
  public @Nullable String whyRowsMayWait() {
    return courses.values().stream()
        .filter(course -> course.stopped && rowsMayBeDueLater)
        .findFirst()
        .map(
            course ->
                "rows are missing, but the event-time timers of operator \"%s\" were still setting later ones a whole span after the last event, and may emit them. Raise workload.span"
                    .formatted(course.name))
        .orElse(null);
  }

  /**
   * @param sql whether Flink's planner made the operator
   */
  Watch watch(
      AbstractStreamOperator<?> operator, boolean sql, StateSite site, Expiries.Owner owner) {
    StreamConfig config = operator.getOperatorConfig();
    boolean flinks =
        sql
            || operator instanceof WindowOperator<?, ?, ?, ?, ?>
            || operator instanceof IntervalJoinOperator<?, ?, ?, ?>
            || operator.getClass().getName().startsWith("org.apache.flink.cep.");
    Course course =
        courses.computeIfAbsent(
            config.getOperatorID(),
            first -> new Course(config.getOperatorName(), flinks, site.host().nowMillis()));
    course.records.add(operator.getMetricGroup().getIOMetricGroup().getNumRecordsInCounter());
    return new Watch(operator, course, site, owner);
  }

  private static boolean isTheJobs(Trigger<?, ?> trigger) {
    return trigger instanceof PurgingTrigger<?, ?> purging
        ? isTheJobs(purging.getNestedTrigger())
        : !trigger.getClass().getName().startsWith("org.apache.flink.");
  }

  private static final class Course {
    final String name;

    /** Whether its timers are set by Flink's code, for lengths that the job only names. */
    final boolean flinks;

    final List<Counter> records = new ArrayList<>();
    final TimerTimes emitting = new TimerTimes();
    long watermark = Long.MIN_VALUE;
    long roseAtMillis;
    long recordsBefore;
    long firstTimerLeft = Long.MAX_VALUE;
    long longestWaitMillis;
    boolean firedInTime;
    boolean emittedAtTheEnd;
    boolean stopped;

    Course(String name, boolean flinks, long nowMillis) {
      this.name = name;
      this.flinks = flinks;
      roseAtMillis = nowMillis;
    }

    long records() {
      long all = 0;
      for (Counter each : records) {
        all += each.getCount();
      }
      return all;
    }

    OperatorTime summary() {
      long all = records();
      return new OperatorTime(
          name,
          watermark,
          roseAtMillis,
          all - recordsBefore,
          firstTimerLeft,
          all,
          longestWaitMillis,
          firedInTime,
          emittedAtTheEnd,
          emitting,
          flinks);
    }
  }

  /** One task's instance of an operator. */
  final class Watch {
    private final AbstractStreamOperator<?> operator;
    private final Course course;
    private final Expiries expiries;
    private final OwnTimers ownTimers;
    private final Register register;
    private final TaskHost host;
    private final InputReach reach;
    private final Headway headway = Headway.ofThisThread();
    private final boolean endless;
    private final boolean setsOwn;
    private boolean ending;
    private boolean timeEnded;
    private boolean inLastTimer;
    private long firingTime;

    /** Who set the timer that is firing, or null if none is. */
    private @Nullable Set<TimerLine> firing;

    private Watch(
        AbstractStreamOperator<?> operator, Course course, StateSite site, Expiries.Owner owner) {
      this.operator = operator;
      this.course = course;
      expiries = site.expiries();
      ownTimers = expiries.ownTimersOf(owner);
      register = site.register();
      host = site.host();
      endless = site.isEndless();
      reach = host.reach();
      setsOwn =
          !course.flinks
              || (operator instanceof WindowOperator<?, ?, ?, ?, ?> window
                  && isTheJobs(window.getTrigger()));
    }

    /** A job that ends in production meets no pause that is longer than its input. */
    boolean isOwnAndEndless() {
      return !course.flinks && endless;
    }

    void watermarkArrives(long watermark) {
      ending = host.nowMillis() >= reach.endBeginsAtMillis();
      timeEnded = watermark == Long.MAX_VALUE;
      if (!ending && watermark > course.watermark) {
        course.watermark = watermark;
        course.roseAtMillis = host.nowMillis();
        course.recordsBefore = course.records();
      }
    }

    /**
     * The timers of Flink's own operators come to an end by themselves, but for a global window's.
     */
    void timerFires(long time, Object namespace) {
      if (ending) {
        course.firstTimerLeft = Math.min(course.firstTimerLeft, time);
      } else {
        course.firedInTime = true;
      }
      firingTime = time;
      firing = setsOwn ? ownTimers.oneFires(operator.getCurrentKey(), time, !ending) : Set.of();
      // A model's timers stop at the horizon too, whichever watermark has passed them.
      inLastTimer =
          (timeEnded || reach.hasFarAheadEvent())
              && endless
              && reach.isOutOfReach(time)
              && (!course.flinks || namespace instanceof GlobalWindow);
    }

    void watermarkIsRead() {
      usesEventTime = true;
    }

    void timerHasFired() {
      firing = null;
      inLastTimer = false;
    }

    void operatorEmits() {
      if (firing != null) {
        course.emitting.add(firingTime);
      }
      if (firing != null && ending) {
        course.emittedAtTheEnd = true;
        firing.forEach(TimerLine::oneEmitsAtTheEnd);
      }
    }

    void timerIsDeleted(long time) {
      if (setsOwn) {
        ownTimers.oneIsDeleted(operator.getCurrentKey(), time);
      }
    }

    /** Whether to set a timer. Under the final watermark, a periodic one would fire for ever. */
    boolean admitsTimer(long time, Object namespace) {
      usesEventTime = true;
      // A bounded job that sends no watermarks fires all its timers at the end in production too.
      if (setsOwn
          && (endless || course.watermark != Long.MIN_VALUE)
          && !(namespace instanceof Window window && window.maxTimestamp() == time)) {
        ownTimers.timeReaches(Math.max(course.watermark, register.timestamp()));
        ownTimers.oneIsSet(operator.getCurrentKey(), time, firing, !ending);
      }
      if (firing != null && !ending && (setsOwn || namespace instanceof GlobalWindow)) {
        expiries.aTimerSetsAnother();
      }
      if (firing != null && time <= firingTime) {
        headway.timerGoesNoFurther();
      }
      if (!ending && course.watermark != Long.MIN_VALUE && time > course.watermark) {
        course.longestWaitMillis = Math.max(course.longestWaitMillis, time - course.watermark);
      }
      if (inLastTimer) {
        course.stopped = true;
        stoppedAfter = reach.horizon();
      }
      return !inLastTimer;
    }
  }
}
