package dev.tidemark.trial;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.query.Intervals;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.spec.Spec;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.durations.Durations;
import java.util.Map;

/** What all trials of one spec and its jars share. */
record Commit(
    Spec spec,
    Scenarios scenarios,
    Queries queries,
    FineTimes fineTimes,
    Durations durations,
    EngineProvider engines,
    Sandbox sandbox) {

  static Commit of(Spec written, EngineProvider engines, Sandbox sandbox) {
    Queries queries = new Queries(written.contract());
    Spec spec = queries.settle(written);
    Scenarios scenarios = Scenarios.of(spec, queries.copied(), queries.sketches());
    return new Commit(
        spec,
        scenarios,
        queries,
        FineTimes.of(spec, scenarios, queries),
        new Durations(spec, Intervals.in(spec.contract())),
        engines,
        sandbox);
  }

  Scenarios scenariosOf(Plan plan) {
    return plan.spanFactor() == 1 && !plan.has(Plan.Twist.LATE_RESENDS)
        ? scenarios
        : Scenarios.of(plan.appliedTo(spec), queries.copied(), Map.of());
  }
}
