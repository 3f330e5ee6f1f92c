package dev.tidemark.protocol.message;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The live workers, as the leader knows them. */
public record Workers(List<Worker> workers) {

  /**
   * One worker. Its count of results starts again with each leader.
   *
   * @param namesakes other live workers of its name, which are refused
   */
  public record Worker(
      WorkerInfo info,
      List<Heartbeat.Running> running,
      int leased,
      long results,
      long silentMillis,
      @Nullable String setAside,
      int namesakes) {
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
