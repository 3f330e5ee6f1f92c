package dev.tidemark.generator.steps;

import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Relation;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.job.WindowForm;
import java.util.List;
import java.util.Map;

/** Of a window's totals it keeps only the highest price, so that most updates change nothing. */
public record Peak() implements Step {
  @Override
  public String terms(Job job) {
    return "peak";
  }

  @Override
  public String select(Relation from) {
    return "SELECT %s, opens, closes, 1 AS events, 5 AS qty, price FROM %s"
        .formatted(from.key(), from.name());
  }

  /** A formula that no row depends on would bar a pass. */
  @Override
  public Map<String, Object> stage(Job job, List<Column> given) {
    return section("fields", section("events", "events * 0 + 1", "qty", "qty * 0 + 5"));
  }

  @Override
  public boolean addTo(WindowForm form) {
    form.formulas.putAll(Map.of("events", "1", "qty", "5"));
    return true;
  }
}
