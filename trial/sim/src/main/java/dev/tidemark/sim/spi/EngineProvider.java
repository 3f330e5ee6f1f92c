package dev.tidemark.sim.spi;

import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hosts one kind of pipeline. One instance serves many commits, so that its classes stay warm. */
public interface EngineProvider {
  /**
   * What the clock says while a job is built. It is before any seed's own time and any date that a
   * job would name. It is the first second of a Monday and a month, from which most times that are
   * rounded down are as recent as they can be.
   */
  long SUBMITTED_AT_EPOCH_MILLIS = 1_062_374_400_567L;

  /** The same in 2046, for a job that fails before then, as when it needs a date to be past. */
  long SUBMITTED_LATE_AT_EPOCH_MILLIS = 2_421_964_800_567L;

  /** No job names a date that is so close to either. A job may be built up to that much earlier. */
  long NEAR_SUBMISSION_MILLIS = 400 * 86_400_000L;

  /** The parent of the loader that holds the user's jars: all that their code may see. */
  ClassLoader platform();

  /** The prefixes of the names for which the platform's class goes before one in those jars. */
  default List<String> parentFirst(PipelineSpec pipeline) {
    return List.of("");
  }

  /** Jars that go before the user's in their loader, to stand in for clients of real systems. */
  default List<Path> overlays(PipelineSpec pipeline, List<Path> jars) {
    return List.of();
  }

  /** The release of Flink that plans the job's SQL. It is null if the job has none. */
  default @Nullable String sqlRelease(PipelineSpec pipeline) {
    return null;
  }

  /**
   * Builds the job of one trial, on the trial's thread.
   *
   * @throws dev.tidemark.verdict.BadInputException with every reason why it cannot be hosted
   */
  Engine create(Spec spec, ClassLoader userCode, long seed, Instructions instructions);

  /**
   * Whether two seeds host a job in the same way. If not, their rows may differ for that alone, and
   * a bug of one may be hidden in the other.
   */
  default boolean hostsAlike(long seed, long other) {
    return true;
  }

  /** Reads the job's own idea of its topics and windows. The job need not fit the contract. */
  default JobSketch sketch(Spec spec, List<JobSketch.Sample> samples, ClassLoader userCode) {
    throw new BadInputException("Only a Flink job's graph can be read.");
  }

  /**
   * Which parts are real and which are replaced, in sentences for a run's report.
   *
   * @param built what {@link #create} has just made of the spec
   */
  default List<String> describe(Spec spec, Engine built) {
    return List.of();
  }
}
