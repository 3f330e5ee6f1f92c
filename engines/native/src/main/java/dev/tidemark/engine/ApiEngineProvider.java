package dev.tidemark.engine;

import dev.tidemark.sim.spi.Engine;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.sim.spi.Instructions;
import dev.tidemark.spec.Spec;

/** Hosts pipelines that are written on the Tidemark API. */
public final class ApiEngineProvider implements EngineProvider {
  private final ClassLoader platform;

  /** The platform must show the JDK and the API, and nothing else of the harness. */
  public ApiEngineProvider(ClassLoader platform) {
    this.platform = platform;
  }

  @Override
  public ClassLoader platform() {
    return platform;
  }

  @Override
  public Engine create(Spec spec, ClassLoader userCode, long seed, Instructions instructions) {
    return new ApiEngine(spec, userCode);
  }
}
