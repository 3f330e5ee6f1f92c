package dev.tidemark.coordinator.setup;

import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.Identity;
import dev.tidemark.protocol.security.SecretFiles;
import dev.tidemark.protocol.security.Tls;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes all that a cluster needs to be secure, as files in one folder.
 *
 * <pre>
 * client.yaml          read, submit           reader.yaml   read
 * admin.yaml           read, administer       worker.yaml   work; the same on every worker
 * ID/coordinator.yaml  one for each member    ca.pem        for curl, browsers and Prometheus
 * authority.yaml       the signing keys; needed only to add a coordinator
 * unfounded            until the cluster has been founded; see {@link Founding}
 * </pre>
 */
public final class ClusterSetup {
  public static final String CLIENT = "client.yaml";
  public static final String READER = "reader.yaml";
  public static final String ADMIN = "admin.yaml";
  public static final String WORKER = "worker.yaml";
  public static final String COORDINATOR = "coordinator.yaml";
  public static final String AUTHORITY = "authority.yaml";
  static final String CERTIFICATE = "ca.pem";
  private static final String UNFINISHED = ".unfinished";

  /** The organisational unit in a coordinator's certificate. */
  public static final String COORDINATOR_UNIT = "coordinator";

  /** The content of {@code authority.yaml}. */
  record Keys(
      int version, String cluster, Identity coordinators, Identity workers, List<Grant> grants) {
    Identity identityOf(Member member) {
      return Authority.issue(
          coordinators,
          member.id(),
          COORDINATOR_UNIT,
          List.of(member.host(), "localhost", "127.0.0.1"));
    }

    Identity of(Issuer.Nodes nodes) {
      return nodes == Issuer.Nodes.WORKERS ? workers : coordinators;
    }

    Identity workersIdentity() {
      return Authority.issue(workers, "worker", "worker", List.of());
    }
  }

  private ClusterSetup() {}

  /** Members named {@code coordinator-1} and so on, on loopback ports that are free just now. */
  public static List<Member> loopbackMembers(int count) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    FreePorts ports = new FreePorts();
    List<ServerSocket> held = new ArrayList<>();
    try {
      List<Member> members = new ArrayList<>();
      for (int i = 1; i <= count; i++) {
        members.add(
            new Member(
                "coordinator-" + i,
                loopback.getHostAddress(),
                hold(ports.hold(loopback), held),
                hold(ports.hold(loopback), held)));
      }
      return members;
    } finally {
      for (ServerSocket socket : held) {
        socket.close();
      }
    }
  }

  /**
   * As above, if the port is null. Otherwise they serve on that port and the next ones, and their
   * logs take as many after those.
   */
  public static List<Member> loopbackMembers(int count, @Nullable Integer port) throws IOException {
    if (port == null) {
      return loopbackMembers(count);
    }
    int most = 65_536 - 2 * count;
    SubmissionRules.require(port >= 1 && port <= most, "--port must be from 1 to " + most);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    for (int each = port; each < port + 2 * count; each++) {
      try {
        new ServerSocket(each, 1, loopback).close();
      } catch (IOException e) {
        throw new BadInputException(
            "The coordinators need ports %d to %d, and cannot have %d: %s"
                .formatted(port, port + 2 * count - 1, each, e.getMessage()),
            e);
      }
    }
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Member(
                    "coordinator-" + (i + 1),
                    loopback.getHostAddress(),
                    port + i,
                    port + count + i))
        .toList();
  }

  private static int hold(ServerSocket socket, List<ServerSocket> held) {
    held.add(socket);
    return socket.getLocalPort();
  }

  /** What else belongs to making a cluster. */
  public interface LastStep {
    void run() throws IOException;
  }

  /** Refuses a folder that has any of these files, unless a call that was cut short left them. */
  public static void create(Path folder, List<Member> members) throws IOException {
    create(folder, members, () -> {});
  }

  /** The same, and the call counts as cut short until the step has ended. */
  public static void create(Path folder, List<Member> members, LastStep last) throws IOException {

    SubmissionRules.require(!members.isEmpty(), "A cluster needs at least one coordinator");
    SubmissionRules.require(
        members.stream().map(Member::id).distinct().count() == members.size(),
        "Two coordinators have the same name");
    members.forEach(ClusterSetup::check);
    Path unfinished = folder.resolve(UNFINISHED);
    SubmissionRules.require(
        Files.exists(unfinished)
            || Stream.concat(
                    Stream.of(CLIENT, READER, ADMIN, WORKER, CERTIFICATE, AUTHORITY)
                        .map(folder::resolve),
                    members.stream().map(member -> coordinatorFile(folder, member.id())))
                .noneMatch(Files::exists),
        folder + " already holds a cluster's credentials");
    Files.createDirectories(folder);
    Files.write(unfinished, new byte[0]);
    String cluster = "tidemark-" + secret().substring(0, 12);
    Keys keys =
        new Keys(
            SecretFiles.VERSION,
            cluster,
            Authority.create(cluster + " coordinators"),
            Authority.create(cluster + " workers"),
            new ArrayList<>());
    List<String> urls = members.stream().map(Member::url).toList();
    grant(folder.resolve(CLIENT), keys, urls, Right.READ, Right.SUBMIT);
    grant(folder.resolve(READER), keys, urls, Right.READ);
    grant(folder.resolve(ADMIN), keys, urls, Right.READ, Right.ADMINISTER);
    Identity worker = keys.workersIdentity();
    new ClusterFile(
            SecretFiles.VERSION,
            urls,
            keys.coordinators().certificate(),
            null,
            worker,
            keys.workers().certificate())
        .write(folder.resolve(WORKER));
    Policy policy = new Policy(keys.grants(), CoordinatorConfig.RETENTION_DAYS);
    members.forEach(member -> configure(folder, keys, member, members, policy));
    Files.writeString(folder.resolve(CERTIFICATE), keys.coordinators().certificate());
    SecretFiles.write(folder.resolve(AUTHORITY), keys);
    Founding.makeDue(folder);
    last.run();
    Files.delete(unfinished);
    Folders.sync(folder);
  }

  /**
   * Writes the file of a coordinator that is to join the given voters, and returns its path.
   *
   * @param policy the running cluster's. That in {@code authority.yaml} is of the day it was made
   */
  public static Path addCoordinator(
      Path folder, Member joiner, List<Member> voters, Policy policy) {
    check(joiner);
    SubmissionRules.require(
        voters.stream().noneMatch(voter -> voter.id().equals(joiner.id())),
        "'" + joiner.id() + "' is a member already; a new coordinator needs a new name");
    return configure(
        folder, SecretFiles.read(folder.resolve(AUTHORITY), Keys.class), joiner, voters, policy);
  }

  /**
   * An earlier attempt's file for a newcomer, with today's keys. A rotation renews only members'.
   */
  public static CoordinatorConfig renewed(Path folder, CoordinatorConfig earlier) {
    Keys keys = SecretFiles.read(folder.resolve(AUTHORITY), Keys.class);
    return earlier.withKeys(
        keys.identityOf(earlier.self()), trusted(folder, keys), keys.workers().certificate());
  }

  /** Refuses an {@code authority.yaml} with a key that the cluster does not trust. */
  public static void requireTrustedKeys(Path folder, List<Issuer> authorities) {
    Path file = folder.resolve(AUTHORITY);
    Keys keys = SecretFiles.read(file, Keys.class);
    for (Issuer.Nodes nodes : Issuer.Nodes.values()) {
      var own = Tls.certificate(keys.of(nodes).certificate());
      SubmissionRules.require(
          authorities.stream()
              .anyMatch(each -> !each.retired() && Tls.certificate(each.certificate()).equals(own)),
          "The cluster does not trust the %s' authority in %s. Use the file that the last 'rotate' wrote, or rotate again."
              .formatted(nodes, file));
    }
  }

  /** The files of clients and workers that {@link #create} wrote, and that are still there. */
  public static List<Path> callersFiles(Path folder) {
    return Stream.of(CLIENT, READER, ADMIN, WORKER)
        .map(folder::resolve)
        .filter(Files::exists)
        .toList();
  }

  public static Path coordinatorFile(Path folder, String id) {
    return folder.resolve(id).resolve(COORDINATOR);
  }

  /** Refuses a member whose name or addresses cannot work. */
  public static void check(Member member) {
    SubmissionRules.require(
        member.id() != null && member.id().matches("[A-Za-z0-9][\\w.-]{0,62}"),
        "'" + member.id() + "' is not a coordinator's name: use letters, digits, '.', '-' and '_'");
    SubmissionRules.require(
        member.host() != null && member.host().matches("[A-Za-z0-9.:-]{1,253}"),
        "'" + member.host() + "' is not a host name or an address");
    SubmissionRules.require(
        IntStream.of(member.apiPort(), member.raftPort())
                .distinct()
                .filter(p -> p > 0 && p < 65_536)
                .count()
            == 2,
        member.id() + " needs two different ports from 1 to 65535");
  }

  private static Path configure(
      Path folder, Keys keys, Member self, List<Member> members, Policy policy) {
    Path file = coordinatorFile(folder, self.id());
    new CoordinatorConfig(
            SecretFiles.VERSION,
            keys.cluster(),
            self,
            members,
            null,
            null,
            policy.retentionDays(),
            members.contains(self) ? null : LandmarkFiles.highest(folder, members),
            policy.grants(),
            keys.identityOf(self),
            trusted(folder, keys),
            keys.workers().certificate())
        .write(file);
    return file;
  }

  /** While the authority is being replaced, the administrator's file has the old one too. */
  private static String trusted(Path folder, Keys keys) {
    Path admin = folder.resolve(ADMIN);
    return Files.exists(admin)
        ? ClusterFile.read(admin).authority()
        : keys.coordinators().certificate();
  }

  private static void grant(Path file, Keys keys, List<String> urls, Right... rights) {
    String token = secret();
    keys.grants()
        .add(new Grant(String.valueOf(file.getFileName()), Grant.digest(token), List.of(rights)));
    new ClusterFile(SecretFiles.VERSION, urls, keys.coordinators().certificate(), token, null, null)
        .write(file);
  }

  public static String secret() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
