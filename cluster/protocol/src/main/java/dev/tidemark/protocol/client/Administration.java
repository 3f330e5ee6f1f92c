package dev.tidemark.protocol.client;

import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.KeptHarness;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Changes to the set of coordinators, and backups. Each throws as {@link ClusterClient} does. */
public final class Administration {
  private static final int MEMBERSHIP_MILLIS = 30 * 60_000;
  private static final int RESERVE_MILLIS = 30_000;
  private static final int BACKUP_ATTEMPTS = 3;
  private static final int BACKUP_MILLIS = 12 * 3_600_000;

  private final Failover failover;

  Administration(Failover failover) {
    this.failover = failover;
  }

  public AccessClient access() {
    return new AccessClient(failover);
  }

  /** As the leader has them. */
  public List<Member> members() {
    return failover.call(Call.get("/v1/members")).as(NodeStatus.class).members();
  }

  /** Makes a started, blank coordinator a voter, once it has caught up. */
  public void add(Member member) {
    failover.call(Call.post("/v1/members", member).within(MEMBERSHIP_MILLIS));
  }

  /** The leader's settings that a newcomer must share. */
  public <T> T policy(Class<T> type) {
    return failover.call(Call.get("/v1/policy")).as(type);
  }

  /** It can be repeated, so a name that is not a member's is no error. */
  public void remove(String id) {
    failover.call(Call.post(path(id, "remove"), Map.of()).within(MEMBERSHIP_MILLIS));
  }

  /** Adds one coordinator and removes another. It too can be repeated. */
  public void replace(String id, Member member) {
    failover.call(Call.post(path(id, "replace"), member).within(MEMBERSHIP_MILLIS));
  }

  /**
   * Tells every coordinator that can be reached to stop waiting for one that will never return.
   *
   * @return the URLs of those that were told
   */
  public List<String> declareGone(String id) {
    Call call = Call.post(path(id, "gone"), Map.of());
    // Waits for one to listen, since that is when they have just been started.
    failover.call(call);
    List<String> told = new ArrayList<>();
    String trouble = "";
    for (String url : failover.urls()) {
      try {
        failover.once(url, call);
        told.add(url);
      } catch (ApiException e) {
        if (e.code() != ApiError.Code.UNAVAILABLE && e.code() != ApiError.Code.OVERLOADED) {
          throw e;
        }
        trouble += "\n  " + e.getMessage();
      }
    }
    if (told.isEmpty()) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, "No coordinator answers:" + trouble);
    }
    return told;
  }

  /** Has the leader check that the coordinator may stop, and remember its yes. */
  public void reserveStop(String id) {
    failover.call(Call.post(path(id, "may-stop"), Map.of()).within(RESERVE_MILLIS));
  }

  /** Keeps a packed release for its harness version, unless the cluster has all of it. */
  public void keepHarness(String version, Path archive) {
    new Upload(failover)
        .send(
            List.of(archive),
            null,
            jars -> Call.post("/v1/harnesses", new KeptHarness(version, jars.get(0))));
  }

  /** A value for the key {@code landmark} of the coordinators' files. */
  public Optional<String> landmark() {
    return Optional.ofNullable(
        failover.call(Call.get("/v1/members")).as(NodeStatus.class).landmark());
  }

  /** Writes one file with every run, verdict and jar that was saved when the call began. */
  public void backup(Path file) {
    try (PartialBackup partial = new PartialBackup(file)) {
      download(partial);
      partial.finish();
    } catch (IOException e) {
      throw new BadInputException(file + " cannot be written: " + e, e);
    }
  }

  /**
   * If the leader is lost, or stops over damage that it has found, the next one gives the backup.
   */
  private void download(PartialBackup partial) {
    for (int attempt = 1; ; attempt++) {
      NodeStatus leader = failover.call(Call.get("/v1/members")).as(NodeStatus.class);
      AtomicBoolean begun = new AtomicBoolean();
      try {
        failover.stream(
            leader,
            Call.get("/v1/backup").within(BACKUP_MILLIS),
            url -> !begun.get() && isPreparing(url),
            (status, body) -> {
              begun.set(true);
              if (status != 200) {
                return new Answer(status, body.readNBytes(Limits.REQUEST_BYTES));
              }
              partial.fill(body);
              return new Answer(status, new byte[0]);
            });
        return;
      } catch (ApiException e) {
        boolean passing =
            e.code() == ApiError.Code.UNAVAILABLE || e.code() == ApiError.Code.NOT_LEADER;
        if (!passing || attempt == BACKUP_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private boolean isPreparing(String url) {
    try {
      return failover.once(url, Call.get("/v1/backup/preparing")).as(Boolean.class);
    } catch (ApiException e) {
      // A leader that is yet to be upgraded cannot say.
      return e.code() == ApiError.Code.NOT_FOUND;
    }
  }

  private static String path(String id, String action) {
    return "/v1/members/" + ClusterClient.encode(id) + "/" + action;
  }
}
