package dev.tidemark.flink.jdbc.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelativeTimesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"\"now\" | true", "08:00 today | true", "{\"today\": 1} | false"})
  void aNameInJsonIsNoTime(String text, boolean relative) {
    assertThat(Clocks.isRelative(text)).isEqualTo(relative);
  }
}
