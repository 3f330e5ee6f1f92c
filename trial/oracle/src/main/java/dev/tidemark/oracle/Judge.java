package dev.tidemark.oracle;

import dev.tidemark.oracle.model.Route;
import dev.tidemark.taps.JobTimers;
import dev.tidemark.taps.Witness;
import dev.tidemark.verdict.Target;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The witness that answers for one execution. */
public interface Judge extends Witness {
  /** Is given a live view, before the job starts. */
  default void watch(JobTimers timers) {}

  /** Reports what is still owed. Only for a job that ran to its end. */
  void finish();

  /** Reports what it has held back. Only for a job that did not run to its end. */
  default void stopped() {}

  /** Why some of it could not be judged, once it has finished. */
  default @Nullable String doubt() {
    return null;
  }

  /** What the job wrote, and the contract turned out to say nothing of. */
  default List<String> leftOut() {
    return List.of();
  }

  /** The cases of the contract that a run must meet, and whether this execution has. */
  default List<Target> targets() {
    return List.of();
  }

  /** Whether some event was late, so that its route was put to the test. */
  boolean sawLateEvent();

  /** Under a contract of stages, the routes that late records took at each. */
  default Map<String, Set<Route>> lateRoutes() {
    return Map.of();
  }

  /** The routes and the producer and consumer pairs that were really hit. */
  List<String> coverage();
}
