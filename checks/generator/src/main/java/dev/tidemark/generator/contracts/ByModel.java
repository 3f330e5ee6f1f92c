package dev.tidemark.generator.contracts;

import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.steps.Filter;
import dev.tidemark.generator.steps.Flag;
import dev.tidemark.generator.steps.Peak;
import dev.tidemark.generator.steps.Rounding;
import dev.tidemark.generator.steps.RunningTotal;
import dev.tidemark.generator.steps.Window;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** States a DataStream job with one keyed step by a model in its jar. */
final class ByModel {
  private ByModel() {}

  static boolean fill(Draft draft) {
    Job job = draft.job;
    List<Step> keyed = job.steps().stream().filter(step -> !isFormula(step)).toList();
    String model = job.inSql() || keyed.size() != 1 ? null : classOf(keyed.get(0));
    if (model == null) {
      return false;
    }
    if (job.steps().get(0) instanceof Filter filter) {
      draft.trades.put("filter", filter.threshold().condition());
    }
    draft.contract.put(
        "model",
        section("class", "com.example.generated." + model, "stage", job.nameOf(keyed.get(0))));
    describe(draft, job.steps(), "rows");
    draft.nameUpsertKey();
    draft.late("holds", "unchecked");
    return true;
  }

  private static boolean isFormula(Step step) {
    return step instanceof Filter
        || step instanceof Flag
        || step instanceof Rounding
        || step instanceof Peak;
  }

  private static @Nullable String classOf(Step keyed) {
    if (keyed instanceof Window window) {
      return window.kind() == Window.Kind.SESSION ? null : "WindowModel";
    }
    return keyed instanceof RunningTotal ? "TotalModel" : null;
  }

  /** Tells the model which of the job's steps it stands for, and where it emits. */
  static void describe(Draft draft, List<Step> steps, String output) {
    Job job = draft.job;
    int end = job.steps().indexOf(steps.get(steps.size() - 1)) + 1;
    List<String> lines = new ArrayList<>();
    lines.add("trades fields=" + String.join(",", Column.names(job.columnsBefore(0))));
    steps.forEach(step -> lines.add(step.terms(job)));
    lines.add(output + " fields=" + String.join(",", Column.names(job.columnsBefore(end))));
    draft.environment.put("MODEL", String.join("\n", lines));
  }
}
