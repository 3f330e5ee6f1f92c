package dev.tidemark.workload.aim;

import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.fields.Field;
import dev.tidemark.workload.probe.ProbingLoader.Shown;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The texts that a contract's models compare the fields of their events with.
 *
 * @param drawn by input and field, those that become values of a field whose texts nobody stated
 * @param unmet the names of those that no event has
 * @param unmatched the lines with a regular expression that no event's text matches
 */
public record ModelTexts(
    Map<List<String>, List<String>> drawn, List<String> unmet, List<String> unmatched) {
  public static final ModelTexts NONE = new ModelTexts(Map.of(), List.of(), List.of());

  /** These, and what the models ask of some events that have these. */
  public ModelTexts andThoseAskedOf(Events events, Contract contract, Aims aims, ClassLoader code) {
    TextWatcher watcher = new TextWatcher(addedTo(contract), drawn);
    Drafts drafts = new Drafts(events);
    for (Modelled model : aims.models) {
      Rehearsal copy = Rehearsal.of(Shown.TEXTS, model, code, drafts);
      KeyHistory.atTheStart(aims, model, drafts).forEach(history -> copy.show(history, watcher));
    }
    return watcher.found();
  }

  public Contract addedTo(Contract contract) {
    Map<String, Contract.Input> inputs = new LinkedHashMap<>(contract.inputs());
    inputs.replaceAll(
        (name, input) ->
            input.withFields(input.fields().stream().map(field -> addedTo(name, field)).toList()));
    return contract.withInputs(inputs);
  }

  private Field addedTo(String input, Field field) {
    Field more = field;
    for (String text : drawn.getOrDefault(List.of(input, field.name()), List.of())) {
      more = more.alsoHolding(text);
    }
    return more;
  }
}
