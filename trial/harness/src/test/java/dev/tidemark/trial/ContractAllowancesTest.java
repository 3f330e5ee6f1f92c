package dev.tidemark.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.ContractWords;
import java.util.List;
import org.junit.jupiter.api.Test;

class ContractAllowancesTest {
  @Test
  void idleInputIsExplainedInPlainWords() {
    assertThat(ContractWords.of(List.of("contract/fx-rates/may-wake-late")))
        .endsWith("except: fx-rates may have late events when an idle partition resumes.");
  }
}
