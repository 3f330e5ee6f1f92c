package dev.tidemark.workload.durations;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormulaLengthsTest {
  private static final long SIX_HOURS = 21_600_000;
  private final FormulaLengths lengths = new FormulaLengths(Set.of("ts"), Set.of("partner.ts"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cents | ts - partner.ts <= 6 * 3600000",
        "ts - partner.ts | age <= 21600000",
        "partner.ts + 21600000 | ts < age",
        "coalesce(ts - partner.ts, 0) | age <= 21600000",
        "greatest(ts - partner.ts, 0) | age <= 21600000",
        "3600000 | ts - partner.ts <= 6 * age",
        "60 * 60000 | (ts - partner.ts) / age <= 6",
        "21600000 | ts - partner.ts > age",
        "(ts - partner.ts) / 1000 | age <= 21600",
        "floor(abs(partner.ts - ts) / 60000) | age / 60 < 6",
        "ts - partner.ts | age / 86400000 < 0.25"
      })
  void aLengthIsFoundHoweverItIsSpelled(String age, String test) {
    Map<String, String> fields = new LinkedHashMap<>(Map.of("age", age));

    assertThat(lengths.in(fields, test)).containsExactly(SIX_HOURS);
    fields.put("rate", "if(" + test + ", partner.rate, null)");
    assertThat(lengths.in(fields, null)).containsExactly(SIX_HOURS);
  }

  @Test
  void aNumberThatIsComparedWithNoAgeIsNoLength() {
    assertThat(lengths.in(Map.of("age", "ts - partner.ts"), "cents / 100 < 21600000")).isEmpty();
  }
}
