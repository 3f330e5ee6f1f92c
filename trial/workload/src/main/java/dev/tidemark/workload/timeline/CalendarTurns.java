package dev.tidemark.workload.timeline;

import dev.tidemark.workload.draw.Dice;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Optional;
import java.util.TimeZone;
import java.util.stream.Stream;

/**
 * The moments at which mistakes about dates show. A trial of two hours seldom meets one by chance.
 */
final class CalendarTurns {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;

  /** Each is on the hour. They are written out, since a JDK's zone rules may be revised. */
  private static final List<Instant> TURNS =
      Stream.of(
              // The week of either side belongs to the other year, by the ISO or the US rule.
              "2021-01-01T00:00:00Z",
              "2025-01-01T00:00:00Z",
              // A leap day ends.
              "2024-03-01T00:00:00Z",
              // North America's summer time, in New York, and then Europe's.
              "2024-03-10T07:00:00Z",
              "2024-11-03T06:00:00Z",
              "2024-03-31T01:00:00Z",
              "2024-10-27T01:00:00Z")
          .map(Instant::parse)
          .toList();

  private CalendarTurns() {}

  static long any(Dice dice) {
    return TURNS.get(dice.below(TURNS.size())).toEpochMilli();
  }

  /** The moment at which a clock on UTC shows the first time that the zone skipped in 2024. */
  static Optional<Long> skippedIn(TimeZone zone) {
    ZoneRules rules = zone.toZoneId().getRules();
    return Stream.iterate(
            rules.nextTransition(Instant.parse("2024-01-01T00:00:00Z")),
            change -> change != null && change.getDateTimeBefore().getYear() == 2024,
            change -> rules.nextTransition(change.getInstant()))
        .filter(ZoneOffsetTransition::isGap)
        .map(gap -> gap.getDateTimeBefore().toInstant(ZoneOffset.UTC).toEpochMilli())
        .findFirst();
  }

  /**
   * A start from which a trial crosses a turn. It is whole hours from the given one, or whole
   * minutes for a short trial, so that windows fall on the events as they would have.
   */
  static long startBefore(long turn, long epochMillis, long spanMillis) {
    long grain =
        spanMillis >= 2 * HOUR_MILLIS
            ? HOUR_MILLIS
            : spanMillis >= 2 * MINUTE_MILLIS ? MINUTE_MILLIS : 1;
    long latest = turn - Math.min(spanMillis / 4, 24 * HOUR_MILLIS);
    return latest - Math.floorMod(latest - epochMillis, grain);
  }
}
