package dev.tidemark.generator.steps;

import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Relation;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.job.WindowForm;
import java.util.List;
import java.util.Map;

/** Drops a trade that was sent again. Its twin remembers only each key's last id. */
public record Deduplication(boolean lastOnly) implements Step {
  @Override
  public String terms(Job job) {
    return "dedup last-only=" + lastOnly;
  }

  @Override
  public String select(Relation from) {
    if (!from.inFlink()) {
      return "SELECT DISTINCT * FROM " + from.name();
    }
    return ("SELECT %s FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY %s, id ORDER BY PROCTIME())"
            + " AS n FROM %s) WHERE n = 1")
        .formatted(
            String.join(", ", Column.names(from.columns())) + (from.has("ts") ? ", t" : ""),
            from.key(),
            from.name());
  }

  @Override
  public Map<String, Object> stage(Job job, List<Column> given) {
    return section("deduplicate-by", "id");
  }

  @Override
  public boolean addTo(WindowForm form) {
    form.input.put("deduplicate-by", "id");
    return !form.job.inSql();
  }

  @Override
  public List<Variant> variants(Job job) {
    Step twin = job.inSql() ? new Nothing() : new Deduplication(true);
    return List.of(new Variant("keeps-resends", Boundary.NONE, twin));
  }

  private record Nothing() implements Step {
    @Override
    public String terms(Job job) {
      return "nothing";
    }

    @Override
    public String select(Relation from) {
      return "SELECT * FROM " + from.name();
    }
  }
}
