package dev.tidemark.spec;

import dev.tidemark.spec.WorkloadSpec.Feed;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.Contract.Holds;
import dev.tidemark.spec.fields.Cell;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** Turns a spec of stages into a small one that compares the job with its runs without faults. */
public final class AsAComparison {
  /** A floating-point sum depends on the order of its terms, and stages need not say so. */
  private static final double SUM_ORDER_TOLERANCE = 1e-6;

  private AsAComparison() {}

  /** It compares only the results that have no formulas. Empty if there are none such. */
  public static Optional<Spec> of(Spec stages) {
    Contract contract = stages.contract();
    if (contract.graph() == null
        || contract.outputs().values().stream().noneMatch(AsAComparison::lacksFormulas)) {
      return Optional.empty();
    }
    Map<String, Contract.Output> outputs = new LinkedHashMap<>(contract.outputs());
    outputs.replaceAll((name, output) -> compared(output));
    Contract compared =
        new Contract(
            contract.inputs(),
            null,
            null,
            outputs,
            contract.logic(),
            Contract.Compare.FAULT_FREE,
            null,
            null,
            null);
    return Optional.of(
        Stretching.withFewEvents(stages.withContract(compared).withWorkload(inTime(stages))));
  }

  private static boolean lacksFormulas(Contract.Output output) {
    return output.holds() == Holds.RESULTS
        && output.fields().entrySet().stream()
            .allMatch(
                field ->
                    field.getValue().equals(Cell.IGNORED)
                        || Cell.requiresNone(Map.ofEntries(field)))
        && (output.fields().isEmpty() || output.fields().containsKey(Cell.OTHERS));
  }

  private static Contract.Output compared(Contract.Output output) {
    Map<String, String> ignored = new LinkedHashMap<>(output.fields());
    ignored.remove(Cell.OTHERS);
    ignored.values().removeIf(formula -> !formula.equals(Cell.IGNORED));
    boolean checked = lacksFormulas(output);
    return new Contract.Output(
        checked ? Holds.RESULTS : Holds.UNCHECKED,
        output.guarantee(),
        output.wire(),
        checked ? ignored : Map.of(),
        Map.of(),
        Math.max(output.tolerance(), SUM_ORDER_TOLERANCE),
        output.key(),
        null,
        null,
        null,
        null);
  }

  /** Faults rightly change which events are late, so none may be. */
  private static WorkloadSpec inTime(Spec stages) {
    Map<String, Feed> feeds = new LinkedHashMap<>(stages.workload().inputs());
    feeds.replaceAll(
        (name, feed) -> {
          Contract.Input input = Objects.requireNonNull(stages.contract().inputs().get(name));
          int filled =
              input.watermarks().perPartition()
                  ? input.keyCount(Stretching.withFewEvents(stages).workload().keys())
                  : 1;
          return new Feed(
              feed.partitions(),
              feed.share(),
              filled >= feed.partitions()
                  ? List.of()
                  : IntStream.range(0, feed.partitions())
                      .mapToObj(partition -> partition < filled ? 1.0 : 0.0)
                      .toList(),
              feed.skew(),
              0,
              0,
              0,
              feed.versions(),
              true,
              feed.preloaded(),
              false,
              null);
        });
    Map<String, Double> off = new HashMap<>();
    for (Edge edge : Edge.values()) {
      if (edge.makesLate()) {
        off.put(edge.toString(), 0.0);
      }
    }
    return stages.workload().withInputs(feeds).withEdges(off);
  }
}
