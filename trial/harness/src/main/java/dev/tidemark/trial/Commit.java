package dev.tidemark.trial;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.query.Intervals;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.spec.Spec;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.durations.Durations;
import dev.tidemark.workload.durations.Stated;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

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
    Queries queries = new Queries(written.contract(), sandbox);
    Spec spec = queries.settle(written);
    Scenarios scenarios = Scenarios.of(spec, queries.copied(), queries.sketches());
    List<Stated> inModels =
        Stated.models(spec.contract()).isEmpty()
            ? List.of()
            : sandbox.runTrial(0, () -> 0, code -> Stated.inModels(spec.contract(), code));
    return new Commit(
        spec,
        scenarios,
        queries,
        FineTimes.of(spec, scenarios, queries),
        new Durations(
            spec,
            Stream.concat(Intervals.in(spec.contract()).stream(), inModels.stream()).toList()),
        engines,
        sandbox);
  }

  Scenarios scenariosOf(Plan plan) {
    Spec applied = plan.appliedTo(spec);
    return applied.workload().equals(spec.workload())
        ? scenarios
        : Scenarios.of(applied, queries.copied(), Map.of());
  }
}
