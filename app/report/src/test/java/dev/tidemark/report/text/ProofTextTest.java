package dev.tidemark.report.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Proof;
import dev.tidemark.verdict.Proof.Aspect;
import dev.tidemark.verdict.Proof.Bound;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Subject;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ProofTextTest {
  private static final Scope WHOLE = new Scope(List.of(), List.of(), null);
  private static final Set<Aspect> ROWS = Set.of(Aspect.DUPLICATES, Aspect.LOSS, Aspect.ORDER);

  private static String cell(Bound... bounds) {
    return Proof.cell("out", ROWS, Set.of(bounds));
  }

  @Test
  void lossAndDuplicatesAreNeverBareWhereSomethingCouldHideThem() {
    assertThat(ProofText.of(WHOLE, Set.of(cell(Bound.IN_SUMS_ONLY))).proved())
        .isEqualTo("out: duplicates and loss in sums only, order; not values, lateness");
    assertThat(
            ProofText.of(WHOLE, Set.of(cell(Bound.UP_TO_EQUAL_ROWS, Bound.BEFORE_THE_SINK)))
                .proved())
        .contains("duplicates and loss before the sink and up to equal rows");
  }

  @Test
  void oneTrialThatToldRowsApartIsEnough_ifItRuledOutLoss() {
    String bounded = cell(Bound.UP_TO_EQUAL_ROWS);
    String withNoFault = Proof.cell("out", Set.of(Aspect.ORDER), Set.of());

    assertThat(ProofText.of(WHOLE, Set.of(bounded, cell())).proved())
        .startsWith("out: duplicates, loss, order;");
    assertThat(ProofText.of(WHOLE, Set.of(bounded, withNoFault)).proved()).contains("equal rows");
  }

  @Test
  void anUpgradeWhoseRowsWereNotJudgedLeadsWhatIsNotProved() {
    Scope.Gap gap = GapKind.ROWS_ACROSS_UPGRADE.of(Subject.ROWS_ACROSS_THE_UPGRADE, "any");
    Scope stored = Scope.of(new Scope(List.of(), List.of(gap), null).cells());

    assertThat(ProofText.of(stored, Set.of(cell())).unproved()).startsWith("the upgrade: rows");
    assertThat(ProofText.of(WHOLE, Set.of(cell())).unproved()).doesNotContain("upgrade");
  }
}
