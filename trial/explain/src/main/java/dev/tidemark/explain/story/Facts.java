package dev.tidemark.explain.story;

import dev.tidemark.explain.evidence.OperatorLog;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Symptom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** What a shrunk case and its experiments show, whether or not they single out a cause. */
final class Facts {
  private static final int RECORD_CHARACTERS = 160;

  private Facts() {}

  static List<String> of(Observations observed) {
    List<String> lines = new ArrayList<>();
    // That finding comes from two other runs, and nothing in this one bears on it.
    if (observed.shows(Symptom.TIMELINE_KEPT)) {
      return lines;
    }
    if (observed.faultless()) {
      flow(observed.history().operators(), new Flows(observed.history()), lines);
    } else {
      observed
          .experiments()
          .firstChange()
          .ifPresentOrElse(change -> change(change, lines), () -> noChange(observed, lines));
    }
    if (observed.needsResubmission()) {
      lines.add(
          "A plain restart does not fail so. A new submission has another job id and runs main again, where a random number or the clock gives another value.");
    }
    if (observed.faultless() && observed.experiments().needsSeveralSubtasks()) {
      lines.add("With a parallelism of 1 the case does not fail so.");
    }
    if (observed.faultless() && observed.writersOfResults().size() > 1) {
      lines.add(
          "Rows of this key were written to one output by %s, and nothing keeps those in order."
              .formatted(String.join(" and ", observed.writersOfResults())));
    }
    observed.history().all(Happening.Kind.EXCEPTION).stream()
        .findFirst()
        .ifPresent(thrown -> lines.add("The first exception: " + thrown.inWords()));
    return lines;
  }

  private static void flow(List<OperatorLog> operators, Flows flows, List<String> lines) {
    for (OperatorLog operator : operators) {
      OperatorLog.Alteration altered = operator.alteration();
      if (altered != null) {
        lines.add(
            "\"%s\" changes in place what \"%s\" emits, from %s to %s. With object reuse, any other reader of that stream gets the changed record."
                .formatted(
                    operator.name(),
                    altered.emitter(),
                    cut(altered.before()),
                    cut(altered.after())));
      }
    }
    if (!operators.isEmpty()) {
      lines.add(
          operators.stream()
              .filter(
                  log ->
                      flows.nodes().isEmpty()
                          || flows.nodes().stream()
                              .anyMatch(node -> node.from().contains(log.id())))
              .map(operator -> "\"" + operator.name() + "\" " + operator.emitted().size())
              .collect(Collectors.joining(", ", "Records that its operators emit: ", ".")));
    }
  }

  private static void change(Experiments.Change change, List<String> lines) {
    String name = "\"" + change.operator().name() + "\"";
    lines.add("The first operator whose output the faults change is " + name + ".");
    change.missing().stream()
        .limit(1)
        .forEach(record -> lines.add("  Only without them: " + cut(record)));
    change.extra().stream()
        .limit(1)
        .forEach(record -> lines.add("  Only, or once more, with them: " + cut(record)));
    for (OperatorLog.LostField lost : change.operator().lostFields()) {
      lines.add(
          "Its field '%s' held %s at checkpoint %d, and nothing after the restore."
              .formatted(lost.field(), cut(lost.value()), lost.checkpoint()));
    }
  }

  private static void noChange(Observations observed, List<String> lines) {
    if (!observed.history().operators().isEmpty()) {
      lines.add("The faults change the records of no operator before the sinks.");
    }
  }

  private static String cut(String text) {
    return text.length() <= RECORD_CHARACTERS ? text : text.substring(0, RECORD_CHARACTERS) + "…";
  }
}
