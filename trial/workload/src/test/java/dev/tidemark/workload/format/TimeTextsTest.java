package dev.tidemark.workload.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TimeTextsTest {
  /** Midnight, a change of Berlin's clocks, and one of Monrovia's by a part of a minute. */
  private static final List<String> STARTS =
      List.of("1970-01-01T00:00:00Z", "2024-10-27T01:00:00Z", "1972-01-07T00:44:30Z");

  static Stream<DateTimeFormatter> formatters() {
    return Stream.concat(
        Stream.of(
            DateTimeFormatter.ISO_INSTANT,
            DateTimeFormatter.ISO_OFFSET_DATE_TIME,
            DateTimeFormatter.RFC_1123_DATE_TIME),
        Stream.of("uuuu-MM-dd HH:mm:ss.SSS", "d MMMM H:m:s", "ss,SS ssSSSSSS", "HH:mm", "ss.n", "A")
            .map(pattern -> DateTimeFormatter.ofPattern(pattern, Locale.FRENCH)));
  }

  @ParameterizedTest
  @MethodSource("formatters")
  void eachTimeIsWrittenAsItsFormatterWritesIt(DateTimeFormatter bare) {
    SplittableRandom dice = new SplittableRandom(1);
    byte[] room = new byte[100];
    for (String zone : List.of("UTC", "Europe/Berlin", "Africa/Monrovia")) {
      DateTimeFormatter formatter = bare.withZone(ZoneId.of(zone));
      TimeTexts texts = new TimeTexts(formatter);
      for (String start : STARTS) {
        for (int i = 0; i < 5_000; i++) {
          int unit = (int) Math.pow(10, dice.nextInt(5));
          Instant time =
              Instant.parse(start).plusMillis(dice.nextLong(-600_000, 600_000) / unit * unit);
          int end = texts.write(time.toEpochMilli(), room, 3);

          assertThat(new String(room, 3, end - 3, UTF_8))
              .isEqualTo(texts.text(time.toEpochMilli()))
              .isEqualTo(formatter.format(time));
        }
      }
    }
  }
}
