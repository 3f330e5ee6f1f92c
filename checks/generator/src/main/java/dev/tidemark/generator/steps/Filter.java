package dev.tidemark.generator.steps;

import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Relation;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.job.WindowForm;
import java.util.List;
import java.util.Map;

/** Keeps the records that meet a threshold. */
public record Filter(Threshold threshold) implements Step {
  @Override
  public String terms(Job job) {
    return "filter " + threshold.terms();
  }

  @Override
  public String select(Relation from) {
    return "SELECT * FROM " + from.name() + " WHERE " + threshold.condition();
  }

  @Override
  public Map<String, Object> stage(Job job, List<Column> given) {
    return section("filter", threshold.condition());
  }

  @Override
  public boolean addTo(WindowForm form) {
    (form.window.isEmpty() ? form.input : form.output).put("filter", threshold.condition());
    return true;
  }

  @Override
  public List<Variant> variants(Job job) {
    return List.of(new Variant("filter-bound", Boundary.VALUE, new Filter(threshold.moved())));
  }
}
