package dev.tidemark.flink.plan;

import dev.tidemark.flink.plan.OwnSettings.Backend;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assume;
import dev.tidemark.spec.Assumption;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.util.StateMigrationException;

/**
 * What follows if a job's versions have different state backends. A checkpoint or a native
 * savepoint fits only the backend that wrote it. A canonical savepoint fits any.
 */
public record BackendChanges(Assume assume) {
  private static final String SETTING = StateBackendOptions.STATE_BACKEND.key();

  /** Whether the spec says that such versions follow each other only by a canonical savepoint. */
  public boolean takeCanonicalSavepoints(List<JobPlan> versions) {
    return isAssumed() && backendsOf(versions).size() > 1;
  }

  /** Throws as Flink does, if the one backend cannot read what the other has written. */
  public void requireFit(String operator, Backend saved, Backend restoring)
      throws StateMigrationException {
    if (!isAssumed() && cannotShareState(known(saved), known(restoring))) {
      throw new StateMigrationException(
          "The state of operator %s was saved by the backend %s, and this version of the job has %s. Only a canonical savepoint restores into another backend. If that is how you will deploy it, list %s in assume.settings."
              .formatted(operator, known(saved), known(restoring), SETTING));
    }
  }

  /** A trial cannot know a backend that is not named, nor which files ForSt takes from RocksDB. */
  public void report(List<JobPlan> versions, Hazards hazards) {
    Set<Backend> backends = backendsOf(versions);
    boolean decided =
        backends.size() == 2
            && backends.contains(Backend.HEAP)
            && !backends.contains(Backend.EITHER);
    if (backends.size() > 1 && (isAssumed() || !decided)) {
      hazards.notModelled(
          Assumption.SETTINGS,
          SETTING,
          backends.contains(Backend.EITHER)
              ? "Only some of the job's versions name a state backend, and only a canonical savepoint restores into another. Name the one that the others run on, in their configuration. Under --upgrade-from-deployed, gate this build once without the flag and under another label, with the deployed jars and their backend in pipeline.previous."
              : "The job's versions name different state backends, and only a canonical savepoint restores into another.");
    }
  }

  private static boolean cannotShareState(Backend one, Backend other) {
    return (one == Backend.HEAP && other.keepsBytes())
        || (other == Backend.HEAP && one.keepsBytes());
  }

  private boolean isAssumed() {
    return assume.has(Assumption.SETTINGS, SETTING);
  }

  private Set<Backend> backendsOf(List<JobPlan> versions) {
    return versions.stream()
        .map(JobPlan::own)
        .filter(OwnSettings::hasKeyedState)
        .map(own -> known(own.backend()))
        .collect(Collectors.toSet());
  }

  private Backend known(Backend backend) {
    return backend == Backend.EITHER && assume.has(Assumption.HEAP_STATE_BACKEND)
        ? Backend.HEAP
        : backend;
  }
}
