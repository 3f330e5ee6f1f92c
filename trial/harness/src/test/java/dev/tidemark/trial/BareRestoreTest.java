package dev.tidemark.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class BareRestoreTest {
  @Test
  void onlyALostWatermarkIsExcused() {
    String gap = "not-checked-but-required/hazard %s/it is neither simulated nor assumed";
    Verdict both =
        Verdict.inconclusive(1, "any")
            .withCells(
                List.of(gap.formatted("no-too-late-after-restore"), gap.formatted("same-plan")));

    assertThat(BareRestore.excusingLostWatermarks(both).notChecked())
        .map(Scope.Gap::what)
        .containsExactly("hazard same-plan");
  }
}
