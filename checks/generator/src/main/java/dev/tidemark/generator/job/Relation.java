package dev.tidemark.generator.job;

import java.util.List;

/**
 * The view that a step selects from. In a job with event time it also has the timestamp {@code t}.
 *
 * @param inFlink whether this is the job's own SQL, and not the contract's query
 */
public record Relation(Job job, String name, List<Column> columns, boolean inFlink) {
  public String key() {
    return job.source().key();
  }

  public boolean has(String column) {
    return Column.names(columns).contains(column);
  }

  /** A timestamp as epoch milliseconds. */
  public String millis(String time) {
    return inFlink
        ? "UNIX_TIMESTAMP(CAST(%1$s AS STRING)) * 1000 + EXTRACT(MILLISECOND FROM %1$s)"
            .formatted(time)
        : "UNIX_MILLIS(" + time + ")";
  }

  public static String interval(long millis) {
    if (millis % 3_600_000 == 0) {
      return "INTERVAL '" + millis / 3_600_000 + "' HOUR";
    }
    return millis % 60_000 == 0
        ? "INTERVAL '" + millis / 60_000 + "' MINUTE"
        : "INTERVAL '" + millis / 1_000 + (millis < 100_000 ? "' SECOND" : "' SECOND(3)");
  }
}
