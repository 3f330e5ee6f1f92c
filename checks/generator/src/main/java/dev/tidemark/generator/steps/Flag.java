package dev.tidemark.generator.steps;

import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Relation;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.job.WindowForm;
import java.util.List;
import java.util.Map;

/** Adds {@code big}, which says whether a record meets a threshold. */
public record Flag(Threshold threshold) implements Step {
  @Override
  public String terms(Job job) {
    return "flag " + threshold.terms();
  }

  @Override
  public String select(Relation from) {
    return "SELECT *, " + threshold.condition() + " AS big FROM " + from.name();
  }

  @Override
  public Map<String, Object> stage(Job job, List<Column> given) {
    return section("fields", section("big", threshold.condition()));
  }

  @Override
  public boolean addTo(WindowForm form) {
    form.formulas.put("big", threshold.condition());
    return true;
  }

  @Override
  public List<Column> columnsAfter(List<Column> given) {
    return Column.plus(given, Column.truth("big"));
  }

  @Override
  public List<Variant> variants(Job job) {
    return List.of(new Variant("flag-bound", Boundary.VALUE, new Flag(threshold.moved())));
  }
}
