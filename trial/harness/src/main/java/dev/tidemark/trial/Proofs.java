package dev.tidemark.trial;

import dev.tidemark.spec.Cell;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.verdict.Check;
import dev.tidemark.verdict.Proof;
import dev.tidemark.verdict.Proof.Aspect;
import dev.tidemark.verdict.Scope;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What one trial put to the test of each output. */
record Proofs(Contract contract, Scope scope, Set<String> written) {
  /** Whether even a trial with every fault, and a row in each output, would prove nothing. */
  static boolean impossibleUnder(Contract contract) {
    Proofs best =
        new Proofs(contract, new Scope(List.of(), List.of(), null), contract.outputs().keySet());
    return contract.outputs().entrySet().stream()
        .allMatch(each -> best.of(each.getKey(), each.getValue()).isEmpty());
  }

  List<String> cells() {
    return contract.outputs().entrySet().stream()
        .map(each -> Proof.cell(each.getKey(), of(each.getKey(), each.getValue())))
        .toList();
  }

  private Set<Aspect> of(String name, Contract.Output output) {
    Graph graph = contract.graph();
    String stream = graph == null ? null : graph.outputs().get(name);
    Set<Stage> before = graph == null || stream == null ? Set.of() : graph.upstreamOf(stream);
    if (output.holds() == Contract.Holds.UNCHECKED || !written.contains(name)) {
      return Set.of();
    }
    // Beside a stage that is taken as it comes, only the routes at the others are known.
    boolean followed = before.stream().noneMatch(stage -> stage.kind() == Stage.Kind.UNCHECKED);
    boolean counted =
        before.stream()
            .noneMatch(stage -> stage.window() != null && stage.window().rows() == Stage.Rows.ANY);
    return Stream.of(Aspect.values())
        .filter(aspect -> followed || aspect == Aspect.LATENESS)
        .filter(
            aspect ->
                switch (aspect) {
                  case VALUES -> predictsValues(output, before);
                  case DUPLICATES ->
                      counted
                          && output.guarantee() == Contract.Guarantee.EXACTLY_ONCE
                          && checked(Check.NOTHING_WRITTEN_TWICE);
                  case LOSS ->
                      counted
                          && before.stream()
                              .noneMatch(stage -> Stage.UNKNOWN.equals(stage.filter()))
                          && checked(Check.NOTHING_LOST);
                  case ORDER ->
                      output.ordersKeys() || output.guarantee() == Contract.Guarantee.UPSERT;
                  case LATENESS ->
                      output.holds() != Contract.Holds.UNREADABLE
                          && (graph == null || before.stream().anyMatch(Stage::usesEventTime))
                          && checked(Check.LATE_EVENTS_ROUTED);
                })
        .collect(Collectors.toSet());
  }

  private boolean checked(Check check) {
    return scope.whyNotChecked(check).isEmpty();
  }

  private boolean predictsValues(Contract.Output output, Set<Stage> before) {
    return output.holds() != Contract.Holds.UNREADABLE
        && switch (contract.basis()) {
          case FAULT_FREE -> output.query() != null;
          case MODEL -> output.holds() == Contract.Holds.RESULTS || !output.fields().isEmpty();
          case WINDOW, STAGES ->
              output.fields().containsKey(Cell.OTHERS)
                  ? before.stream()
                      .anyMatch(stage -> !stage.fields().isEmpty() || stage.model() != null)
                  : !output.fields().isEmpty();
        };
  }
}
