package dev.tidemark.explain.trace;

import org.jspecify.annotations.Nullable;

/**
 * One change to a job, for one trial.
 *
 * @param site the key of a {@link Trace.Site}, or null if the change is to SQL
 * @param way which of the site's other instructions runs, from 1. It is 0 for any other change
 * @param statement as the job gives it to Flink
 * @param text the constant or the statement that takes the place of the job's
 */
public record Tweak(
    @Nullable String site, int way, @Nullable String statement, @Nullable String text) {
  public static final Tweak NONE = new Tweak(null, 0, null, null);

  public static Tweak ofWay(String site, int way) {
    return new Tweak(site, way, null, null);
  }

  public static Tweak ofConstant(String site, String value) {
    return new Tweak(site, 0, null, value);
  }

  public static Tweak ofSql(String statement, String other) {
    return new Tweak(null, 0, statement, other);
  }
}
