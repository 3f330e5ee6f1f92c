package dev.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.tidemark.consensus.gate.Position;
import dev.tidemark.coordinator.Coordinator;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.coordinator.setup.Founding;
import dev.tidemark.coordinator.setup.Grant;
import dev.tidemark.coordinator.setup.Rotation;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.Token;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.Tls;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a change of members tells the operator of coordinators that run from their hosts' files. */
@Timeout(180)
class LandmarkStepsTest {
  @TempDir Path folder;

  private final List<Coordinator> running = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  @AfterEach
  void stop() {
    running.forEach(Coordinator::close);
  }

  @Test
  void itGivesOneLineForTheHostsFilesAndHasNoFileCopied() throws Exception {
    Member member = startThree().get(0);

    repeatARemoval(member);

    assertThat(notes).noneMatch(note -> note.contains("Copy"));
    String line = notes.get(notes.size() - 1).lines().toList().get(1).strip();
    Files.writeString(onHost(member), line + "\n", StandardOpenOption.APPEND);
    CoordinatorConfig edited = CoordinatorConfig.read(onHost(member));
    assertThat(edited.landmarkOrNone())
        .isNotEqualTo(Position.NONE)
        .isEqualTo(config(member).landmarkOrNone());
    assertThat(edited.retentionDays()).isEqualTo(365);
  }

  @Test
  void aRepeatedAdditionGivesTheLineEvenIfThatMembersFileHasGoneToItsHost() throws Exception {
    Member member = startThree().get(2);
    Files.delete(ClusterSetup.coordinatorFile(folder, member.id()));

    new Membership(folder, notes::add).change(null, spelled(member));

    assertThat(notes).last().asString().contains("landmark: ");
  }

  /** While one command waits for the newcomer, another does this replacement, or a removal. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChangeThatWasOvertakenEndsWithTheMembersAsTheyAre(boolean repeated) throws Exception {
    List<Member> members = startThree();
    Member newcomer = onFreePorts("d");
    String leaver = members.get(2).id();
    Consumer<String> overtaking =
        note -> {
          notes.add(note);
          if (note.startsWith("Waiting for d")) {
            assertThatCode(
                    () -> {
                      start(config(newcomer));
                      new Membership(folder, other -> {})
                          .change(leaver, repeated ? spelled(newcomer) : null);
                    })
                .doesNotThrowAnyException();
          }
        };

    new Membership(folder, overtaking).change(repeated ? leaver : null, spelled(newcomer));

    assertThat(notes).noneMatch(note -> note.startsWith("d is not a member"));
    assertThat(ClusterSetup.coordinatorFile(folder, "d")).exists();
    assertThat(ClusterFile.read(folder.resolve(ClusterSetup.CLIENT)).coordinators())
        .containsExactlyInAnyOrder(members.get(0).url(), members.get(1).url(), newcomer.url());
  }

  private static String spelled(Member member) {
    return "%s=%s:%d".formatted(member.id(), member.host(), member.apiPort());
  }

  /** As the command line can name it: its log's port is the next after its API's. */
  private static Member onFreePorts(String name) throws IOException {
    while (true) {
      Member free = ClusterSetup.loopbackMembers(1).get(0);
      try (ServerSocket next =
          new ServerSocket(free.apiPort() + 1, 1, InetAddress.getLoopbackAddress())) {
        return new Member(name, free.host(), free.apiPort(), next.getLocalPort());
      } catch (BindException taken) {
        // Another is drawn.
      }
    }
  }

  /** Each from a copy of its file. Returns once they have agreed on their release. */
  private List<Member> startThree() throws Exception {
    List<Member> members = List.of(onFreePorts("a"), onFreePorts("b"), onFreePorts("c"));
    ClusterSetup.create(folder, members);
    for (Member member : members) {
      config(member).withRetentionDays(365).write(onHost(member));
      start(CoordinatorConfig.read(onHost(member)));
    }
    Founding.complete(folder, Duration.ofMinutes(1));
    try (ClusterClient admin = admin()) {
      while (admin.administration().landmark().isEmpty()) {
        Thread.sleep(50);
      }
    }
    return members;
  }

  /** Of a node that has left already, and whose file was like this member's. */
  private void repeatARemoval(Member like) throws Exception {
    config(like).write(ClusterSetup.coordinatorFile(folder, "leaver"));
    new Membership(folder, notes::add).change("leaver", null);
  }

  private void start(CoordinatorConfig config) throws IOException {
    running.add(Coordinator.start(config, folder.resolve(config.self().id()).resolve("data")));
  }

  private ClusterClient admin() {
    return new ClusterClient(
        ClusterFile.read(folder.resolve(ClusterSetup.ADMIN)), Duration.ofMinutes(1));
  }

  private CoordinatorConfig config(Member member) {
    return CoordinatorConfig.read(ClusterSetup.coordinatorFile(folder, member.id()));
  }

  private Path onHost(Member member) {
    return folder.resolve(member.id() + "-on-host.yaml");
  }

  @Test
  void aMemberJoinsUnderATokenThatOnlyTheLogKnows() throws Exception {
    startThree();
    Path file = folder.resolve(ClusterSetup.ADMIN);
    ClusterFile first = ClusterFile.read(file);
    String secret = Token.PREFIX + "second";
    try (ClusterClient admin = admin()) {
      admin
          .administration()
          .access()
          .grant(
              new Token(
                  "operators",
                  Team.DEFAULT,
                  List.of("read", "administer"),
                  Grant.digest(secret),
                  false));
    }
    new ClusterFile(1, first.coordinators(), first.authority(), secret, null, null).write(file);
    Member newcomer = onFreePorts("d");

    new Membership(
            folder,
            note -> {
              if (note.startsWith("Waiting for d")) {
                assertThatCode(() -> start(config(newcomer))).doesNotThrowAnyException();
              }
            })
        .change(null, spelled(newcomer));

    assertThat(ClusterFile.read(file).coordinators()).contains(newcomer.url());
  }

  @Test
  void outdatedKeysMakeNoNewcomersFile() throws Exception {
    startThree();
    Path keys = folder.resolve(ClusterSetup.AUTHORITY);
    byte[] outdated = Files.readAllBytes(keys);
    try (ClusterClient admin = admin()) {
      Rotation rotation = rotation(Issuer.Nodes.WORKERS, admin);
      rotation.begin();
      rotation.finish();
    }
    Files.write(keys, outdated);
    Membership change = new Membership(folder, note -> fail(note));

    assertThatThrownBy(() -> change.change(null, spelled(onFreePorts("d"))))
        .hasMessageContaining("does not trust the workers' authority");
  }

  @Test
  void anAdditionThatIsRepeatedAfterARotationHandsOutTheNewKeys() throws Exception {
    Member member = startThree().get(0);
    Member newcomer = onFreePorts("d");
    Membership cut = new Membership(folder, note -> fail("cut short"));
    assertThatThrownBy(() -> cut.change(null, spelled(newcomer))).hasMessage("cut short");
    try (ClusterClient admin = admin()) {
      for (Issuer.Nodes nodes : Issuer.Nodes.values()) {
        rotation(nodes, admin).begin();
      }
    }

    assertThatThrownBy(() -> cut.change(null, spelled(newcomer))).hasMessage("cut short");

    assertThat(config(newcomer).authority()).isEqualTo(config(member).authority());
    assertThat(config(newcomer).workerAuthority()).isEqualTo(config(member).workerAuthority());
    assertThat(Tls.certificate(config(newcomer).identity().certificate()).getIssuerX500Principal())
        .isEqualTo(
            Tls.certificate(config(member).identity().certificate()).getIssuerX500Principal());
  }

  private Rotation rotation(Issuer.Nodes nodes, ClusterClient admin) {
    return new Rotation(
        folder,
        nodes,
        ClusterFile.read(folder.resolve(ClusterSetup.ADMIN)),
        admin.administration());
  }
}
