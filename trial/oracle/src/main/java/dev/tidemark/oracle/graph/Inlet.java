package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.LINEAGE_MISMATCH;
import static dev.tidemark.verdict.FindingKind.LOST;

import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.graph.InFlight.Waiting;
import dev.tidemark.oracle.ledger.Deadline;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.oracle.ledger.Recent;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.verdict.Symptom;
import java.util.Arrays;
import java.util.function.Predicate;

/** The way into one operator. Each record that is owed arrives exactly once, and no other does. */
final class Inlet {
  /** As {@link Reader#withdraw}. */
  interface Withdrawals {
    void withdraw(TrueRecord.Total update, Need need, long lineage);
  }

  private final String name;
  private final String sender;
  private final boolean takesAnything;
  private final boolean tellsSources;
  private final Reports reports;
  private final StepInHand step;
  private final Deadline deadline;

  /** Each record's note is the place of its stream in a union. */
  final InFlight awaited;

  private final Recent taken = new Recent();
  private Need need = Need.OWED;
  private String blamed;
  private int source;

  /**
   * @param sender the stage to name for a record that no stage has made
   * @param takesAnything whether one of its streams is unchecked
   */
  Inlet(Stage stage, String sender, boolean takesAnything, RecordColumns columns, Wiring wiring) {
    name = stage.name();
    tellsSources = stage.kind() == Stage.Kind.MODEL;
    this.sender = sender;
    this.takesAnything = takesAnything;
    reports = wiring.reports;
    step = wiring.step;
    awaited = new InFlight(columns, wiring);
    deadline = wiring.ledger.deadlineAt(name, false);
    blamed = sender;
  }

  /** For the stream at one place among those that the stage reads. */
  Reader readerOf(int place, Withdrawals withdrawals) {
    return new Reader() {
      @Override
      public void withdraw(TrueRecord.Total update, Need wanted, long lineage) {
        withdrawals.withdraw(update, wanted, lineage);
      }

      @Override
      public void offer(TrueRecord record, Need wanted, String stage) {
        awaited.add(record, wanted, step.predictUnordered(record), stage, place);
        deadline.expects(record.time());
      }
    };
  }

  /**
   * The record that has arrived. If it is not {@link #allowed}, the caller decides whether that is
   * wrong already, since an operator may drop it by itself.
   *
   * @param likely tells it from others with its lineage and timestamp, if it can
   */
  TrueRecord take(Seen arrival, Predicate<TrueRecord> likely) {
    Waiting first = awaited.take(arrival.lineage);
    if ((first == null || first.record.time() != arrival.time)
        && awaited.hasForgotten(arrival.lineage)) {
      reports.forgotTooSoon();
    }
    if (first == null) {
      return stranger(arrival);
    }
    Waiting chosen = first.next == null ? first : choose(first, arrival.time, likely);
    awaited.keepAllBut(first, chosen);
    deadline.met(awaited.termsOf(chosen));
    need = chosen.need;
    blamed = chosen.stage;
    source = chosen.note;
    taken.add(arrival.lineage);
    return chosen.record;
  }

  private Waiting choose(Waiting first, long time, Predicate<TrueRecord> likely) {
    Waiting best = first;
    boolean tied = false;
    int bestScore = -1;
    for (Waiting each = first; each != null; each = each.next) {
      TrueRecord record = each.record;
      int score =
          (each.need.allowed() ? 4 : 0)
              + (record.time() == time ? 2 : 0)
              + (likely.test(record) ? 1 : 0);
      if (score > bestScore) {
        best = each;
        bestScore = score;
        tied = false;
      } else if (score == bestScore) {
        tied |=
            !Arrays.equals(record.values(), best.record.values())
                || (tellsSources && each.note != best.note);
      }
    }
    if (tied) {
      reports.guessed(
          name,
          "several records that stem from the same events were on their way to stage '%s', and it is unknown which came first"
              .formatted(name));
    }
    return best;
  }

  private TrueRecord stranger(Seen arrival) {
    TrueRecord record = TrueRecord.unknown(arrival.lineage, arrival.time);
    need = Need.OWED;
    blamed = sender;
    if (takesAnything && !reports.isStranger(arrival.lineage)) {
      return record;
    }
    if (taken.contains(arrival.lineage)) {
      reports.add(DUPLICATE, sender, () -> reports.about(record, "reached " + name + " twice."));
    } else if (reports.isStranger(arrival.lineage)) {
      reports.add(LINEAGE_MISMATCH, sender, () -> reports.aboutStranger(arrival.lineage, name));
    } else {
      reports.add(
          LINEAGE_MISMATCH,
          sender,
          () ->
              reports.about(
                  record, "reached " + name + ", but " + sender + " has no such record."));
    }
    return record;
  }

  /** Of the record that was taken last. */
  boolean allowed() {
    return need.allowed();
  }

  /** The place of its stream among those that the stage reads. */
  int source() {
    return source;
  }

  /** The stage that the record which was taken last came from. */
  String blamed() {
    return blamed;
  }

  /** Of the record that was taken last. */
  Need need() {
    return need;
  }

  /** Reports that a record has counted, which a stage had sent with a need that is not allowed. */
  void object(TrueRecord record, Need sent, String stage) {
    if (sent == Need.REPEATED) {
      reports.add(
          DUPLICATE,
          stage,
          () -> reports.about(record, "was read twice, and counted twice in " + name + "."));
    } else {
      reports.add(
          LINEAGE_MISMATCH,
          stage,
          () ->
              reports.about(record, "counted in " + name + ", though " + stage + " must drop it."));
    }
  }

  void beginEpoch(int forgetBefore) {
    awaited.beginEpoch(forgetBefore);
  }

  /** Reports what has not arrived, but for what the operator may not have needed. */
  void finish(Predicate<TrueRecord> outranked) {
    for (Waiting owed : awaited.owed()) {
      TrueRecord record = owed.record;
      if (outranked.test(record)) {
        reports.undecided(
            "a record never reached stage '%s', but others may outrank it in each minimum and maximum there. The job may have lost it, or may pass on only the records that matter. If it means to, put a stage with 'filter: unknown' before the window"
                .formatted(name));
        continue;
      }
      reports.add(
          LOST,
          owed.stage,
          () ->
              reports
                  .about(record, "never got from " + owed.stage + " to " + name + ".")
                  .symptom(record.total() == null ? Symptom.NEVER_ARRIVED : null)
                  .expected("1 arrival")
                  .actual("no arrival"));
    }
  }
}
