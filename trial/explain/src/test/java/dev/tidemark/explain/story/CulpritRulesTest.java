package dev.tidemark.explain.story;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.explain.evidence.Focus;
import dev.tidemark.explain.evidence.KeyHistory;
import dev.tidemark.explain.evidence.OperatorLog;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.JobMap.Node;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CulpritRulesTest {
  private static final List<String> NAMES = List.of("source", "price", "total", "sink");

  /** Of a job that is one line of operators, each of which emits the one record that is given. */
  private static List<String> blamed(FindingKind kind, @Nullable String actual, String... emitted) {
    return blamed("{key=k, sum=12.0}", kind, actual, emitted);
  }

  private static List<String> blamed(
      String expected, FindingKind kind, @Nullable String actual, String... emitted) {
    List<Node> nodes = new ArrayList<>();
    List<OperatorLog> logs = new ArrayList<>();
    for (int id = 0; id < NAMES.size(); id++) {
      nodes.add(
          new Node(
              id, NAMES.get(id), null, "task", id == 0 ? List.of() : List.of(id - 1), false, null));
      List<String> records = id < emitted.length ? List.of(emitted[id]) : List.of();
      logs.add(new OperatorLog(id, NAMES.get(id), id, null, records, List.of(), false, null));
    }
    Finding finding = new Finding(kind, 1, 0, "", "out", "k", null, expected, actual, null);
    var event =
        new KeyHistory.Input(
            "e", true, true, true, 0, 0, "v1", "{key=k, a=3, b=4}", null, null, 0, true);
    KeyHistory history =
        new KeyHistory(
            Verdict.inconclusive(1, ""),
            Focus.of(finding),
            1,
            List.of(event),
            null,
            List.of(),
            List.of(),
            logs,
            nodes);
    return CulpritRules.of(
            new Observations(
                SpecFile.parse(CauseRulesTest.SPEC, Path.of("."), List.of()),
                finding,
                history,
                new CommitRulesTest.NothingChanges()))
        .operators()
        .stream()
        .map(Node::name)
        .toList();
  }

  @Test
  void noOperatorIsBlamedAloneForAValueThatItMadeOrCarried() {
    assertThat(blamed(FindingKind.WRONG_TOTAL, "{key=k, sum=7}", "[k, 3, 4]", "[k, 7]", "[k, 7]"))
        .containsExactly("price", "total");
    assertThat(blamed(FindingKind.WRONG_TOTAL, "{key=k, sum=14}", "[k, 3, 4]", "[k, 7]", "[k, 14]"))
        .containsExactly("price", "total");
  }

  @Test
  void aSourceThatMakesANumberAndASinkThatWritesAnotherAreSuspects() {
    assertThat(blamed(FindingKind.WRONG_TOTAL, "{key=k, sum=7}", "[k, 3, 9]", "[k, 8]", "[k, 8]"))
        .containsExactlyElementsOf(NAMES);
  }

  @Test
  void aFindingThatIsNotAboutRowsHasNoSuspect() {
    assertThat(
            blamed(
                "no more rows",
                FindingKind.WINDOW_REOPENED,
                "{key=k, sum=7} from 1 event",
                "[k, 3, 4]",
                "[k, 7]",
                "[k, 7]"))
        .isEmpty();
  }

  @Test
  void anOperatorThatALostRowNeverReachedIsCleared() {
    assertThat(blamed(FindingKind.LOST, null, "[k, 3, 4]")).containsExactly("price");
    assertThat(blamed(FindingKind.LOST, null, "[k, 3, 4]", "[k, 1]"))
        .containsExactly("price", "total");
  }
}
