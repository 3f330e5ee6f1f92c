package dev.tidemark.protocol.message;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The workers, as the leader knows them.
 *
 * @param workers the live ones
 * @param lost those that went silent in the last hour, with no goodbye, and have not come back
 */
public record Workers(List<Worker> workers, List<Lost> lost) {
  public Workers {
    // A coordinator of 0.8.0 sends none.
    lost = lost == null ? List.of() : lost;
  }

  public record Lost(WorkerInfo info, long silentMillis) {}

  /**
   * One worker. Its count of results starts again with each leader.
   *
   * @param namesakes other live workers of its name, which are refused
   * @param explaining how many failed seeds' causes it is looking for
   */
  public record Worker(
      WorkerInfo info,
      List<Heartbeat.Running> running,
      int leased,
      long results,
      long silentMillis,
      @Nullable String setAside,
      int namesakes,
      int explaining) {
    public Worker withExplaining(int seeds) {
      return new Worker(info, running, leased, results, silentMillis, setAside, namesakes, seeds);
    }

    public int busySlots() {
      return Math.min(info.slots(), running.size() + explaining);
    }

    /** What a person can mend. */
    public Optional<String> trouble() {
      return setAside != null
          ? Optional.of("set aside: " + setAside)
          : Optional.of(namesakes)
              .filter(count -> count > 0)
              .map(count -> count + " more with this name, which get no trials");
    }
  }
}
