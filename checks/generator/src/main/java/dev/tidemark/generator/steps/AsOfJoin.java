package dev.tidemark.generator.steps;

import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Relation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives a trade the rate of its key's newest quote, and drops it if there is none.
 *
 * @param ageMillis a twin's mistake: it passes over quotes that are younger
 */
public record AsOfJoin(long ageMillis) implements Job.Join {
  @Override
  public String terms(Job job) {
    return "as-of age=" + ageMillis;
  }

  @Override
  public @Nullable String select(Relation from) {
    return from.inFlink()
        ? null
        : ("SELECT %1$s, id, ts, t, qty, price, rate FROM (SELECT a.*, q.rate, ROW_NUMBER() OVER"
                + " (PARTITION BY a.id ORDER BY q.t DESC, q.rate DESC) AS n"
                + " FROM %2$s a JOIN q ON a.%1$s = q.%1$s AND q.t <= a.t) WHERE n = 1")
            .formatted(from.key(), from.name());
  }

  @Override
  public Map<String, Object> stage(Job job, List<Column> given) {
    Map<String, Object> join = section("with", "quotes", "prefer", "rate", "drop-unmatched", true);
    return section(
        "key", job.source().key(), "join", join, "fields", section("rate", "partner.rate"));
  }

  @Override
  public List<Column> columnsAfter(List<Column> given) {
    return Column.plus(given, Column.decimal("rate", 6, 4));
  }

  @Override
  public List<Variant> variants(Job job) {
    return List.of(
        new Variant("join-exclusive", Boundary.NONE, new AsOfJoin(1)),
        new Variant("stale-partner", Boundary.NONE, new AsOfJoin(30_000)));
  }
}
