package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.LOST;

import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.graph.HeldRecords.Held;
import dev.tidemark.oracle.ledger.Deadline;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.taps.Step;

/** An operator that emits each record at most once, at the time or after holding it for a while. */
abstract class HoldingRule extends Rule {
  final HeldRecords held;
  private final Deadline deadline;
  private final Expected terms = new Expected();

  /** A join that goes by no event time may hold a record until it has a partner. */
  private final boolean waitsAtWill;

  long arrivals;
  private long lastEmitted;
  private boolean lastWentAside;

  HoldingRule(StageCode code, Wiring wiring) {
    super(code, wiring);
    deadline = wiring.ledger.deadlineAt(name, false);
    held = new HeldRecords(wiring.ledger.timeline);
    waitsAtWill = code.stage().join() != null && !code.stage().usesEventTime();
  }

  /** The operator emits a record that it must. */
  abstract void released(TrueRecord record, Seen emission);

  /** Whether a record that was never emitted is missed further on. */
  abstract boolean isMissed(Held record);

  @Override
  final void emitted(Seen emission) {
    Held next = held.take(emission.lineage, emission.time);
    boolean aside = emission.step == Step.EMITTED_ASIDE;
    if (next != null && next.objection == null) {
      long time = next.record.time();
      deadline.met(
          terms.of(time, waitsAtWill ? Expected.AT_ONCE : Math.max(time, next.met), next.since));
      released(next.record, emission);
    } else if (aside || (next == null && lastWentAside && emission.lineage == lastEmitted)) {
      // A copy for a side output. Whoever reads that is held to the stream that it names.
      lastWentAside = aside && next == null && lastWentAside;
      return;
    } else if (next != null && next.objection != null) {
      next.objection.run();
      send(next.record.with(null));
    } else {
      TrueRecord again = TrueRecord.unknown(emission.lineage, emission.time);
      reports.add(
          DUPLICATE, name, () -> reports.about(again, "was emitted twice by " + name + "."));
      send(again);
    }
    lastEmitted = emission.lineage;
    lastWentAside = aside;
  }

  @Override
  final void finish() {
    for (Held record : held.unobjected()) {
      // An idle partition can outlast event time, in a trial alone. No timer fires for it then.
      boolean afterTheEnd = record.met == Long.MAX_VALUE && code.stage().usesEventTime();
      if (!afterTheEnd && isMissed(record)) {
        reports.add(
            LOST,
            name,
            () ->
                reports
                    .about(record.record, "reached " + name + ", which never emitted it.")
                    .expected("1 record")
                    .actual("no record"));
      }
    }
  }
}
