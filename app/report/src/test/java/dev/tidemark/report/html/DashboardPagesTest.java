package dev.tidemark.report.html;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.Standing;
import org.junit.jupiter.api.Test;

class DashboardPagesTest {
  @Test
  void theRunThatAnotherStandsBehindIsALink() {
    var queue = new Standing(2, false, 0, "Behind r25-d023e0 of risk", false, null);

    assertThat(Page.queue("default", queue).toString())
        .contains("<a href=\"/runs/r25-d023e0\">r25-d023e0</a>");
  }

  @Test
  void aCommandNamesTheFileOfTheTeamThatOwnsTheRun() {
    assertThat(DashboardPages.command("replay", "risk", "r1-abcdef", "-7"))
        .isEqualTo("tidemark replay --cluster risk.yaml --run r1-abcdef --seed -7");
    assertThat(DashboardPages.command("replay", "default", "r1-abcdef", "7"))
        .contains("--cluster client.yaml ");
  }
}
