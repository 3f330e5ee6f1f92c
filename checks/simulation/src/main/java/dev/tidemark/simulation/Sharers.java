package dev.tidemark.simulation;

import java.util.List;

/**
 * CI jobs that submit one content under several labels: at once, in a row, and after the faults.
 * {@link Promises} knows a trial by its content and seed, so it holds all those labels to one
 * verdict. The content always concludes, since a new label tries an unfinished trial again.
 */
final class Sharers {
  /** The million histories from this seed on have them. */
  static final long FIRST_SEED = 2_000_000_000L;

  private Sharers() {}

  static boolean areIn(long seed) {
    return seed >= FIRST_SEED && seed < FIRST_SEED + 1_000_000;
  }

  static void add(Cluster cluster, int faultyMillis) {
    Events events = cluster.events;
    Pipeline pipeline =
        new Pipeline(
            "shared-spec",
            events.oneOf(
                List.of(Pipeline.Nature.CORRECT, Pipeline.Nature.FAILS, Pipeline.Nature.ERRATIC)));
    cluster.pipelines.put(pipeline.spec(), pipeline);
    for (int i = 1, count = events.between(2, 6); i <= count; i++) {
      String label = "shared-" + events.between(1, 5);
      User user =
          new User("sharer-" + i, cluster, label, pipeline, events.oneOf(List.of(1, 6, 6, 6, 12)));
      cluster.users.add(user);
      events.after(
          events.between(0, faultyMillis * events.oneOf(List.of(0, 1, 1, 4))), user::submit);
    }
  }
}
