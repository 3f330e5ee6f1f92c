package dev.tidemark.report.html;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DashboardPagesTest {
  @Test
  void aCommandNamesTheFileOfTheTeamThatOwnsTheRun() {
    assertThat(DashboardPages.command("replay", "risk", "r1-abcdef", "-7"))
        .isEqualTo("tidemark replay --cluster risk.yaml --run r1-abcdef --seed -7");
    assertThat(DashboardPages.command("replay", "default", "r1-abcdef", "7"))
        .contains("--cluster client.yaml ");
  }
}
