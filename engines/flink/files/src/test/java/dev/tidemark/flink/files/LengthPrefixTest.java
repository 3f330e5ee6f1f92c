package dev.tidemark.flink.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LengthPrefixTest {
  private static final String MESSAGE_OF_300_BYTES = "0805".repeat(150);

  @ParameterizedTest
  @CsvSource({"ac02, 1", "0000012c, 1", "2c010000, 1", "2c, 0", "'', 0"})
  void onlyAMessagesOwnLengthEndsIt(String prefix, int readers) {
    byte[] record = HexFormat.of().parseHex(prefix + MESSAGE_OF_300_BYTES);

    assertThat(Stream.of(LengthPrefix.values()).flatMap(each -> each.strip(record).stream()))
        .hasSize(readers)
        .allMatch(body -> HexFormat.of().formatHex(body).equals(MESSAGE_OF_300_BYTES));
  }
}
