package dev.tidemark.oracle.findings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class FindingsTest {
  @Test
  void noOutputsDisagreementsHideBehindAnothers() {
    for (long seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Findings findings = new Findings(() -> 0, first -> {});
      Findings aside = findings.aside();
      Map<String, Long> expected = new HashMap<>();
      for (int i = random.nextInt(30); i >= 0; i--) {
        FindingKind kind = FindingKind.values()[random.nextInt(3)];
        String output = "out" + random.nextInt(3);
        Evidence evidence = new Evidence("Any").output(output);
        switch (random.nextInt(4)) {
          case 0 -> findings.add(kind, () -> evidence);
          case 1 -> findings.addInstead(kind, () -> evidence);
          case 2 -> findings.addUnconfirmed(kind, () -> evidence);
          default -> aside.add(kind, () -> evidence);
        }
        expected.merge(kind + output, 1L, Long::sum);
      }
      findings.addAll(aside);
      assertThat(
              findings.list().stream()
                  .collect(Collectors.toMap(each -> each.kind() + each.output(), Finding::count)))
          .isEqualTo(expected);
    }
  }
}
