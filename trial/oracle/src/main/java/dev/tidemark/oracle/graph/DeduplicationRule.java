package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;

import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.oracle.model.PagedSet;
import dev.tidemark.oracle.model.Route;
import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.taps.Step;
import java.util.Objects;

/** The first record with each id goes on, and every other goes to the stream of duplicates. */
final class DeduplicationRule extends HoldingRule {
  private final int[] id;
  private final PagedSet seen;
  private final Readers duplicates;

  DeduplicationRule(StageCode code, Wiring wiring) {
    super(code, wiring);
    id = Objects.requireNonNull(code.key());
    seen = new PagedSet(wiring.spill);
    duplicates = wiring.stream(name + Graph.DUPLICATES);
  }

  @Override
  void foresee(Seen next, InFlight.Waiting likely) {
    long[] values = likely.record.values();
    if (next.step == Step.ARRIVED && likely.is(inlet.awaited, next.lineage) && values != null) {
      seen.foresee(Keys.of(values, id));
    }
  }

  @Override
  Route arrived(Seen arrival) {
    TrueRecord record = inlet.take(arrival, any -> true);
    if (!inlet.allowed() || record.values() == null || seen.add(Keys.of(record.values(), id))) {
      hold(record, arrival);
      return inlet.allowed() ? Route.TAKEN : Route.FILTERED;
    }
    duplicates.offer(record, Need.OWED, name);
    drop(record, arrival);
    return Route.FILTERED;
  }

  @Override
  boolean sendsDroppedAside() {
    return !duplicates.isEmpty();
  }

  @Override
  void reportDropped(TrueRecord record) {
    reports.add(
        DUPLICATE,
        name,
        () ->
            reports
                .about(
                    record,
                    "went on from %s, though an earlier record had its %s."
                        .formatted(name, String.join(" and ", code.stage().key())))
                .expected("1 record")
                .actual("2 records"));
  }

  @Override
  void released(TrueRecord record, Seen emission) {
    send(record);
  }

  @Override
  boolean isMissed(TrueRecord record, long arrival) {
    return record.values() != null && outlet.wants(record);
  }
}
