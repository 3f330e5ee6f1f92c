package dev.tidemark.coordinator.setup;

import dev.tidemark.protocol.client.Administration;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.Identity;
import dev.tidemark.protocol.security.SecretFiles;
import dev.tidemark.protocol.security.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Replaces one of a cluster's two authorities, in the log and in the folder of its secrets. Between
 * {@link #begin} and {@link #finish} the cluster trusts the old one and the new one. Either step
 * can be repeated if it was cut short.
 */
public final class Rotation {
  private final Path folder;
  private final Issuer.Nodes nodes;
  private final ClusterFile admin;
  private final Administration cluster;

  /**
   * @param admin the file with which the cluster is called
   */
  public Rotation(Path folder, Issuer.Nodes nodes, ClusterFile admin, Administration cluster) {
    this.folder = folder;
    this.nodes = nodes;
    this.admin = admin;
    this.cluster = cluster;
  }

  /** The cluster trusts the new authority before any file names it. */
  public void begin() throws IOException {
    ClusterSetup.Keys old = keys();
    Identity fresh =
        Authority.create("%s %s %.8s".formatted(old.cluster(), nodes, ClusterSetup.secret()));
    boolean ofWorkers = nodes == Issuer.Nodes.WORKERS;
    var keys =
        new ClusterSetup.Keys(
            old.version(),
            old.cluster(),
            ofWorkers ? old.coordinators() : fresh,
            ofWorkers ? fresh : old.workers(),
            old.grants());
    cluster.access().trust(newest(keys));
    SecretFiles.write(folder.resolve(ClusterSetup.AUTHORITY), keys);
    rewrite(keys);
  }

  /** Refuses to shut a member out. Workers that still have the old certificate are shut out. */
  public void finish() throws IOException {
    ClusterSetup.Keys keys = keys();
    if (nodes == Issuer.Nodes.COORDINATORS) {
      cluster.members().forEach(member -> requireNewCertificate(member, keys));
    }
    cluster.access().trustOnly(newest(keys));
    rewrite(keys);
  }

  private void requireNewCertificate(Member member, ClusterSetup.Keys keys) {
    var file =
        new ClusterFile(
            SecretFiles.VERSION,
            List.of(member.url()),
            keys.coordinators().certificate(),
            admin.token(),
            null,
            null);
    try (ClusterClient strict = new ClusterClient(file, Duration.ZERO)) {
      SubmissionRules.require(
          strict.coordinators().values().stream().anyMatch(node -> node.id().equals(member.id())),
          "%s is down, or still has its old certificate. Restart it with the keys in %s first."
              .formatted(member.id(), ClusterSetup.coordinatorFile(folder, member.id())));
    }
  }

  private ClusterSetup.Keys keys() {
    return SecretFiles.read(folder.resolve(ClusterSetup.AUTHORITY), ClusterSetup.Keys.class);
  }

  private Issuer newest(ClusterSetup.Keys keys) {
    return new Issuer(nodes, keys.of(nodes).certificate(), false);
  }

  /**
   * Brings every file into line with the keys, and with whom the cluster trusts. Clients go first.
   * The other authority's key has not been compared with the cluster's, and so signs nothing.
   */
  private void rewrite(ClusterSetup.Keys keys) throws IOException {
    String trusted =
        cluster.access().authorities().stream()
            .filter(issuer -> issuer.signs() == Issuer.Nodes.COORDINATORS && !issuer.retired())
            .map(Issuer::certificate)
            .collect(Collectors.joining());
    String ofWorkers = keys.workers().certificate();
    boolean forWorkers = nodes == Issuer.Nodes.WORKERS;
    Files.writeString(folder.resolve(ClusterSetup.CERTIFICATE), trusted);
    for (Path path : ClusterSetup.callersFiles(folder)) {
      ClusterFile file = ClusterFile.read(path);
      Identity own = file.identity();
      new ClusterFile(
              file.version(),
              file.coordinators(),
              trusted,
              file.token(),
              own == null || !forWorkers || isSignedBy(own, keys.workers())
                  ? own
                  : keys.workersIdentity(),
              own != null && forWorkers ? ofWorkers : file.workerAuthority())
          .write(path);
    }
    for (Member member : cluster.members()) {
      Path path = ClusterSetup.coordinatorFile(folder, member.id());
      if (Files.exists(path)) {
        CoordinatorConfig config = CoordinatorConfig.read(path);
        Identity own =
            forWorkers || isSignedBy(config.identity(), keys.coordinators())
                ? config.identity()
                : keys.identityOf(config.self());
        config
            .withKeys(own, trusted, forWorkers ? ofWorkers : config.workerAuthority())
            .write(path);
      }
    }
  }

  private static boolean isSignedBy(Identity node, Identity authority) {
    return Tls.certificate(node.certificate())
        .getIssuerX500Principal()
        .equals(Tls.certificate(authority.certificate()).getSubjectX500Principal());
  }
}
