package com.example.generated;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.List;
import java.util.Objects;

/**
 * A model of one keyed step, with the formulas before and after it. A model takes no options, so
 * the variable {@code MODEL} describes it: a line for its events, its steps, and one for its rows.
 */
abstract class Model implements SequentialModel {
  private final List<Terms> lines =
      Terms.ofEachLine(Objects.requireNonNull(System.getenv("MODEL"), "MODEL is not set"));
  private final List<Terms> steps = lines.subList(1, lines.size() - 1);
  final Terms keyed =
      steps.stream().filter(step -> !Formula.NAMES.contains(step.name)).findFirst().orElseThrow();

  abstract void onItem(Item item, Context context);

  @Override
  public final void onEvent(String input, Values event, Context context) {
    Item item = new Item();
    for (String field : lines.get(0).list("fields")) {
      item.set(field, Objects.requireNonNull(event.get(field)));
    }
    for (Terms formula : steps.subList(0, steps.indexOf(keyed))) {
      item = Objects.requireNonNull(Formula.apply(formula, item), "The input has the filter");
    }
    onItem(item, context);
  }

  final void emit(Item result, Context context) {
    Item row = result;
    for (Terms formula : steps.subList(steps.indexOf(keyed) + 1, steps.size())) {
      row = row == null ? null : Formula.apply(formula, row);
    }
    if (row != null) {
      Terms rows = lines.get(lines.size() - 1);
      context.emit(rows.name, row.fields(rows.list("fields")));
    }
  }
}
