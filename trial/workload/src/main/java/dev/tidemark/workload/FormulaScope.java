package dev.tidemark.workload;

import dev.tidemark.spec.Formulas;
import dev.tidemark.spec.stages.UncomparedFormulas;
import dev.tidemark.verdict.Scope.Gap;
import dev.tidemark.verdict.Target;
import java.util.List;

/** How far one trial has put the contract's formulas to the test. */
public final class FormulaScope {
  private final Formulas formulas;

  FormulaScope(Formulas formulas) {
    this.formulas = formulas;
  }

  /** What a run must meet in some trial. */
  public List<Target> targets() {
    return formulas.uncompared().stream().map(FormulaScope::targetOf).toList();
  }

  /** What was not put to the test, and need not be. */
  public List<Gap> gaps() {
    return List.of();
  }

  private static Target targetOf(UncomparedFormulas.Formula formula) {
    String field = formula.field();
    return field == null
        ? new Target(
            "the filter of " + formula.stage(),
            "no checked output or stage gets its records (give it one, or say filter: unknown)",
            false)
        : new Target(
            "the formula of %s in %s".formatted(field, formula.stage()),
            "no checked field depends on it (name it in an output's fields, or delete it)",
            false);
  }
}
