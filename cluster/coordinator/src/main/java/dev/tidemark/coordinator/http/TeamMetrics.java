package dev.tidemark.coordinator.http;

import dev.tidemark.coordinator.schedule.Loads;
import dev.tidemark.coordinator.schedule.Scheduler;
import dev.tidemark.coordinator.service.Leadership;
import dev.tidemark.coordinator.state.Effects;
import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.Run;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The metrics that have a team or a harness. Only the leader has them, from its first scrape on.
 */
public final class TeamMetrics implements Effects.Listener {
  private static final long[] VERDICT_SECONDS = {5, 15, 30, 60, 120, 240, 480, 900, 1_800, 3_600};
  private static final int REMEMBERED_RUNS = 10_000;

  private final Leadership leadership;
  private final Queries queries;
  private final List<Meter> shown = new ArrayList<>();

  /** A run's row is written again after its end, and must not be timed twice. */
  private final Set<Long> timed = new LinkedHashSet<>();

  private volatile @Nullable MeterRegistry registry;
  private volatile long sinceMillis;
  private long lastRunAtScrape;

  public TeamMetrics(Leadership leadership, Queries queries) {
    this.leadership = leadership;
    this.queries = queries;
  }

  @Override
  public void applied(Effects effects) {
    MeterRegistry meters = registry;
    if (meters != null && leadership.scheduler().isPresent()) {
      effects.runs().forEach(run -> time(run, meters));
    }
  }

  private synchronized void time(Run run, MeterRegistry meters) {
    Plan plan = run.plan();
    long decidedAtMillis = run.decidedAtMillis().orElse(0);
    if (decidedAtMillis < sinceMillis || plan.options().background() || !timed.add(plan.number())) {
      return;
    }
    if (timed.size() > REMEMBERED_RUNS) {
      timed.remove(timed.iterator().next());
    }
    Timer.builder("tidemark.team.verdict")
        .tags(tagsOf(new Loads.Line(queries.teams().ownerOf(plan.pipeline()), plan.harness())))
        .serviceLevelObjectives(
            LongStream.of(VERDICT_SECONDS).mapToObj(Duration::ofSeconds).toArray(Duration[]::new))
        .register(meters)
        .record(Duration.ofMillis(run.millisToVerdict().orElseThrow()));
  }

  /** Replaces the last scrape's figures, so that a team with no work has none. */
  void refresh(MeterRegistry meters) {
    if (registry == null) {
      sinceMillis = System.currentTimeMillis();
      lastRunAtScrape = queries.counters().runs();
      registry = meters;
    }
    timeRunsThatEndedAtOnce(meters);
    shown.forEach(meters::remove);
    shown.clear();
    Loads.Now now = leadership.scheduler().map(Scheduler::loads).orElse(Loads.Now.UNKNOWN);
    now.slots()
        .forEach((harness, slots) -> gauge(meters, "slots", Tags.of("harness", harness), slots));
    now.loads()
        .forEach(
            (line, load) -> {
              Tags tags = tagsOf(line);
              gauge(meters, "team.runs", tags, load.runs());
              gauge(meters, "team.waiting.runs", tags, load.waitingRuns());
              gauge(meters, "team.busy.slots", tags, load.busySlots());
              gauge(meters, "team.queued.core.seconds", tags, load.queuedMillis() / 1_000);
            });
    now.starts()
        .forEach(
            (line, starts) -> {
              Tags tags = tagsOf(line);
              counter(meters, "team.new.runners", tags, (double) starts.runners());
              counter(meters, "team.new.runner.seconds", tags, starts.lostMillis() / 1_000);
            });
  }

  /**
   * A run that shares another's verdicts has its answer when it is accepted, and has no effects.
   */
  private void timeRunsThatEndedAtOnce(MeterRegistry meters) {
    long last = queries.counters().runs();
    if (leadership.scheduler().isPresent()) {
      LongStream.rangeClosed(Math.max(lastRunAtScrape, last - REMEMBERED_RUNS / 2) + 1, last)
          .forEach(number -> queries.runNumbered(number).ifPresent(run -> time(run, meters)));
    }
    lastRunAtScrape = last;
  }

  private void gauge(MeterRegistry meters, String name, Tags tags, double value) {
    shown.add(Gauge.builder("tidemark." + name, () -> value).tags(tags).register(meters));
  }

  private void counter(MeterRegistry meters, String name, Tags tags, double value) {
    shown.add(
        FunctionCounter.builder("tidemark." + name, this, any -> value)
            .tags(tags)
            .register(meters));
  }

  private static Tags tagsOf(Loads.Line line) {
    return Tags.of("team", line.team(), "harness", line.harness());
  }
}
