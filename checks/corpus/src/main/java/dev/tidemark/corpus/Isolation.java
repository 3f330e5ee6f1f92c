package dev.tidemark.corpus;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ExecutionException;

/** Shows that no verdict depends on what its JVM ran before it. */
record Isolation(Build shared, Build fresh, int runners) {
  boolean holds(List<Job> jobs, int count, PrintWriter out)
      throws IOException, InterruptedException, ExecutionException {
    List<Job> trials = new ArrayList<>();
    for (Job job : jobs) {
      for (long seed : job.seeds()) {
        trials.add(new Job(job.name() + "-" + seed, job.spec(), job.sets(), List.of(seed)));
      }
    }
    Collections.shuffle(trials, new Random(count));
    List<Job> chosen = trials.subList(0, Math.min(count, trials.size()));
    Map<String, List<Entry>> together = shared.run(chosen, runners, chosen.size());
    List<Change> changes = new ArrayList<>();
    fresh
        .run(chosen, runners, 1)
        .forEach(
            (name, alone) ->
                changes.add(new Change(name, alone, Objects.requireNonNull(together.get(name)))));
    new Report(changes, out).print(false);
    return changes.stream().allMatch(change -> change.differences(Entry::checksum).isEmpty());
  }
}
