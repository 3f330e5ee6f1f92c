package dev.tidemark.spec.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RoundedDivisionTest {
  @ParameterizedTest
  @EnumSource(names = "UNNECESSARY", mode = EnumSource.Mode.EXCLUDE)
  void itGivesWhatBigDecimalDoes(RoundingMode mode) {
    Random random = new Random(1);
    long[] numbers =
        LongStream.concat(
                LongStream.concat(
                    LongStream.rangeClosed(0, 12),
                    LongStream.of(
                        Long.MAX_VALUE, Long.MAX_VALUE - 1, Long.MAX_VALUE / 2, 1L << 62)),
                random.longs(40).map(bits -> bits >>> 1 + random.nextInt(63)))
            .flatMap(number -> LongStream.of(number, -number))
            .toArray();

    for (long dividend : numbers) {
      for (long divisor : LongStream.of(numbers).filter(number -> number != 0).toArray()) {
        BigDecimal right = BigDecimal.valueOf(dividend).divide(BigDecimal.valueOf(divisor), mode);
        assertThat(Program.divide(dividend, divisor, mode))
            .as("%d / %d", dividend, divisor)
            .isEqualTo(right.longValueExact());
      }
    }
  }
}
