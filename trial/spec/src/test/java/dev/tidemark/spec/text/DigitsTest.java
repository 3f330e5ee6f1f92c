package dev.tidemark.spec.text;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DigitsTest {
  private final byte[] text = new byte[20];

  @Test
  void aWholeNumberIsWrittenAsTheJdkWritesIt() {
    LongStream.concat(numbers(), LongStream.of(Long.MAX_VALUE))
        .forEach(
            value ->
                assertThat(upTo(Digits.whole(value, text, 1))).isEqualTo(Long.toString(value)));
  }

  @Test
  void aFractionKeepsItsFirstZerosAndLosesItsLast() {
    numbers()
        .map(value -> value % 10_000_000_000_000_000L)
        .forEach(
            places ->
                assertThat("0." + upTo(Digits.fraction(places, text, 1)))
                    .isEqualTo(
                        places == 0
                            ? "0.0"
                            : BigDecimal.valueOf(places, 16).stripTrailingZeros().toPlainString()));
  }

  @Test
  void aWordIsReadUpToItsFirstByteThatIsNoDigit() {
    numbers()
        .forEach(
            value -> {
              String digits = Long.toString(value);
              int count = Math.min(digits.length(), Long.BYTES);
              byte[] bytes = (digits + "?9999999").getBytes(US_ASCII);
              int other = (int) (value % 246);
              bytes[digits.length()] = (byte) (other < '0' ? other : other + 10);
              long word = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong();

              assertThat(Digits.countIn(word)).isEqualTo(count);
              assertThat(Digits.valueOf(word, count))
                  .isEqualTo(Long.parseLong(digits.substring(0, count)));
            });
  }

  /** Every group of four digits in every place, and numbers of every length. */
  private static LongStream numbers() {
    SplittableRandom random = new SplittableRandom(1);
    return LongStream.range(0, 10_000)
        .flatMap(
            four ->
                LongStream.of(
                    four,
                    four * 10_000,
                    four * 100_000_000,
                    four * 1_000_000_000_000L,
                    random.nextLong() >>> random.nextInt(1, Long.SIZE)));
  }

  private String upTo(int end) {
    return new String(text, 1, end - 1, US_ASCII);
  }
}
