package dev.tidemark.oracle.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.WindowBounds;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowBoundsTest {
  @ParameterizedTest
  @CsvSource({
    "DAY, Europe/London, 0, 2024-03-31T12:00:00Z, 2024-03-31T00:00:00Z, 2024-03-31T23:00:00Z",
    "DAY, Europe/London, 0, 2024-10-27T23:59:59Z, 2024-10-26T23:00:00Z, 2024-10-28T00:00:00Z",
    "DAY, America/New_York, 17, 2024-03-10T20:59:59Z, 2024-03-09T22:00:00Z, 2024-03-10T21:00:00Z",
    "DAY, America/New_York, 17, 2024-03-10T21:00:00Z, 2024-03-10T21:00:00Z, 2024-03-11T21:00:00Z",
    "DAY, America/Sao_Paulo, 0, 2018-11-04T03:00:00Z, 2018-11-04T03:00:00Z, 2018-11-05T02:00:00Z",
    "WEEK, Asia/Kolkata, 0, 2024-01-07T18:29:59Z, 2023-12-31T18:30:00Z, 2024-01-07T18:30:00Z",
    "MONTH, Asia/Tokyo, -1, 2024-02-29T14:00:00Z, 2024-02-29T14:00:00Z, 2024-03-31T14:00:00Z"
  })
  void aCalendarWindowFollowsItsZonesClocks(
      Stage.Period period, String zone, int offsetHours, Instant time, Instant start, Instant end) {
    long offset = Duration.ofHours(offsetHours).toMillis();
    WindowBounds bounds =
        new WindowBounds(
            new Stage.Window(
                Stage.Shape.CALENDAR,
                1,
                1,
                offset,
                period,
                zone,
                0,
                false,
                false,
                false,
                Stage.Rows.ONE,
                Stage.Updates.REPLACE));

    assertThat(bounds.first(time.toEpochMilli())).isTrue();
    assertThat(Instant.ofEpochMilli(bounds.start)).isEqualTo(start);
    assertThat(Instant.ofEpochMilli(bounds.end)).isEqualTo(end);
    assertThat(bounds.next()).isFalse();
  }
}
