package dev.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SharedVerdictsTest {
  @Test
  void everyPromiseHoldsWhileLabelsShareTheirVerdicts() {
    Map<String, Long> counts = new TreeMap<>();
    for (long seed = Sharers.FIRST_SEED; seed < Sharers.FIRST_SEED + 300; seed++) {
      History history = History.of(seed, null);
      assertThat(history.breach()).as("checks/simulation/sweep " + seed).isNull();
      history.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
    }
    assertThat(counts)
        .containsKeys(
            "shared runs accepted as running",
            "shared runs accepted as pass",
            "shared runs accepted as fail",
            "runs cancelled, inconclusive");
  }
}
