package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;

import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.graph.HeldRecords.Held;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.oracle.model.Route;
import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.stages.StageCode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Objects;

/** The first record with each id goes on, and every other goes to the stream of duplicates. */
final class DeduplicationRule extends HoldingRule {
  private final int[] id;
  private final LongOpenHashSet seen = new LongOpenHashSet();
  private final Readers duplicates;

  DeduplicationRule(StageCode code, Wiring wiring) {
    super(code, wiring);
    id = Objects.requireNonNull(code.key());
    duplicates = wiring.stream(name + Graph.DUPLICATES);
  }

  @Override
  Route arrived(Seen arrival) {
    TrueRecord record = inlet.take(arrival, any -> true);
    if (!inlet.allowed()) {
      held.add(record, arrivals++, arrival.watermark, inlet.objection(record));
      return Route.FILTERED;
    }
    if (record.values() == null || seen.add(Keys.of(record.values(), id))) {
      held.add(record, arrivals++, arrival.watermark, null);
      return Route.TAKEN;
    }
    duplicates.offer(record, Need.OWED, name);
    held.add(record, arrivals++, arrival.watermark, () -> reportRepeat(record));
    return Route.FILTERED;
  }

  private void reportRepeat(TrueRecord record) {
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
  boolean isMissed(Held record) {
    return record.record.values() != null && outlet.wants(record.record);
  }
}
