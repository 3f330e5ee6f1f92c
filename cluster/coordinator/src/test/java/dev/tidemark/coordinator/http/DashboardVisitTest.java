package dev.tidemark.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.coordinator.StubWorker;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.RunStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A person's way into the dashboard, and what they see while they wait or while nodes are down. */
@Timeout(300)
class DashboardVisitTest {
  private static final Path CERTUTIL = Path.of("/usr/bin/certutil");

  @TempDir Path folder;

  @BeforeEach
  void needsChromium() {
    assumeTrue(Files.isExecutable(Browser.CHROMIUM), Browser.CHROMIUM + " is not installed");
  }

  @Test
  void aBrowserRefusesTheClusterUntilItTrustsItsAuthority() throws Exception {
    assumeTrue(Files.isExecutable(CERTUTIL), CERTUTIL + " is not installed");
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      cluster.leader();
      String site = DashboardTest.withLogin(cluster, cluster.members.get(0)) + "/";
      Path blank = Files.createDirectory(folder.resolve("blank"));
      try (Browser tab = new Browser(blank.resolve("profile"), blank)) {
        assertThat(tab.open(site)).contains("ERR_CERT_AUTHORITY_INVALID");
      }

      Path home = folder.resolve("home");
      String store = "sql:" + Files.createDirectories(home.resolve(".pki/nssdb"));
      String authority = folder.resolve("ca.pem").toString();
      var trust =
          new ProcessBuilder(
              CERTUTIL.toString(),
              "-d",
              store,
              "-A",
              "-t",
              "C,,",
              "-n",
              "tidemark",
              "-i",
              authority);
      assertThat(trust.start().waitFor()).isZero();
      try (Browser tab = new Browser(home.resolve("profile"), home)) {
        assertThat(tab.open(site)).contains("No run yet");
      }
    }
  }

  @Test
  void aListSaysWhatEachRunWaitsForAndKeepsItsDatesInView() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      cluster.leader();
      Browser tab = cluster.own(new Browser(folder.resolve("profile")));
      String site = DashboardTest.withLogin(cluster, cluster.members.get(0));
      List<RunStatus> runs =
          Stream.of("a", "b", "c")
              .map(label -> DashboardTest.submit(cluster, label + "0".repeat(39), 100, null))
              .toList();

      tab.resize(1024);
      tab.open(site + "/");
      tab.awaitText("waiting: No worker is connected");
      assertThat(tab.text()).doesNotContain("running");
      assertThat(
              tab.evaluate("t = document.querySelector('.table'); t.scrollWidth - t.clientWidth"))
          .isEqualTo("0");

      StubWorker worker = cluster.worker("worker", 1);
      String queued =
          TestCluster.await(
              () -> {
                worker.lease(0);
                return Optional.of(tab.open(site + "/runs/" + runs.get(2).run()))
                    .filter(text -> !text.contains("No worker"));
              });
      assertThat(queued).contains("queued", "place 3", "Behind " + runs.get(0).run());
      assertThat(tab.evaluate("document.title")).startsWith("queued");
      DashboardTest.look(tab, "queued");
    }
  }

  @Test
  void aLinkOnAFinishedRunLeadsToALiveCoordinatorWhichAsksForTheLoginOnce() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3).startAll()) {
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));
      RunStatus run =
          cluster.client().cancel(DashboardTest.submit(cluster, "first", 1, null).run());
      Member own = cluster.members.get(0);
      Browser tab = cluster.own(new Browser(folder.resolve("profile")));
      tab.answerPromptsWith(cluster.file(ClusterSetup.READER).token());
      tab.open(own.url() + "/runs/" + run.run());
      tab.awaitText("Cancelled by team 'default'");

      cluster.stop(own.id());
      tab.evaluate("document.querySelector('nav a + a').click()");
      tab.awaitText("Each pipeline's newest commit");
      String moved = tab.evaluate("location.origin");
      DashboardTest.submit(cluster, "second", 1, null);
      tab.awaitText("second");
      assertThat(tab.prompts).containsExactly(own.url(), moved);

      Member third =
          cluster.members.stream()
              .skip(1)
              .filter(member -> !member.url().equals(moved))
              .findAny()
              .orElseThrow();
      cluster.stop(third.id());
      tab.open(moved + "/cluster");
      tab.awaitText("1 of 3 coordinators answer");
      assertThat(tab.text())
          .containsPattern(own.url() + "\\s+no answer")
          .containsPattern(third.url() + "\\s+no answer");
    }
  }
}
