package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.LOST;

import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.ledger.Deadline;
import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.oracle.ledger.Timeline;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.taps.Step;

/** An operator that emits each record at most once, at the time or after holding it for a while. */
abstract class HoldingRule extends Rule {
  // An entry's note.
  private static final int AS_SENT = 0;
  private static final int DROPPED_HERE = 1;

  /**
   * What the operator has taken and may yet emit, by lineage. An entry is due at the watermark that
   * it met, and its rank is its place among the {@link #arrivals}.
   */
  final Awaited held;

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
    held = new Awaited(inlet.awaited.columns, true, wiring);
    waitsAtWill = code.stage().join() != null && !code.stage().usesEventTime();
  }

  @Override
  final void foresee(Seen next) {
    super.foresee(next);
    if (next.step == Step.ARRIVED || next.step == Step.EMITTED) {
      held.entries.foresee(next.lineage);
    }
  }

  /** The same once that is fetched, for what the step's record will be looked up by. */
  abstract void foreseeByValues(Seen next);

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
    held.put(held.entries.add(record.lineage(), need, terms), record, inlet.blamed(), note);
  }

  /** Of several with one lineage, the first with this time, or else the first. */
  private int entryOf(Seen emission) {
    int first = held.entries.first(emission.lineage);
    for (int entry = first; entry != Entries.NONE; entry = held.entries.next(entry)) {
      if (held.entries.terms(entry).time == emission.time) {
        return entry;
      }
    }
    return first;
  }

  private void release(int entry, Seen emission) {
    TrueRecord record = held.record(entry);
    Need need = held.entries.need(entry);
    if (need == Need.OWED) {
      Expected kept = held.entries.terms(entry);
      kept.due = waitsAtWill ? Expected.AT_ONCE : Math.max(kept.time, kept.due);
      deadline.met(kept);
      released(record, emission);
    } else {
      if (held.note(entry) == DROPPED_HERE) {
        reportDropped(record);
      } else {
        inlet.object(record, need, held.stage(entry));
      }
      send(record.with(null));
    }
    held.entries.remove(entry);
  }

  @Override
  final void emitted(Seen emission) {
    int entry = entryOf(emission);
    boolean known = entry != Entries.NONE;
    boolean aside = emission.step == Step.EMITTED_ASIDE;
    if (known && (!aside || held.entries.need(entry) == Need.OWED)) {
      release(entry, emission);
    } else if (aside || (!known && lastWentAside && emission.lineage == lastEmitted)) {
      // A copy for a side output. Whoever reads that is held to the stream that it names.
      lastWentAside = aside && !known && lastWentAside;
      if (known) {
        held.entries.remove(entry);
      }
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
    for (int entry : held.entries.owed()) {
      TrueRecord record = held.record(entry);
      Expected kept = held.entries.terms(entry);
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
