package dev.tidemark.query.sql;

import com.google.common.base.Splitter;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.calcite.linq4j.function.Strict;

/**
 * Flink's {@link Functions} of times, in UTC. Each gives null for a null. A boxed {@code Long} is a
 * timestamp, as milliseconds, and an {@code Integer} a date, as days.
 */
@Strict
public final class Times {
  private static final Pattern PERCENT = Pattern.compile("%(E\\dS|.?)");
  private static final Map<String, String> ELEMENTS =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "Y=yyyy y=yy m=MM b=MMM B=MMMM d=dd j=DDD a=EEE A=EEEE H=HH I=hh p=a M=mm S=ss"
                  + " E3S=ss.SSS E6S=ss.SSSSSS F=yyyy-MM-dd T=HH:mm:ss R=HH:mm");

  private static final LoadingCache<String, DateTimeFormatter> FORMATS =
      CacheBuilder.newBuilder()
          .maximumSize(64)
          .build(CacheLoader.from(pattern -> DateTimeFormatter.ofPattern(pattern, Locale.US)));

  private Times() {}

  public static String dateFormat(Long time, String pattern) {
    return FORMATS
        .getUnchecked(pattern)
        .format(Instant.ofEpochMilli(time).atOffset(ZoneOffset.UTC).toLocalDateTime());
  }

  /** BigQuery's, with a pattern such as {@code %Y-%m-%d}. */
  public static String formatTimestamp(String pattern, Long time) {
    return PERCENT
        .matcher(pattern)
        .replaceAll(
            element -> {
              String letters = ELEMENTS.get(element.group(1));
              if (letters == null) {
                throw new IllegalArgumentException(
                    element.group() + " is not known in a pattern. Use DATE_FORMAT");
              }
              return dateFormat(time, letters);
            });
  }

  public static String formatDatetime(String pattern, Long time) {
    return formatTimestamp(pattern, time);
  }

  public static String formatDate(String pattern, Integer date) {
    return formatTimestamp(pattern, TimeUnit.DAYS.toMillis(date));
  }

  public static String fromUnixtime(long seconds) {
    return fromUnixtime(seconds, "yyyy-MM-dd HH:mm:ss");
  }

  public static String fromUnixtime(long seconds, String pattern) {
    return dateFormat(Math.multiplyExact(seconds, 1_000), pattern);
  }

  public static long unixTimestamp(String text) {
    return Math.floorDiv(Casts.timestamp(text, 0), 1_000);
  }

  public static Long toTimestamp(String text) {
    return Casts.timestamp(text, 3);
  }

  public static Long timestampMillis(long millis) {
    return millis;
  }

  public static Long timestampSeconds(long seconds) {
    return toTimestampLtz(seconds, 0);
  }

  public static Long toTimestampLtz(long number, long digits) {
    if (digits != 0 && digits != 3) {
      throw new IllegalArgumentException("TO_TIMESTAMP_LTZ takes 0 or 3 digits, not " + digits);
    }
    return digits == 0 ? Math.multiplyExact(number, 1_000) : number;
  }
}
