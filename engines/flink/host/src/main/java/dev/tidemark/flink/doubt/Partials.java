package dev.tidemark.flink.doubt;

import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.EventGroups;
import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of each partial total that is on its way between the two phases of a SQL window. A
 * channel carries one lineage for a row, so the row travels as its first event.
 */
public final class Partials {
  /** A replaced task may still send, and groups the same events in other ways. */
  private record Attempt(String job, int number, EventGroups inFlight) {}

  private final List<Attempt> attempts = new ArrayList<>();

  public void sent(TaskHost sender, long[] events) {
    inFlight(sender).add(events);
  }

  public long[] received(TaskHost receiver, long firstEvent) {
    return known(inFlight(receiver).take(firstEvent), receiver);
  }

  /** The events of one that is yet to be received. */
  public long[] peek(TaskHost receiver, long firstEvent) {
    return known(inFlight(receiver).peek(firstEvent), receiver);
  }

  private static long[] known(long @Nullable [] events, TaskHost receiver) {
    if (events == null) {
      throw new EngineFailure("Task " + receiver.name() + " got a partial total that none sent.");
    }
    return events;
  }

  private EventGroups inFlight(TaskHost host) {
    for (int i = attempts.size() - 1; i >= 0; i--) {
      Attempt attempt = attempts.get(i);
      if (attempt.number == host.attempt() && attempt.job.equals(host.jobId())) {
        return attempt.inFlight;
      }
    }
    attempts.add(new Attempt(host.jobId(), host.attempt(), new EventGroups()));
    return inFlight(host);
  }
}
