package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators that operators have been told they may stop. It is replicated, since one of them
 * may be the leader.
 *
 * @param version rises by one with each change, so that none rests on a list that is out of date
 * @param removal the last that was begun; null below {@link #WITH_REMOVAL}
 */
public record StopPermits(long version, List<Permit> permits, @Nullable Removal removal) {
  public static final ClusterVersion WITH_REMOVAL = new ClusterVersion(0, 8);

  /**
   * A member's leaving.
   *
   * @param cluster its name, since a backup takes this to another
   * @param rest the other members, sorted
   */
  public record Removal(String cluster, String member, List<String> rest) {}

  /**
   * One answer of yes.
   *
   * @param start the start of the member's process that may stop
   * @param untilAgeMillis when it lapses, by the cluster's age
   */
  public record Permit(String member, long start, long untilAgeMillis) {}

  public static StopPermits load(Rows rows) {
    StopPermits found = rows.get(Key.stopPermits(), StopPermits.class);
    return found == null ? new StopPermits(0, List.of(), null) : found;
  }

  void store(Change change) {
    if (version != load(change).version + 1) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, "Another stop was allowed meanwhile");
    }
    change.putJson(Key.stopPermits(), this);
  }
}
