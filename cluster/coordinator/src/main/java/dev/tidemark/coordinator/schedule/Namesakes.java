package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.WorkerInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes that have lost a worker's name to a later one. A restart and a second worker of
 * that name look alike at first, so the newcomer gets the name at once. If the other speaks again
 * it is alive, and it is refused until the name's holder has gone silent.
 */
final class Namesakes {
  private static final Logger LOG = LoggerFactory.getLogger(Namesakes.class);

  private final Set<Integer> displaced = new HashSet<>();
  private final Map<Integer, Long> refusedAtMillis = new HashMap<>();

  /** Throws unless the caller is, or now becomes, the holder. */
  void admit(WorkerInfo holder, WorkerInfo caller, long nowMillis) {
    if (displaced.contains(caller.process())) {
      String why =
          "Another worker is named '%s' too, so one gets no trials. Give each its own --name, or leave that option out."
              .formatted(caller.id());
      if (refusedAtMillis.put(caller.process(), nowMillis) == null) {
        LOG.warn(why);
      }
      throw new ApiException(ApiError.Code.CONFLICT, why);
    }
    if (caller.process() != holder.process()) {
      displaced.add(holder.process());
    }
  }

  int alive(long nowMillis) {
    return (int)
        refusedAtMillis.values().stream()
            .filter(at -> nowMillis - at <= Fleet.SILENCE_MILLIS)
            .count();
  }
}
