package dev.tidemark.report.html;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.RunStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PageTest {
  @ParameterizedTest
  @EnumSource
  void onlyARunThatPassedHasAGreenBar(RunStatus.Result outcome) {
    String bar = Page.bar(outcome, 20_000, 19_998, 1, 1).toString();

    assertThat(bar.contains("class=\"pass\"")).isEqualTo(outcome == RunStatus.Result.PASS);
  }
}
