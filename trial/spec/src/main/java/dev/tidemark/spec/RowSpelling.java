package dev.tidemark.spec;

import java.util.Map;

/**
 * How an output's records differ from the usual way to write a row.
 *
 * @param times by column, how JSON holds a query's timestamp
 * @param keyInValue false if the key's fields are only in the record's key
 */
public record RowSpelling(Map<String, Time> times, boolean keyInValue) {
  public static final RowSpelling USUAL = new RowSpelling(Map.of(), true);

  /** The four that Flink's JSON format has for timestamps, and two numbers. */
  public enum Time {
    SQL,
    SQL_UTC,
    ISO,
    ISO_UTC,
    MILLIS,
    SECONDS
  }
}
