package dev.tidemark.generator.steps;

import static dev.tidemark.generator.job.Yaml.duration;
import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Relation;
import dev.tidemark.generator.job.Source;
import dev.tidemark.generator.job.Step;
import java.util.List;
import java.util.Map;

/** Pairs a trade with each quote of its key, from some time before it to some time after. */
public record IntervalJoin(long beforeMillis, long afterMillis) implements Job.Join {
  static IntervalJoin draw(Dice dice) {
    return new IntervalJoin(dice.oneOf(0, 60_000), dice.oneOf(30_000, 300_000, 10_800_000));
  }

  /** Whether it outlasts the span, so that its pairs grow with the square of a key's events. */
  public boolean isLong() {
    return afterMillis > Source.SPAN_MILLIS;
  }

  @Override
  public String terms(Job job) {
    return "pair from=" + -beforeMillis + " to=" + afterMillis;
  }

  @Override
  public String select(Relation from) {
    return ("SELECT a.%1$s, a.id, a.ts, a.qty, a.price, q.quote, q.rate FROM %2$s a JOIN q"
            + " ON a.%1$s = q.%1$s AND q.t BETWEEN a.t - %3$s AND a.t + %4$s")
        .formatted(
            from.key(),
            from.name(),
            Relation.interval(beforeMillis),
            Relation.interval(afterMillis));
  }

  @Override
  public Map<String, Object> stage(Job job, List<Column> given) {
    Map<String, Object> join = section("with", "quotes", "kind", "interval");
    join.putAll(section("from", duration(-beforeMillis), "to", duration(afterMillis)));
    join.put("drop-unmatched", true);
    Map<String, Object> fields = section("quote", "partner.quote", "rate", "partner.rate");
    return section("key", job.source().key(), "join", join, "fields", fields);
  }

  @Override
  public List<Column> columnsAfter(List<Column> given) {
    return Column.plus(given, Column.whole("quote"), Column.decimal("rate", 6, 4));
  }

  @Override
  public List<Variant> variants(Job job) {
    Variant shorter =
        new Variant(
            "join-bound", Boundary.DURATION, new IntervalJoin(beforeMillis, afterMillis / 2));
    Step exclusive = new IntervalJoin(beforeMillis, afterMillis - 1);
    return job.inSql()
        ? List.of(shorter)
        : List.of(shorter, new Variant("join-exclusive", Boundary.NONE, exclusive));
  }
}
