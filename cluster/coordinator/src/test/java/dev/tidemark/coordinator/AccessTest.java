package dev.tidemark.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.Grant;
import dev.tidemark.coordinator.setup.Rotation;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.store.Database;
import dev.tidemark.protocol.client.AccessClient;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.http.Transport;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.Token;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.Identity;
import dev.tidemark.protocol.security.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Teams, tokens and authorities, changed while real coordinators serve. */
@Timeout(240)
class AccessTest {
  @TempDir Path folder;

  private static AccessClient access(TestCluster cluster) {
    return cluster.client(ClusterSetup.ADMIN).administration().access();
  }

  private static Token token(String name, String team, String... rights) {
    return new Token(name, team, List.of(rights), Grant.digest("secret-of-" + name), false);
  }

  private static ClusterFile fileOf(TestCluster cluster, String name) {
    ClusterFile any = cluster.file(ClusterSetup.READER);
    return new ClusterFile(1, any.coordinators(), any.authority(), "secret-of-" + name, null, null);
  }

  private static ClusterClient connect(TestCluster cluster, ClusterFile file) {
    return cluster.own(new ClusterClient(file, Duration.ofSeconds(60)));
  }

  private static ClusterClient team(TestCluster cluster, String name) {
    access(cluster).setTeam(new Team.Request(name, 2, List.of()));
    access(cluster).grant(token(name + "-ci", name, "read", "submit"));
    return connect(cluster, fileOf(cluster, name + "-ci"));
  }

  private static RunStatus submit(ClusterClient client, String pipeline, String label) {
    return client.submit(
        pipeline,
        label,
        TestCluster.HARNESS,
        "{\"of\": \"" + label + "\"}",
        List.of(),
        RunOptions.of(3, 0L, 0));
  }

  /** Each member's own answer on a new connection, or 0 if TLS fails. */
  private static List<Integer> statuses(TestCluster cluster, ClusterFile file) {
    try (Transport transport = transport(file)) {
      return cluster.members.stream().map(member -> status(transport, member)).toList();
    }
  }

  private static Transport transport(ClusterFile file) {
    return new Transport(
        Tls.context(file.identity(), List.of(file.authority())), file.token(), url -> {});
  }

  private static int status(Transport transport, Member member) {
    try {
      return transport.send(member.url(), Call.get("/v1/node")).status();
    } catch (IOException e) {
      return 0;
    }
  }

  private static void restartEach(TestCluster cluster) {
    for (Member member : cluster.members) {
      cluster.stop(member.id());
      cluster.start(member.id());
      cluster.awaitReady(member.id());
    }
  }

  private TestCluster threeReady() throws IOException {
    TestCluster cluster = new TestCluster(folder, 3).startAll();
    cluster.members.forEach(member -> cluster.awaitReady(member.id()));
    return cluster;
  }

  @Test
  void aTokenBeginsAndEndsOnEveryNodeAndAFileCannotBringItBack() throws Exception {
    try (TestCluster cluster = threeReady()) {
      team(cluster, "risk");
      assertThat(statuses(cluster, fileOf(cluster, "risk-ci"))).containsOnly(200);

      access(cluster).revoke("risk-ci");
      access(cluster).revoke(ClusterSetup.READER);
      assertThat(statuses(cluster, fileOf(cluster, "risk-ci"))).contains(401).doesNotContain(200);

      restartEach(cluster);
      assertThat(statuses(cluster, cluster.file(ClusterSetup.READER))).doesNotContain(200, 0);
      assertThatThrownBy(() -> access(cluster).grant(token("risk-ci", "risk", "read", "submit")))
          .as("a late repeat of the grant")
          .hasMessageContaining("is taken");
    }
  }

  @Test
  void onlyItsOwnerOrAnAdministratorActsOnAPipeline() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      ClusterClient risk = team(cluster, "risk");
      ClusterClient fraud = team(cluster, "fraud");
      RunStatus first = submit(risk, "exposure", "a");
      RunStatus second = submit(risk, "exposure", "b");
      RunStatus third = submit(risk, "exposure", "c");

      assertThat(first.team()).isEqualTo("risk");
      for (ClusterClient other : List.of(fraud, cluster.client())) {
        assertThatThrownBy(() -> other.cancel(first.run()))
            .hasMessageContaining("belongs to team 'risk'");
        assertThatThrownBy(() -> submit(other, "exposure", "d"))
            .hasMessageContaining("--pipeline exposure");
      }
      assertThat(risk.cancel(first.run()).reason())
          .isEqualTo("Cancelled by team 'risk', with token 'risk-ci'");
      assertThat(cluster.client(ClusterSetup.ADMIN).cancel(second.run()).reason())
          .isEqualTo("Cancelled by an administrator, with token 'admin.yaml'");

      assertThat(access(cluster).setTeam(new Team.Request("fraud", null, List.of("exposure"))))
          .isEqualTo(new Team("fraud", 2, List.of("exposure")));
      assertThatThrownBy(() -> risk.cancel(third.run()))
          .hasMessageContaining("belongs to team 'fraud'");
      assertThat(fraud.cancel(third.run()).ended()).isTrue();

      AccessClient access = access(cluster);
      assertThatThrownBy(() -> access.revoke(ClusterSetup.ADMIN))
          .hasMessageContaining("the last token that can administer");
      assertThatThrownBy(() -> access.revoke("nobody")).hasMessageContaining("no token 'nobody'");
      assertThatThrownBy(() -> access.grant(token("x", "rsik", "read")))
          .hasMessageContaining("no team 'rsik'");
      assertThatThrownBy(() -> access.grant(token("x", "risk", "replicate")))
          .hasMessageContaining("rights must be");
      assertThatThrownBy(() -> access.setTeam(new Team.Request("risk", 0, List.of())))
          .hasMessageContaining("weight must be");
    }
  }

  private static int status(ClusterFile file, Member member, Call call) {
    try (Transport transport = transport(file)) {
      return transport.send(member.url(), call).status();
    } catch (IOException e) {
      return 0;
    }
  }

  private Commit submitAJar(ClusterClient client, String pipeline) throws IOException {
    Path jar = folder.resolve(pipeline + ".jar");
    try (var zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      zip.putNextEntry(new ZipEntry(pipeline + ".txt"));
      zip.write(pipeline.getBytes(UTF_8));
    }
    return client.commit(
        client
            .submit(pipeline, "a", TestCluster.HARNESS, "{}", List.of(jar), RunOptions.of(3, 0L, 0))
            .commitId());
  }

  private static Call chunkOf(Commit commit) {
    return Call.get("/v1/chunks/" + commit.jars().get(0).chunks().get(0).sha256());
  }

  @Test
  void aTokenOfSeveralTeamsActsOnEachPipelineAsItsOwner() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      Member node = cluster.members.get(0);
      team(cluster, "risk");
      Commit ofFraud = submitAJar(team(cluster, "fraud"), "cards");
      Commit ofOthers = submitAJar(team(cluster, "others"), "theirs");
      String digest = Grant.digest("secret-of-ci");
      List<String> rights = List.of("read", "submit");
      assertThatThrownBy(
              () ->
                  access(cluster)
                      .grant(new Token("ci", "risk", rights, digest, false, List.of("x"))))
          .hasMessageContaining("There is no team 'x'");
      access(cluster).grant(new Token("ci", "risk", rights, digest, false, List.of("fraud")));
      ClusterClient ci = connect(cluster, fileOf(cluster, "ci"));

      assertThat(submit(ci, "new", "b").team()).isEqualTo("risk");
      RunStatus run = submit(ci, "cards", "b");
      assertThat(run.team()).isEqualTo("fraud");
      assertThat(ci.cancel(run.run()).reason()).contains("team 'fraud', with token 'ci'");
      assertThat(submitAJar(ci, "cards" + Team.OF_MUTANTS).jars()).hasSize(1);
      assertThat(status(fileOf(cluster, "ci"), node, chunkOf(ofFraud))).isEqualTo(200);

      assertThatThrownBy(() -> submit(ci, "theirs", "b")).hasMessageContaining("team 'others'");
      assertThat(status(fileOf(cluster, "ci"), node, chunkOf(ofOthers))).isEqualTo(403);
    }
  }

  @Test
  void onlyItsTeamAWorkerOrAnAdministratorReadsACommit() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      Member node = cluster.members.get(0);
      ClusterClient risk = team(cluster, "risk");
      Commit commit = submitAJar(risk, "exposure");
      submitAJar(risk, "limits");
      submitAJar(team(cluster, "fraud"), "cards");
      access(cluster).grant(token("scraper", "risk", "metrics"));
      String path = "/v1/commits/" + commit.id();

      for (Call call : List.of(chunkOf(commit), Call.get(path), Call.get(path + "/index"))) {
        assertThat(
                List.of(
                    fileOf(cluster, "risk-ci"),
                    cluster.file(ClusterSetup.ADMIN),
                    cluster.file(ClusterSetup.WORKER)))
            .map(file -> status(file, node, call))
            .containsOnly(200);
        assertThat(
                List.of(
                    fileOf(cluster, "fraud-ci"),
                    fileOf(cluster, "scraper"),
                    cluster.file(ClusterSetup.READER)))
            .map(file -> status(file, node, call))
            .containsOnly(403);
      }
      assertThat(status(fileOf(cluster, "scraper"), node, Call.get("/metrics"))).isEqualTo(200);

      access(cluster).setTeam(new Team.Request("fraud", null, List.of("exposure")));
      assertThat(status(fileOf(cluster, "risk-ci"), node, chunkOf(commit))).isEqualTo(403);
      assertThat(status(fileOf(cluster, "fraud-ci"), node, chunkOf(commit))).isEqualTo(200);
    }
  }

  @Test
  void aNodeWithNoMajorityShowsNoJarAndGivesNoFinalAnswer() throws Exception {
    try (TestCluster cluster = threeReady()) {
      Call chunk = chunkOf(submitAJar(cluster.client(), "exposure"));
      String leader = cluster.leader();
      cluster.members.forEach(member -> cluster.stop(member.id()));
      cluster.start(leader);
      Member alone = cluster.config(leader).self();
      ClusterFile admin = cluster.file(ClusterSetup.ADMIN);
      ClusterFile unheardOf =
          new ClusterFile(
              1, admin.coordinators(), admin.authority(), Token.PREFIX + "new", null, null);

      assertThat(List.of(admin, cluster.file(ClusterSetup.WORKER), unheardOf))
          .map(file -> status(file, alone, chunk))
          .containsOnly(503);
      for (Member other : cluster.members) {
        assertThat(status(admin, alone, Call.post("/v1/members/" + other.id() + "/gone", Map.of())))
            .isEqualTo(403);
      }
    }
  }

  @Test
  void aFollowerAsksTheLeaderAboutATokenForACallerWhoCannot() throws Exception {
    try (TestCluster cluster = threeReady()) {
      ClusterFile any = cluster.file(ClusterSetup.READER);
      ClusterFile mistyped =
          new ClusterFile(
              1, any.coordinators(), any.authority(), Token.PREFIX + "wrong", null, null);
      Call call =
          new Call(
              "GET",
              "/v1/runs",
              new byte[0],
              Call.JSON,
              0,
              60_000,
              Map.of(Call.UNREACHABLE, String.join(" ", any.coordinators())));

      for (Member member : cluster.members) {
        assertThat(
                TestCluster.await(
                        () ->
                            Optional.of(status(mistyped, member, call))
                                .filter(status -> status != 503))
                    .intValue())
            .isEqualTo(401);
      }
    }
  }

  @Test
  void anOutdatedCopyOfTheKeysRetiresNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      Path keys = folder.resolve(ClusterSetup.AUTHORITY);
      byte[] outdated = Files.readAllBytes(keys);
      rotation(cluster, Issuer.Nodes.WORKERS).begin();
      ClusterFile fresh = cluster.file(ClusterSetup.WORKER);
      Files.write(keys, outdated);

      assertThatThrownBy(rotation(cluster, Issuer.Nodes.WORKERS)::finish)
          .hasMessageContaining("a newer authority");
      assertThat(statuses(cluster, fresh)).containsOnly(200);
    }
  }

  @Test
  void aBackupCarriesTeamsIntoANewClusterButNoToken() throws Exception {
    Path backup = folder.resolve("backup");
    try (TestCluster cluster = new TestCluster(folder.resolve("old"), 1).startAll()) {
      submit(team(cluster, "risk"), "exposure", "a");
      cluster.client(ClusterSetup.ADMIN).administration().backup(backup);
    }
    try (TestCluster cluster = new TestCluster(folder.resolve("new"), 1)) {
      String id = cluster.members.get(0).id();
      Coordinator.restore(backup, cluster.config(id), cluster.data(id));
      cluster.startAll();
      assertThat(access(cluster).teams()).contains(new Team("risk", 2, List.of("exposure")));
      assertThatThrownBy(connect(cluster, fileOf(cluster, "risk-ci"))::pipelines)
          .hasMessageContaining("does not know this credential");
    }
  }

  @Test
  void aStateThatIsCopiedAsACrashLeavesItHasTheNewAuthority() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      String id = cluster.leader();
      rotation(cluster, Issuer.Nodes.COORDINATORS).begin();
      Path state = cluster.data(id).resolve("state");
      Path copy = folder.resolve("copy");
      try (Stream<Path> files = Files.walk(state)) {
        for (Path file : files.toList()) {
          Files.copy(file, copy.resolve(state.relativize(file)));
        }
      }
      try (Database crashed = new Database(copy)) {
        assertThat(new Queries(crashed).credentials(cluster.config(id).cluster()).authorities())
            .hasSize(3);
      }
    }
  }

  private Rotation rotation(TestCluster cluster, Issuer.Nodes nodes) {
    return new Rotation(
        folder,
        nodes,
        cluster.file(ClusterSetup.ADMIN),
        cluster.client(ClusterSetup.ADMIN).administration());
  }

  @Test
  void bothAuthoritiesAreReplacedWithAnOverlap() throws Exception {
    try (TestCluster cluster = threeReady()) {
      ClusterFile oldWorker = cluster.file(ClusterSetup.WORKER);
      Transport connected = cluster.own(transport(oldWorker));
      ClusterClient streaming =
          cluster.own(ClusterClient.streaming(oldWorker, Duration.ofSeconds(3)));
      Member first = cluster.members.get(0);

      rotation(cluster, Issuer.Nodes.WORKERS).begin();
      assertThat(statuses(cluster, oldWorker)).containsOnly(200);
      assertThat(statuses(cluster, cluster.file(ClusterSetup.WORKER))).containsOnly(200);
      assertThat(status(connected, first)).isEqualTo(200);
      TestCluster.await(
          () ->
              Optional.of(streaming)
                  .filter(any -> catchThrowable(streaming::recentCommits) == null));

      rotation(cluster, Issuer.Nodes.WORKERS).finish();
      assertThat(statuses(cluster, oldWorker)).doesNotContain(200);
      assertThat(status(connected, first)).as("on an open connection").isNotEqualTo(200);
      assertThatThrownBy(streaming::recentCommits)
          .as("on an open stream")
          .isInstanceOf(ApiException.class);

      Identity oldCoordinator = cluster.config(first.id()).identity();
      rotation(cluster, Issuer.Nodes.COORDINATORS).begin();
      ClusterFile asOld =
          new ClusterFile(
              1,
              oldWorker.coordinators(),
              cluster.file(ClusterSetup.WORKER).authority(),
              null,
              oldCoordinator,
              null);
      assertThatThrownBy(rotation(cluster, Issuer.Nodes.COORDINATORS)::finish)
          .hasMessageContaining("still has its old certificate");
      restartEach(cluster);
      assertThat(statuses(cluster, asOld)).containsOnly(200);

      rotation(cluster, Issuer.Nodes.COORDINATORS).finish();
      assertThat(statuses(cluster, asOld)).doesNotContain(200);
      assertThat(Tls.split(cluster.file(ClusterSetup.CLIENT).authority()))
          .hasSize(1)
          .doesNotContain(oldWorker.authority());
      cluster.worker("worker", 1).start(Stubs::pass);
      assertThat(
              TestCluster.awaitEnd(cluster.client(), submit(cluster.client(), "risk", "a"))
                  .passed())
          .isEqualTo(3);
    }
  }

  private static Call naming(Commit commit) {
    return Call.post(
        "/v1/runs",
        new Submission(
            "mine",
            "a",
            TestCluster.HARNESS,
            "{}",
            commit.jars(),
            RunOptions.of(3, 0L, 0),
            0,
            null));
  }

  @Test
  void aTeamNamesOnlyChunksThatItHasSentOrMayRead() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      Member node = cluster.members.get(0);
      ClusterClient fraud = team(cluster, "fraud");
      Commit commit = submitAJar(team(cluster, "risk"), "exposure");
      access(cluster).setTeam(new Team.Request("heirs", null, List.of("exposure")));

      for (String token : List.of("fraud-ci", "risk-ci")) {
        assertThat(status(fileOf(cluster, token), node, naming(commit))).isEqualTo(409);
        assertThat(status(fileOf(cluster, token), node, chunkOf(commit))).isEqualTo(403);
      }

      fraud.submit(
          "cards",
          "a",
          TestCluster.HARNESS,
          "{}",
          List.of(folder.resolve("exposure.jar")),
          RunOptions.of(3, 0L, 0));
      assertThat(status(fileOf(cluster, "fraud-ci"), node, naming(commit))).isEqualTo(200);
    }
  }

  @Test
  void theDashboardsTokenReadsNoJarOrListOfEntriesOnceThereAreTeams() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll();
        Transport owner = transport(cluster.file(ClusterSetup.CLIENT))) {
      Member node = cluster.members.get(0);
      Commit commit = submitAJar(cluster.client(), "exposure");
      String path = "/v1/commits/" + commit.id();
      String index = new String(owner.send(node.url(), Call.get(path + "/index")).body(), UTF_8);
      List<Call> calls = new ArrayList<>(List.of(Call.get(path), chunkOf(commit)));
      Pattern.compile("[0-9a-f]{64}")
          .matcher(index)
          .results()
          .forEach(part -> calls.add(Call.get("/v1/chunks/" + part.group())));
      ClusterFile reader = cluster.file(ClusterSetup.READER);
      assertThat(calls)
          .hasSizeGreaterThan(2)
          .map(call -> status(reader, node, call))
          .containsOnly(200);

      team(cluster, "risk");

      assertThat(calls).map(call -> status(reader, node, call)).containsOnly(403);
      assertThat(calls)
          .map(call -> status(cluster.file(ClusterSetup.CLIENT), node, call))
          .containsOnly(200);
    }
  }

  @Test
  void anOutdatedCopyOfTheKeysBringsNoRetiredAuthorityBack() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      String id = cluster.leader();
      Path keys = folder.resolve(ClusterSetup.AUTHORITY);
      byte[] outdated = Files.readAllBytes(keys);
      rotation(cluster, Issuer.Nodes.WORKERS).begin();
      rotation(cluster, Issuer.Nodes.WORKERS).finish();
      String fresh = cluster.config(id).workerAuthority();
      Files.write(keys, outdated);

      rotation(cluster, Issuer.Nodes.COORDINATORS).finish();
      rotation(cluster, Issuer.Nodes.COORDINATORS).begin();

      assertThat(cluster.config(id).workerAuthority()).isEqualTo(fresh);
      assertThat(statuses(cluster, cluster.file(ClusterSetup.WORKER))).containsOnly(200);
    }
  }

  @Test
  void aReleaseThatReadsOneAuthorityIsGivenTheLeadersAtEachStepOfARotation() throws Exception {
    try (TestCluster cluster = threeReady()) {
      rotation(cluster, Issuer.Nodes.COORDINATORS).begin();
      for (Member member : cluster.members) {
        cluster.stop(member.id());
        cluster.start(member.id());
        cluster.awaitReady(member.id());

        ClusterFile given = cluster.client().withLeadersAuthority().orElseThrow();

        assertThat(Tls.split(given.authority())).hasSize(1);
        assertThat(statuses(cluster, given))
            .filteredOn(status -> status == 200)
            .hasSameSizeAs(given.coordinators());
      }
    }
  }

  @Test
  void aLateCopyOfAHandoverDoesNotUndoTheNext() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      cluster.client().requireUpgraded();
      Failover admin =
          cluster.own(new Failover(cluster.file(ClusterSetup.ADMIN), Duration.ofMinutes(1)));
      Call first =
          Call.post(
              "/v1/teams", Map.of("name", "risk", "pipelines", List.of("exposure"), "id", "first"));
      admin.call(first);
      access(cluster).setTeam(new Team.Request("fraud", null, List.of("exposure")));

      admin.call(first);

      assertThat(access(cluster).teams()).contains(new Team("fraud", 1, List.of("exposure")));
    }
  }

  @Test
  void anIdThatAnotherTeamsRequestHasUsedIsRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      cluster.client().requireUpgraded();

      assertThat(List.of("risk", "fraud", "risk"))
          .map(name -> Map.of("name", name, "pipelines", List.of(), "id", "same"))
          .map(body -> Call.post("/v1/teams", body))
          .map(call -> status(cluster.file(ClusterSetup.ADMIN), cluster.members.get(0), call))
          .containsExactly(200, 409, 200);
      assertThat(access(cluster).teams()).extracting(Team::name).doesNotContain("fraud");
    }
  }

  @Test
  void onlyItsTeamOrAnAdministratorReadsTheValuesThatARunSet() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      ClusterClient risk = team(cluster, "risk");
      team(cluster, "fraud");
      RunOptions options = RunOptions.of(3, 0L, 0).withSets(List.of("option=the-secret"));
      String run =
          risk.submit("exposure", "c1", TestCluster.HARNESS, "{}", List.of(), options).run();
      Call deploy = Call.post("/v1/deployments", new Deployment.Request("exposure", "c1", null));
      assertThat(status(fileOf(cluster, "risk-ci"), cluster.members.get(0), deploy)).isEqualTo(200);
      access(cluster).grant(token("auditor", "fraud", "read", "administer"));

      for (String path : List.of("/v1/runs/" + run, "/v1/runs", "/v1/pipelines", "/runs/" + run)) {
        assertThat(text(cluster, "risk-ci", path)).as(path).contains("the-secret");
        assertThat(text(cluster, "auditor", path)).as(path).contains("the-secret");
        assertThat(text(cluster, "fraud-ci", path))
            .as(path)
            .contains("option")
            .doesNotContain("the-secret");
      }
      for (String page : List.of("/", "/pipelines")) {
        assertThat(text(cluster, "fraud-ci", page)).contains(run).doesNotContain("the-secret");
      }
    }
  }

  private static String text(TestCluster cluster, String token, String path) throws IOException {
    try (Transport transport = transport(fileOf(cluster, token))) {
      return new String(transport.send(cluster.members.get(0).url(), Call.get(path)).body(), UTF_8);
    }
  }
}
