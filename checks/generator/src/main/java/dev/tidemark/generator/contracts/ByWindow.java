package dev.tidemark.generator.contracts;

import dev.tidemark.generator.job.WindowForm;

/** States a job of one window in formulas. */
final class ByWindow {
  private ByWindow() {}

  static boolean fill(Draft draft) {
    WindowForm form = new WindowForm(draft.job);
    if (!draft.job.steps().stream().allMatch(step -> step.addTo(form)) || form.window.isEmpty()) {
      return false;
    }
    draft.trades.putAll(form.input);
    draft.contract.put("window", form.window);
    draft.rows.putAll(form.output);
    draft.rows.put("fields", form.formulas);
    draft.rows.replace("record-key", "key");
    draft.late("format", "json", "fields", Draft.copiesOf(draft.job.source().columns("trades")));
    return true;
  }
}
