package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.LOST;

import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.graph.InFlight.Waiting;
import dev.tidemark.oracle.ledger.Deadline;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.oracle.ledger.Timeline;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.taps.Step;
import org.jspecify.annotations.Nullable;

/** An operator that emits each record at most once, at the time or after holding it for a while. */
abstract class HoldingRule extends Rule {
  // A held record's note.
  private static final int AS_SENT = 0;
  private static final int DROPPED_HERE = 1;

  /**
   * What the operator has taken and may yet emit, by lineage. Each is due at the watermark that it
   * met, and its rank is its place among the {@link #arrivals}.
   */
  final InFlight held;

  private final Timeline timeline;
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
    timeline = wiring.ledger.timeline;
    held = new InFlight(inlet.awaited.columns, wiring);
    waitsAtWill = code.stage().join() != null && !code.stage().usesEventTime();
  }

  @Override
  final void foresee(Seen next) {
    super.foresee(next);
    if (next.step == Step.EMITTED) {
      held.foresee(next.lineage);
    }
  }

  /** The operator emits a record that it must. */
  abstract void released(TrueRecord record, Seen emission);

  /**
   * Whether a record that was never emitted is missed further on.
   *
   * @param arrival its place among the {@link #arrivals}
   */
  abstract boolean isMissed(TrueRecord record, long arrival);

  /** The operator emits a record that this rule has dropped. */
  void reportDropped(TrueRecord record) {}

  /** Keeps the record that the inlet has just given. Unless that was allowed, it must not go on. */
  final void hold(TrueRecord record, Seen arrival) {
    keep(record, arrival, inlet.allowed() ? Need.OWED : inlet.need(), AS_SENT);
  }

  /** The same, for one that must not go on by this rule. */
  final void drop(TrueRecord record, Seen arrival) {
    keep(record, arrival, Need.FILTERED, DROPPED_HERE);
  }

  private void keep(TrueRecord record, Seen arrival, Need need, int note) {
    terms.of(record.time(), arrival.watermark, timeline.playing()).rank = arrivals++;
    held.add(record, need, terms, inlet.blamed(), note);
  }

  /** Whether the records that this rule drops must leave by a side output. */
  boolean sendsDroppedAside() {
    return false;
  }

  /** Of several with one lineage, the first that fits best. */
  private @Nullable Waiting take(Seen emission) {
    Waiting first = held.take(emission.lineage);
    if (first == null) {
      return null;
    }
    Waiting chosen = first;
    for (Waiting each = first.next; each != null; each = each.next) {
      chosen = fit(each, emission) > fit(chosen, emission) ? each : chosen;
    }
    held.keepAllBut(first, chosen);
    return chosen;
  }

  private int fit(Waiting waiting, Seen emission) {
    if (waiting.record.time() != emission.time) {
      return 0;
    }
    return emission.step == Step.EMITTED_ASIDE
            && waiting.note == DROPPED_HERE
            && sendsDroppedAside()
        ? 2
        : 1;
  }

  private void release(Waiting waiting, Seen emission) {
    TrueRecord record = waiting.record;
    if (waiting.need == Need.OWED) {
      Expected kept = held.termsOf(waiting);
      kept.due = waitsAtWill ? Expected.AT_ONCE : Math.max(kept.time, kept.due);
      deadline.met(kept);
      released(record, emission);
    } else {
      if (waiting.note == DROPPED_HERE) {
        reportDropped(record);
      } else {
        inlet.object(record, waiting.need, waiting.stage);
      }
      send(record.with(null));
    }
  }

  @Override
  final void emitted(Seen emission) {
    Waiting known = take(emission);
    boolean aside = emission.step == Step.EMITTED_ASIDE;
    if (known != null && (!aside || known.need == Need.OWED)) {
      release(known, emission);
    } else if (aside || (lastWentAside && emission.lineage == lastEmitted)) {
      // A copy for a side output. Whoever reads that is held to the stream that it names.
      lastWentAside = aside && known == null && lastWentAside;
      return;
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
    for (Waiting kept : held.owed()) {
      TrueRecord record = kept.record;
      // An idle partition can outlast event time, in a trial alone. No timer fires for it then.
      boolean afterTheEnd = kept.due == Long.MAX_VALUE && code.stage().usesEventTime();
      if (!afterTheEnd && isMissed(record, kept.rank)) {
        reports.add(
            LOST,
            name,
            () ->
                reports
                    .about(record, "reached " + name + ", which never emitted it.")
                    .expected("1 record")
                    .actual("no record"));
      }
    }
  }
}
