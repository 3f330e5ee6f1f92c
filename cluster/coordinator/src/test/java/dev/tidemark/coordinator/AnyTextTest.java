package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Checks;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whatever text a client or a worker sends is refused, or stored so that it can be read back. */
@Timeout(300)
class AnyTextTest {
  private static final int[] AWKWARD = {
    0, '\n', '"', '\\', '/', '%', '7', 0x7f, 0x85, 0xe9, 0x2028, 0xd842, 0xdfb7, 0xfeff, 0xffff,
    0x1f600, 0x20bb7
  };
  private static final List<String> GROUPS =
      List.of("", "assumed/", "not-checked/", "contract/", "size/", "\\uD842");

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static ClusterClient client;
  private static StubWorker worker;

  private final SplittableRandom random = new SplittableRandom(25);

  @BeforeAll
  static void start() throws IOException {
    cluster = new TestCluster(folder, 1).startAll();
    client = cluster.client();
    worker = cluster.worker("worker", 1);
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  private String text() {
    StringBuilder text = new StringBuilder("x".repeat(random.nextInt(1, 62)));
    for (int i = random.nextInt(12); i > 0; i--) {
      text.appendCodePoint(
          random.nextBoolean()
              ? AWKWARD[random.nextInt(AWKWARD.length)]
              : random.nextInt(Character.MAX_CODE_POINT + 1));
    }
    return text.toString();
  }

  private static RunStatus submit(String pipeline, String label, String spec, RunOptions options) {
    return client.submit(pipeline, label, TestCluster.HARNESS, spec, List.of(), options);
  }

  /** A cluster's only worker is believed once the leader has waited for others. */
  private static void save(RunStatus run, Verdict verdict) {
    TestCluster.await(
        () -> Optional.of(worker.report(run, verdict)).filter(Receipt.Fate.SAVED::equals));
  }

  @Test
  void aReasonThatIsGroupedByHalfACharacterCanBeRead() {
    RunStatus run = submit("risk", "half", "[]", RunOptions.of(1, 0L, 0));
    String reason = "x".repeat(59) + "𠮷野家";
    save(run, Verdict.inconclusive(0, new Ending(Ending.Kind.UNDECIDED, reason)));

    assertThat(client.status(run.run()).inconclusives().get(0).reason()).isEqualTo(reason);
  }

  @Test
  void verdictsOfArbitraryUnicodeComeBackAsTheyWereSent() {
    for (int round = 0; round < 10; round++) {
      RunStatus run = submit("risk", "any-" + round, "[" + round + "]", RunOptions.of(10, 0L, 0));
      for (int seed = 0; seed < 10; seed++) {
        Verdict verdict = verdict(seed, seed % 2 == 0 ? Outcome.INCONCLUSIVE : Outcome.FAIL);
        Verdict rerun = verdict(seed, Outcome.FAIL);
        save(run, verdict);
        worker.report(run, rerun);

        assertThat(client.verdict(run.run(), seed))
            .extracting(SavedVerdict::verdict, SavedVerdict::beside)
            .containsExactly(verdict, List.of(rerun));
        assertThat(client.status(run.run()).coverage()).containsKey(verdict.coverage().get(0));
      }
      assertThat(client.runs("risk", null, 1).runs()).hasSize(1);
    }
  }

  private Verdict verdict(long seed, Outcome outcome) {
    Finding finding =
        new Finding(FindingKind.LOST, 1, 0, text(), text(), text(), null, text(), text(), text());
    return new Verdict(
        seed,
        outcome,
        Stubs.digest("trace", random.nextLong()),
        Stubs.digest("output", seed),
        Checks.all(outcome),
        outcome == Outcome.FAIL ? List.of(finding) : List.of(),
        text(),
        List.of(new Happening(0, text(), Happening.Kind.EXCEPTION, 0, text())),
        List.of(GROUPS.get(random.nextInt(GROUPS.size())) + text() + "/" + text()),
        Ending.Kind.UNDECIDED);
  }

  @Test
  void runsOfArbitraryUnicodeAreRefusedOrComeBackAsTheyWereSent() {
    int accepted = 0;
    for (int round = 0; round < 300; round++) {
      String pipeline = text();
      String label = text();
      String spec = text();
      RunOptions options = RunOptions.of(1, 0L, 0).withSets(List.of(text()));
      RunStatus run;
      try {
        run = submit(pipeline, label, spec, options);
      } catch (BadInputException refusal) {
        continue;
      }
      accepted++;
      assertThat(client.commit(run.commitId()))
          .extracting(Commit::pipeline, Commit::label, Commit::spec)
          .containsExactly(pipeline, label, spec);
      assertThat(client.runs(pipeline, null, 1).runs().get(0).sets()).isEqualTo(options.sets());
      client.cancel(run.run());
    }
    assertThat(accepted).isGreaterThan(30);
  }

  @Test
  void textsThatWouldShareAKeyOrADigestAreRefused() {
    RunOptions one = RunOptions.of(1, 0L, 0);
    assertThatThrownBy(() -> submit("risk", "a\uD842", "{}", one))
        .hasMessageContaining("surrogate");
    assertThatThrownBy(() -> submit("risk", "a", "\"\uDFB7\"", one))
        .hasMessageContaining("surrogate");
  }

  @Test
  void aRowThatCannotBeParsedIsNoFailureOfTheDisk() {
    assertThatThrownBy(() -> Documents.read(new byte[] {'{'}, Commit.class))
        .isNotInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("Commit");
  }
}
