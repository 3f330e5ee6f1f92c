package dev.tidemark.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.coordinator.StubWorker;
import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.InquestRequest;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.Provenance;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Account;
import dev.tidemark.verdict.Checks;
import dev.tidemark.verdict.Excerpt;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Happening.Kind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Section;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard in headless Chromium, over made-up verdicts. Screenshots go to target/. */
@Timeout(300)
@SuppressWarnings("NullAway.Init")
class DashboardTest {
  private static final String MARKUP = "<img src=x><script>document.title=1</script>";

  /** Each word or number of a table that lies on more than one line. */
  private static final String BROKEN_WORDS =
      """
      [...document.querySelectorAll('td, td *')].flatMap(e => [...e.childNodes])
        .filter(node => node.data)
        .flatMap(node => [...node.data.matchAll(/\\S+/g)].filter(word => {
          const range = new Range();
          range.setStart(node, word.index);
          range.setEnd(node, word.index + word[0].length);
          return new Set([...range.getClientRects()].map(box => box.top)).size > 1;
        })).join()
      """;

  /** Each text of a timeline that is small, outside the window, or under another. */
  private static final String UNREADABLE =
      """
      [...document.querySelectorAll('.plot text')]
        .map(text => [text.textContent, text.getBoundingClientRect()])
        .filter(([, box]) => box.width > 0)
        .filter(([, a], i, all) => a.height < 11 || a.left < 0 || a.right > innerWidth
          || all.some(([, b], j) => i != j && a.left < b.right && b.left < a.right
            && a.top < b.bottom && b.top < a.bottom))
        .map(([words]) => words).join()
      """;

  @TempDir Path folder;

  @BeforeEach
  void needsChromium() {
    assumeTrue(Files.isExecutable(Browser.CHROMIUM), Browser.CHROMIUM + " is not installed");
  }

  @Test
  void aReaderSeesAllOfARunInAnyWindowAndUpdatesDisturbNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      cluster.leader();
      Browser tab = cluster.own(new Browser(folder.resolve("profile")));
      String site = withLogin(cluster, cluster.members.get(0));
      StubWorker worker = cluster.worker("worker-7", 2);
      RunStatus passed = submit(cluster, "passes", 1, null);
      Scope scope =
          new Scope(
              List.of(new Scope.Assumed("fixed-partitions", MARKUP)),
              List.of(new Scope.Gap("output late", "it got no row", false)),
              new Scope.Size(2_000_000, 50_000, 4));
      worker.report(passed, Stubs.pass(0).withCoverage(scope.cells()));
      worker.report(submit(cluster, "unassumed", 1, null), inconclusive("A hazard is not assumed"));
      RunStatus superseded = submit(cluster, "old", 20_000, "main");
      cluster.client().cancel(submit(cluster, "new", 1, "main").run());
      RunStatus run = submit(cluster, "<b>&1", 3, null);
      worker.report(run, Stubs.pass(0));
      worker.report(run, failure(1));

      assertThat(tab.open(site + "/runs/" + passed.run()))
          .containsSubsequence("pass", "2,000,000 events", "fixed-partitions", "it got no row")
          .containsPattern("accepted\\s+\\d{4}-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d UTC")
          .containsSubsequence("History of risk", "<b>&1", "passes");
      assertThat(tab.open(site + "/runs/" + superseded.run()))
          .containsPattern("why\\s+Superseded by commit 'new'");
      assertThat(tab.open(site + "/?pipeline=risk"))
          .contains("<b>&1", "2 of 3", "duplicate 1", "wrong-total 1", "1 assumed, 1 not checked")
          .contains("Cancelled", "Superseded by commit 'new'", "A hazard is not assumed");
      look(tab, "history");

      tab.evaluate("link = document.querySelector('td:nth-child(2) div + div a'); link.focus()");
      tab.evaluate("getSelection().selectAllChildren(link)");
      submit(cluster, "newest", 1, null);
      tab.awaitText("newest");
      assertThat(tab.evaluate("(document.activeElement === link) + ' ' + getSelection()"))
          .isEqualTo("true <b>&1");

      assertThat(tab.open(site + "/runs/" + run.run()))
          .contains("1 to go", "kill at commit-gap", "the job restarts from checkpoint 3", MARKUP)
          .contains("wrong-total: ", "The second finding", "--seed 1 --finding wrong-total");
      look(tab, "run");
      tab.evaluate("getSelection().selectAllChildren(document.querySelector('section code'))");
      worker.report(run, failure(2));
      cluster.worker("rechecker", 1).report(run, failure(1));
      explainAll(cluster.client(ClusterSetup.WORKER), "gap", "other");
      tab.await(
          "document.title.startsWith('fail') && !/the causes of/i.test(document.body.innerText)");
      assertThat(tab.evaluate("String(getSelection())")).startsWith("tidemark replay");
      assertThat(tab.text())
          .contains("gap: duplicate in some of 2 trials (1 of the 2 examined)", "Cause: other")
          .containsSubsequence(
              "The smallest failing case",
              "0:01:00.020 lost-notice at after-complete on sink[0]",
              "0:30:00.020 kill at commit-gap on sink[0]",
              "duplicate: this commit");
      look(tab, "causes");

      worker.start(Stubs::pass);
      assertThat(tab.open(site + "/cluster")).contains("leader", "ready", "worker-7");
      look(tab, "cluster");
      assertThat(tab.open(site + "/runs/%3Cimg%20src=x%3E"))
          .contains("Not found", "<img src=x>", "See all runs");
      look(tab, "error");
      assertThat(tab.open(site + "/nowhere")).contains("There is no page /nowhere");
      assertThat(tab.open(site + "/?before=x")).contains("This address is not valid");
    }
  }

  @Test
  void aReaderFindsWhoseCommitTurnedTheMainBranchRedAndWhatItCost() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      cluster.leader();
      Browser tab = cluster.own(new Browser(folder.resolve("profile")));
      String site = withLogin(cluster, cluster.members.get(0));
      StubWorker worker = cluster.worker("worker-7", 2);
      String link = "https://git.example.com/c?a=\"><b>";
      worker.report(
          submit(cluster, "green", new Provenance("main", false, "bot", null)), Stubs.pass(0));
      RunStatus red =
          submit(
              cluster,
              "0123456789".repeat(4) + "@nightly",
              new Provenance("main", false, MARKUP, link));
      worker.report(red, failure(0));
      cluster.worker("rechecker", 1).report(red, failure(0));
      submit(cluster, "still-running", new Provenance("main", false, "bot", null));
      submit(cluster, "proposed", new Provenance("fix", true, "bot", null));

      assertThat(tab.open(site + "/pipelines"))
          .containsSubsequence("still-running", "turned red", "@nightly", "main by " + MARKUP)
          .doesNotContain("proposed");
      assertThat(tab.evaluate("document.querySelector('[rel=noreferrer]').getAttribute('href')"))
          .isEqualTo(link);
      look(tab, "pipelines");

      tab.open(site + "/");
      tab.evaluate(
          "box = document.querySelector('[type=search]'); box.focus(); box.value = 'FIX bot'");
      submit(cluster, "newest", 1, null);
      tab.awaitText("newest");
      tab.evaluate("document.activeElement.form.requestSubmit()");
      tab.await("location.search == '?search=FIX+bot' && document.readyState == 'complete'");
      assertThat(tab.text()).contains("proposed").doesNotContain("green", "newest");
      assertThat(tab.open(site + "/?pipeline=nope")).contains("No run matches");

      assertThat(tab.open(site + "/usage"))
          .containsSubsequence("default", "100%", "5", "Pipelines", "risk");
      look(tab, "usage");
      assertThat(tab.open(site + "/usage?days=0")).contains("days must be from 1");
    }
  }

  private static RunStatus submit(TestCluster cluster, String label, Provenance whose) {
    RunOptions options = RunOptions.of(1, 0L, 0).from(whose);
    return cluster
        .client()
        .submit(
            "risk", label, TestCluster.HARNESS, "[" + label.hashCode() + "]", List.of(), options);
  }

  @Test
  void aTabThatBeganAsAnErrorPageStillMovesToAnotherCoordinator() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3).startAll()) {
      cluster.leader();
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));
      Browser tab = cluster.own(new Browser(folder.resolve("profile")));
      submit(cluster, "first", 1, null);
      cluster.members.forEach(member -> tab.open(withLogin(cluster, member) + "/"));
      Member own = cluster.members.get(0);
      List<Member> others = cluster.members.subList(1, 3);
      for (Member other : others) {
        cluster.stop(other.id());
      }
      TestCluster.await(
          () ->
              Optional.of(tab.open(own.url() + "/"))
                  .filter(text -> text.contains("tries again by itself")));
      for (Member other : others) {
        cluster.start(other.id());
      }
      tab.awaitText("first");
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));

      cluster.stop(own.id());
      submit(cluster, "second", 1, null);
      tab.awaitText("second");
    }
  }

  @Test
  void aStrangerIsAskedToLogInOnAPageThatTellsNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      cluster.leader();
      submit(cluster, "secret", 1, null);
      Browser tab = cluster.own(new Browser(folder.resolve("profile")));
      tab.open(cluster.members.get(0).url() + "/health/live");
      tab.evaluate(
          """
          fetch('/', {credentials: 'omit', headers: {Accept: 'text/html'}})
            .then(async reply => window.seen = reply.status + await reply.text())
          """);
      tab.await("Boolean(window.seen)");
      assertThat(tab.evaluate("seen"))
          .startsWith("401<!DOCTYPE html>")
          .contains("reader.yaml")
          .doesNotContain("secret");
    }
  }

  @Test
  void anOpenTabSurvivesAChangeOfLeaderALostQuorumAndItsOwnCoordinator() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3).startAll()) {
      String leader = cluster.leader();
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));
      List<Member> followers =
          cluster.members.stream().filter(member -> !member.id().equals(leader)).toList();
      Member own = followers.get(0);
      Browser tab = cluster.own(new Browser(folder.resolve("profile")));
      submit(cluster, "first", 1, null);
      assertThat(tab.open(withLogin(cluster, own) + "/")).contains("first");
      tab.evaluate("window.sameDocument = true");

      cluster.stop(leader);
      submit(cluster, "second", 1, null);
      tab.awaitText("second");
      cluster.stop(followers.get(1).id());
      tab.awaitText("The cluster cannot answer just now.");
      assertThat(tab.text()).contains("first", "second");
      assertThat(tab.evaluate("window.sameDocument")).isEqualTo("true");

      assertThat(tab.open(own.url() + "/")).contains("This page tries again by itself.");
      look(tab, "unavailable");
      cluster.start(leader);
      cluster.start(followers.get(1).id());
      tab.awaitText("second");
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));

      // A browser keeps a login for each address.
      cluster.members.forEach(member -> tab.open(withLogin(cluster, member) + "/"));
      tab.open(own.url() + "/?pipeline=risk");
      tab.awaitText("second");
      cluster.stop(own.id());
      submit(cluster, "third", 1, null);
      tab.awaitText("third");
      assertThat(tab.text()).contains("History of risk");
    }
  }

  /** Holds the page to what every page must be, in a wide, a middling and a narrow window. */
  static void look(Browser tab, String name) throws IOException {
    assertThat(tab.evaluate("document.querySelectorAll('img, main script').length")).isEqualTo("0");
    for (int width : List.of(375, 930, 1200)) {
      tab.resize(width);
      tab.screenshot(Path.of("target", "dashboard-" + name + "-" + width + ".png"));
      String where = name + " at " + width;
      assertThat(tab.evaluate(BROKEN_WORDS)).as(where).isEmpty();
      assertThat(tab.evaluate(UNREADABLE)).as(where).isEmpty();
      assertThat(Integer.parseInt(tab.evaluate("document.documentElement.scrollWidth")))
          .as(where)
          .isLessThanOrEqualTo(width);
    }
  }

  static String withLogin(TestCluster cluster, Member member) {
    return member
        .url()
        .replace("//", "//reader:" + cluster.file(ClusterSetup.READER).token() + "@");
  }

  static RunStatus submit(TestCluster cluster, String label, int trials, @Nullable String branch) {
    RunOptions options = new RunOptions(trials, 0L, 0, false, false, branch);
    String ownSpec = "[" + label.hashCode() + "]";
    return cluster.client().submit("risk", label, TestCluster.HARNESS, ownSpec, List.of(), options);
  }

  /** Gives the run's two failures these causes. */
  static void explainAll(ClusterClient client, String first, String second) {
    WorkerInfo info = new WorkerInfo("worker-7", TestCluster.HARNESS, 2);
    List<InquestRequest.Ended> ended = new ArrayList<>();
    for (var inquest : client.inquests(new InquestRequest(info, List.of(), List.of(), 2))) {
      String cause = ended.isEmpty() ? first : second;
      Section words = new Section("Cause: " + cause, List.of(MARKUP));
      Excerpt timeline = Excerpt.ofShrunk(twoFaultsFarApart(), duplicate(1_830_000));
      Account account =
          new Account(inquest.saved().seed(), cause, words, List.of(words), timeline, null);
      ended.add(new InquestRequest.Ended(inquest.id(), account));
    }
    assertThat(client.inquests(new InquestRequest(info, List.of(), ended, 2))).isEmpty();
  }

  private static List<Happening> twoFaultsFarApart() {
    List<Happening> steps = new ArrayList<>();
    for (long checkpoint = 1; checkpoint <= 30; checkpoint++) {
      long at = checkpoint * 60_000;
      steps.add(new Happening(at, "coordinator", Kind.TRIGGER, checkpoint, ""));
      steps.add(new Happening(at + 5, "sink[0]", Kind.SNAPSHOT, checkpoint, ""));
      steps.add(new Happening(at + 10, "coordinator", Kind.COMPLETE, checkpoint, ""));
      if (checkpoint == 1 || checkpoint == 30) {
        String fault = checkpoint == 1 ? "lost-notice at after-complete" : "kill at commit-gap";
        steps.add(new Happening(at + 20, "sink[0]", Kind.FAULT, checkpoint, fault));
      }
    }
    steps.add(new Happening(1_820_000, "coordinator", Kind.RESTORE, 30, "from checkpoint 30"));
    steps.add(new Happening(1_830_000, "sink[0]", Kind.COMMIT, 0, MARKUP));
    return steps;
  }

  private static Finding duplicate(long atMillis) {
    return new Finding(
        FindingKind.DUPLICATE, 1, atMillis, MARKUP, "out", MARKUP, null, "1", "2", MARKUP);
  }

  static Verdict failure(long seed) {
    Verdict stub = Stubs.fail(seed, FindingKind.DUPLICATE);
    Finding second =
        new Finding(
            FindingKind.WRONG_TOTAL,
            1,
            9_500,
            "The second finding",
            "out",
            "k",
            null,
            "1",
            "2",
            "t");
    List<Happening> faults =
        List.of(
            new Happening(4_000, MARKUP, Kind.FAULT, 3, "kill at commit-gap"),
            new Happening(8_000, "coordinator", Kind.RESTORE, 3, "from checkpoint 3"));
    return new Verdict(
        seed,
        stub.outcome(),
        stub.traceSha256(),
        stub.outputSha256(),
        stub.checks(),
        List.of(duplicate(9_000), second),
        null,
        faults,
        List.of());
  }

  private static Verdict inconclusive(String reason) {
    Checks checks = Checks.all(Outcome.INCONCLUSIVE);
    return new Verdict(
        0, Outcome.INCONCLUSIVE, null, null, checks, List.of(), reason, List.of(), List.of());
  }
}
