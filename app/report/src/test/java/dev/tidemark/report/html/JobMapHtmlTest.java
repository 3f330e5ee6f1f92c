package dev.tidemark.report.html;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.JobMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobMapHtmlTest {
  @Test
  void aGraphSaysSoOnlyIfNoOperatorIsMarked() {
    var nodes = List.of(new JobMap.Node(1, "trades", null, "trades", List.of(), false, null));

    assertThat(JobMapHtml.draw(new JobMap(nodes, List.of())).toString()).contains("no operator");
    assertThat(JobMapHtml.draw(new JobMap(nodes, List.of(1))).toString())
        .doesNotContain("no operator");
  }
}
