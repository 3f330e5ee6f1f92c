package dev.tidemark.generator.contracts;

import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.steps.RunningTotal;
import java.util.List;
import java.util.Map;

/** States a DataStream job with one stage for each step. */
final class ByStages {
  private ByStages() {}

  static boolean fill(Draft draft) {
    Job job = draft.job;
    Map<String, Object> stages = section();
    for (int index = 0; index < job.steps().size(); index++) {
      Step step = job.steps().get(index);
      Map<String, Object> stage = step.stage(job, job.columnsBefore(index));
      if (stage == null || job.inSql()) {
        return false;
      }
      stages.put(job.nameOf(step), stage);
    }
    draft.contract.put("stages", stages);
    job.first(RunningTotal.class)
        .ifPresent(total -> ByModel.describe(draft, List.of(total), job.nameOf(total)));
    // Where it can, an output lists no fields, and so has those that its stages compute.
    boolean computes = !job.columns().equals(job.columnsBefore(0));
    if (!computes || draft.rows.containsKey("record-key") || job.inputs().size() > 1) {
      draft.rows.put("fields", Draft.copiesOf(job.columns()));
    }
    draft.nameUpsertKey();
    Map<String, Object> trade = Draft.copiesOf(job.source().columns("trades"));
    draft.late("from", "window.late", "format", "json", "fields", trade);
    return true;
  }
}
