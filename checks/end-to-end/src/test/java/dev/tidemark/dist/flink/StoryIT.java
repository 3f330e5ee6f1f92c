package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.explain.evidence.Focus;
import dev.tidemark.explain.evidence.Inspector;
import dev.tidemark.explain.evidence.Lab;
import dev.tidemark.explain.story.Story;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Finding;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoryIT {
  @Test
  void aStoryListsTheEventThatItsFindingNames() {
    try (Harness harness = Examples.open("reference", "pipeline.options.bug=gap-duplicate")) {
      List<Map.Entry<Long, Finding>> ofPartners =
          Examples.verdicts(harness, 300)
              .flatMap(
                  verdict ->
                      verdict.findings().stream().map(each -> Map.entry(verdict.seed(), each)))
              .filter(each -> String.valueOf(each.getValue().event()).startsWith("limits/"))
              .limit(2)
              .toList();
      assertThat(ofPartners).isNotEmpty();
      for (var each : ofPartners) {
        Finding finding = each.getValue();
        Lab lab = question -> Inspector.answer(harness, each.getKey(), question, new Progress());
        assertThat(Story.of(lab.examine(harness.spec(), Focus.of(finding)), finding).get(0).lines())
            .anyMatch(line -> line.startsWith(finding.event() + " at "));
      }
    }
  }
}
