package dev.tidemark.coordinator.setup;

import dev.tidemark.consensus.gate.Position;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.security.Identity;
import dev.tidemark.protocol.security.PemFields;
import dev.tidemark.protocol.security.SecretFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's file. It lives outside the data folder, so that it outlives a wiped disk.
 *
 * @param cluster names the Raft group
 * @param self the addresses that others dial
 * @param members the founders; for a node that joins later, the present voters without itself
 * @param listen where to listen, if not on the addresses of {@code self}
 * @param dial other addresses by which this node reaches some members
 * @param retentionDays how long a commit is kept after its last run was accepted; 90 if absent
 * @param landmark an entry of the log, as {@code TERM:INDEX}. The node does not serve among disks
 *     that all fall short of it.
 */
public record CoordinatorConfig(
    int version,
    String cluster,
    Member self,
    List<Member> members,
    @Nullable Member listen,
    @Nullable List<Member> dial,
    @Nullable Double retentionDays,
    @Nullable String landmark,
    List<Grant> grants,
    Identity identity,
    String authority,
    String workerAuthority) {

  public static final double RETENTION_DAYS = 90;

  public CoordinatorConfig {
    SecretFiles.require(
        version,
        Map.of(
            "cluster", cluster != null,
            "self", self != null,
            "members", members != null && !members.isEmpty(),
            "grants", grants != null,
            "identity", identity != null,
            "authority", authority != null,
            "workerAuthority", workerAuthority != null));
    SubmissionRules.require(
        retentionDays == null || retentionDays > 0, "'retentionDays' must be more than 0");
    SubmissionRules.require(
        landmark == null || landmark.matches("[0-9]{1,18}:[0-9]{1,18}"),
        "'landmark' must be two numbers, as in \"3:1200\"");
    PemFields.requireCertificates("authority", authority);
    PemFields.requireCertificates("workerAuthority", workerAuthority);
  }

  public static CoordinatorConfig read(Path file) {
    return SecretFiles.read(file, CoordinatorConfig.class);
  }

  public void write(Path file) {
    SecretFiles.write(file, this);
  }

  public Member bound() {
    return listen == null ? self : listen;
  }

  public List<Member> detours() {
    return dial == null ? List.of() : dial;
  }

  public Duration retention() {
    double days = retentionDays == null ? RETENTION_DAYS : retentionDays;
    return Duration.ofMillis((long) (days * Duration.ofDays(1).toMillis()));
  }

  /** For a node behind a proxy or an address translation. */
  public CoordinatorConfig withNetwork(@Nullable Member listenOn, List<Member> dialTo) {
    return new CoordinatorConfig(
        version,
        cluster,
        self,
        members,
        listenOn,
        dialTo,
        retentionDays,
        landmark,
        grants,
        identity,
        authority,
        workerAuthority);
  }

  public CoordinatorConfig withRetentionDays(double days) {
    return withPolicy(new Policy(grants, days));
  }

  public CoordinatorConfig withPolicy(Policy policy) {
    return new CoordinatorConfig(
        version,
        cluster,
        self,
        members,
        listen,
        dial,
        policy.retentionDays(),
        landmark,
        policy.grants(),
        identity,
        authority,
        workerAuthority);
  }

  public CoordinatorConfig withKeys(Identity own, String ofCoordinators, String ofWorkers) {
    return new CoordinatorConfig(
        version,
        cluster,
        self,
        members,
        listen,
        dial,
        retentionDays,
        landmark,
        grants,
        own,
        ofCoordinators,
        ofWorkers);
  }

  public Position landmarkOrNone() {
    return landmark == null ? Position.NONE : Position.parse(landmark);
  }

  public CoordinatorConfig withLandmark(String entry) {
    return new CoordinatorConfig(
        version,
        cluster,
        self,
        members,
        listen,
        dial,
        retentionDays,
        entry,
        grants,
        identity,
        authority,
        workerAuthority);
  }

  /** Where this node reaches a member's API. */
  public String urlToDial(Member member) {
    return detours().stream()
        .filter(detour -> detour.id().equals(member.id()))
        .findFirst()
        .orElse(member)
        .url();
  }
}
