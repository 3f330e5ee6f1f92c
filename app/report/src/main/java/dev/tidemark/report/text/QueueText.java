package dev.tidemark.report.text;

import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Standing;
import org.jspecify.annotations.Nullable;

/** Where a run stands in the queue, in the same words on every surface. */
public final class QueueText {
  private QueueText() {}

  /** One word for a run that has not ended. */
  public static String state(Standing queue) {
    if (queue.blocked()) {
      return "waiting";
    }
    return queue.cores() == 0 && queue.waitsFor() != null ? "queued" : "running";
  }

  /** For a list of facts, in which an obstacle has a line of its own. */
  public static @Nullable String unlessBlocked(RunStatus run) {
    return run.queue() == null || run.queue().blocked() ? null : of(run.team(), run.queue());
  }

  public static String of(String team, Standing queue) {
    if (queue.blocked()) {
      return "waiting: " + queue.waitsFor();
    }
    String where =
        state(queue).equals("queued")
            ? "place %d in team %s's %squeue"
                .formatted(queue.place(), team, queue.background() ? "background " : "")
            : queue.cores() == 0
                ? "starting"
                : "on " + Figures.count(queue.cores(), queue.background() ? "idle core" : "core");
    Long millis = queue.endsInMillis();
    return where
        + (millis == null ? "" : ", about " + Figures.duration(millis) + " left")
        + (queue.waitsFor() == null ? "" : ". " + queue.waitsFor());
  }
}
