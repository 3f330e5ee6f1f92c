package dev.tidemark.cli.starter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.DraftMark;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DraftTest {
  @Test
  void aHazardDoesNotTurnAComparisonOfSamplesIntoStages() {
    String hazard = "nothing was found, but this bears on the job's results and is not simulated:";
    assertThat(new Draft("", List.of(), "", Optional.of(hazard)).stands(true)).isTrue();
    assertThat(new Draft("", List.of(), "", Optional.of("rows differ")).stands(true)).isFalse();
  }

  @Test
  void stagesInPlaceOfAComparisonNeedAnEditAndSayWhatTheyMiss() {
    Draft stages =
        new Draft(
                "contract:\n  stages:   # formulas are optional\n", List.of(), "", Optional.empty())
            .insteadOfComparing("rows differ");
    assertThat(DraftMark.BY_HAND.isIn(stages.yaml())).isTrue();
    assertThat(stages.leftOut()).singleElement().asString().contains("lost state", "rows differ");
  }
}
