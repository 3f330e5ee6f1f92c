package dev.tidemark.spec.sql;

import dev.tidemark.spec.text.Mistake;
import dev.tidemark.spec.text.Quantities;
import java.util.Locale;
import java.util.Map;

/**
 * The settings of a script that decide which rows are right. A contract takes them from the spec or
 * from {@code contract.ddl}, since one that took them from the script would follow its mistakes.
 */
enum AgreedSetting {
  IDLE_TIMEOUT("table.exec.source.idle-timeout", "0 ms"),
  WATERMARK_INTERVAL("pipeline.auto-watermark-interval", "200 ms"),
  TIME_ZONE("table.local-time-zone", "UTC");

  final String key;
  private final String whenUnset;

  AgreedSetting(String key, String whenUnset) {
    this.key = key;
    this.whenUnset = whenUnset;
  }

  String in(Map<String, String> settings) {
    return settings.getOrDefault(key, whenUnset);
  }

  boolean isSame(String one, String other) {
    return this == TIME_ZONE ? one.equals(other) : millis(one) == millis(other);
  }

  String statement(String value) {
    return "SET %s = %s;".formatted(Lookup.literal(key), Lookup.literal(value));
  }

  /** Reads a duration as Flink spells it. What is none is 0, and Flink then rejects it. */
  static long millis(String duration) {
    try {
      return Quantities.durationMillis(
          duration
              .toLowerCase(Locale.ROOT)
              .replace(" ", "")
              .replaceFirst("(\\d)(milli\\w*)?$", "$1ms")
              .replaceFirst("(\\d)(?!ms)([smhd])[a-z]*$", "$1$2"));
    } catch (Mistake rejectedLater) {
      return 0;
    }
  }
}
