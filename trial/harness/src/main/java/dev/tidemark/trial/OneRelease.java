package dev.tidemark.trial;

import dev.tidemark.sim.spi.Engine;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.sim.spi.Instructions;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.PipelineSpec.Consumer;
import dev.tidemark.spec.Spec;
import java.util.List;
import java.util.function.UnaryOperator;

/** Hosts one release in the place of both, so that a seed keeps its faults, and its upgrade. */
record OneRelease(EngineProvider engines, UnaryOperator<Consumer> standIn)
    implements EngineProvider {
  static OneRelease previous(EngineProvider engines, PipelineSpec pipeline) {
    return new OneRelease(engines, any -> pipeline.consumers().get(0));
  }

  static OneRelease own(EngineProvider engines, PipelineSpec pipeline) {
    return new OneRelease(engines, pipeline::counterpartOf);
  }

  /** The provider that hosts each release as itself. */
  static EngineProvider behind(EngineProvider engines) {
    return engines instanceof OneRelease one ? one.engines : engines;
  }

  private Spec hosted(Spec spec) {
    PipelineSpec pipeline = spec.pipeline();
    return spec.withPipeline(
        pipeline.withConsumers(pipeline.consumers().stream().map(standIn).toList()));
  }

  @Override
  public Engine create(Spec spec, ClassLoader userCode, long seed, Instructions instructions) {
    return engines.create(hosted(spec), userCode, seed, instructions);
  }

  @Override
  public List<String> describe(Spec spec, Engine built) {
    return engines.describe(hosted(spec), built);
  }

  @Override
  public ClassLoader platform() {
    return engines.platform();
  }

  @Override
  public boolean hostsAlike(long seed, long other) {
    return engines.hostsAlike(seed, other);
  }
}
