package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Provenance;
import org.jspecify.annotations.Nullable;

/**
 * Whose commit each run tests. It is the value of the run's row in its pipeline's index, and not
 * part of the plan, because a commit that is merged as it is gets the run that it had on its
 * branch.
 */
final class Provenances {
  private Provenances() {}

  private static byte[] key(String pipeline, long run) {
    return Key.then(Key.runsOf(pipeline), run);
  }

  static @Nullable Provenance of(Rows rows, String pipeline, long run) {
    byte[] row = rows.get(key(pipeline, run));
    return row == null || row.length == 0 ? null : Documents.read(row, Provenance.class);
  }

  static @Nullable Provenance of(Rows rows, Plan plan) {
    return of(rows, plan.pipeline(), plan.number());
  }

  /** A run keeps the first that it is given, until its commit reaches the main branch. */
  static void note(Change change, Plan plan, @Nullable Provenance given) {
    if (given == null) {
      return;
    }
    Provenance known = of(change, plan);
    if (known == null || (known.aside() && !given.aside() && given.branch() != null)) {
      change.putJson(key(plan.pipeline(), plan.number()), given);
    }
  }

  /** A run that names no branch is taken to be on the main one. */
  static boolean isAside(Rows rows, String pipeline, long run) {
    Provenance known = of(rows, pipeline, run);
    return known != null && known.aside();
  }
}
