package dev.tidemark.coordinator.http;

import static dev.tidemark.coordinator.http.DashboardTest.explainAll;
import static dev.tidemark.coordinator.http.DashboardTest.failure;
import static dev.tidemark.coordinator.http.DashboardTest.look;
import static dev.tidemark.coordinator.http.DashboardTest.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.coordinator.StubWorker;
import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Scope;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A page's counts, times and colours agree with its run. Screenshots go to target/. */
@Timeout(300)
@SuppressWarnings("NullAway.Init")
class PagesAgreeTest {
  private TestCluster cluster;
  private Browser tab;
  private String site;
  private StubWorker worker;

  @BeforeAll
  static void needsChromium() {
    assumeTrue(Files.isExecutable(Browser.CHROMIUM), Browser.CHROMIUM + " is not installed");
  }

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, 1);
    cluster.startAll().leader();
    tab = cluster.own(new Browser(folder.resolve("profile")));
    site = DashboardTest.withLogin(cluster, cluster.members.get(0));
    worker = cluster.worker("worker-7", 2);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void nothingIsGreenInARunThatTestedTooLittle() throws Exception {
    RunStatus run = submit(cluster, "untested", 1, null);
    Scope.Gap gap = new Scope.Gap("output results", "it got no row", true);
    Scope scope = new Scope(List.of(), List.of(gap), new Scope.Size(20, 5, 1));
    worker.report(run, Stubs.pass(0).withCoverage(scope.cells()));

    assertThat(open(run)).contains("1 passed");
    assertThat(tab.evaluate("document.querySelectorAll('.pass').length")).isEqualTo("0");
    look(tab, "untested");
  }

  @Test
  void aCancelledRunSaysThatItCountsOnAndItsOpenTabFollows() throws Exception {
    RunStatus cancelled = cluster.client().cancel(submit(cluster, "again", 3, null).run());
    assertThat(open(cancelled)).contains("other runs of this commit");

    RunStatus again = submit(cluster, "again", 3, null);
    awaitClockAfter(Objects.requireNonNull(cancelled.timing().endedAtMillis()));
    worker.report(again, failure(0));
    worker.report(again, Stubs.fail(1, FindingKind.WRONG_TOTAL));
    tab.awaitText("wrong-total in 2 trials");
    assertThat(tab.text()).doesNotContain("first failure after");
    look(tab, "cancelled");
  }

  @Test
  void theOpenTabOfAPassTurnsRedAndLinksToTheRunThatFailedItsCommit() throws Exception {
    RunStatus passed = submit(cluster, "rare", 1, null);
    worker.report(passed, Stubs.pass(0));
    open(passed);
    assertThat(tab.evaluate("document.title")).startsWith("pass");

    RunStatus longer = submit(cluster, "rare", 3, null);
    worker.report(longer, failure(2));

    tab.await("document.title.startsWith('fail')");
    assertThat(tab.evaluate("document.querySelector('p a[href^=\"/runs/\"]').innerText"))
        .isEqualTo(longer.run());
  }

  @Test
  void twoCountsOfOneFindingEachSayWhatTheyCount() throws Exception {
    RunStatus run = submit(cluster, "two kinds", 2, null);
    for (StubWorker each : List.of(worker, cluster.worker("rechecker", 1))) {
      each.report(run, failure(0));
      each.report(run, Stubs.fail(1, FindingKind.WRONG_TOTAL));
    }
    explainAll(cluster.client(ClusterSetup.WORKER), "gap", "gap");

    assertThat(open(run))
        .contains(
            "wrong-total in 2 trials (the main finding in 1)",
            "2 of 2 trials, with other findings of the same cause");
    look(tab, "one-cause");
  }

  /** Nothing was leased, so the run has no marks, as one that 0.5.0 gave an early trial. */
  @Test
  void theFirstFailureNeverFallsInTheQueue() throws Exception {
    RunStatus run = submit(cluster, "early", 3, null);
    worker.report(run, failure(0));
    awaitClockAfter(System.currentTimeMillis() + 300);
    RunStatus.Timing timing = cluster.client().cancel(run.run()).timing();

    assertThat(timing.uploadMillis() + timing.queueMillis())
        .isLessThanOrEqualTo(timing.firstFailureMillis());
    assertThat(open(run)).containsSubsequence("running", "first failure after");
    look(tab, "early-failure");
  }

  @Test
  void anOldRunIsInItsOwnHistory() throws Exception {
    RunStatus old = submit(cluster, "old", 1, null);
    fill(12);

    open(old);
    assertThat(tab.evaluate("document.querySelector('[aria-current=true]')?.innerText"))
        .contains("old");
    look(tab, "old-run");
  }

  @Test
  void thereIsAnOlderPageOnlyIfItHasARun() throws Exception {
    fill(50);
    assertThat(tab.open(site + "/")).contains("filler-0").doesNotContain("Older runs");

    submit(cluster, "one more", 1, null);
    assertThat(tab.open(site + "/")).contains("Older runs");
  }

  private String open(RunStatus run) throws Exception {
    return tab.open(site + "/runs/" + run.run());
  }

  private void fill(int runs) {
    for (int i = 0; i < runs; i++) {
      submit(cluster, "filler-" + i, 1, null);
    }
  }

  private static void awaitClockAfter(long epochMillis) {
    TestCluster.await(
        () -> Optional.of(System.currentTimeMillis()).filter(now -> now > epochMillis));
  }
}
