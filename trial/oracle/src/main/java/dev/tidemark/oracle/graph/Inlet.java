package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.LINEAGE_MISMATCH;
import static dev.tidemark.verdict.FindingKind.LOST;

import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.ledger.Deadline;
import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.oracle.ledger.Recent;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.verdict.Symptom;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The way into one operator. Each record that is owed arrives exactly once, and no other does. */
final class Inlet {
  private final String name;
  private final String sender;
  private final boolean takesAnything;
  private final boolean tellsSources;
  private final Reports reports;
  private final StepInHand step;
  private final Deadline deadline;
  private final Entries entries;

  /** Each entry's note is the place of its stream in a union. */
  final Awaited awaited;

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
    awaited = new Awaited(columns, true, wiring);
    entries = awaited.entries;
    deadline = wiring.ledger.deadlineAt(name, false);
    blamed = sender;
  }

  /** For the stream at one place among those that the stage reads. */
  Reader readerOf(int place) {
    return new Reader() {
      @Override
      public Stream<Entries> ends() {
        return Stream.of(entries);
      }

      @Override
      public void offer(TrueRecord record, Need wanted, String stage) {
        int entry = entries.add(record.lineage(), wanted, step.predict(record));
        awaited.put(entry, record, stage, place);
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
    int first = entries.first(arrival.lineage);
    TrueRecord record = first == Entries.NONE ? null : awaited.record(first);
    if ((record == null || record.time() != arrival.time)
        && entries.hasForgotten(arrival.lineage)) {
      reports.forgotTooSoon();
    }
    if (record == null) {
      return stranger(arrival);
    }
    int entry = entries.next(first) == Entries.NONE ? first : choose(first, arrival.time, likely);
    deadline.met(entries.terms(entry));
    need = entries.need(entry);
    blamed = awaited.stage(entry);
    source = awaited.note(entry);
    record = entry == first ? record : awaited.record(entry);
    entries.remove(entry);
    taken.add(arrival.lineage);
    return record;
  }

  private int choose(int first, long time, Predicate<TrueRecord> likely) {
    int best = first;
    boolean tied = false;
    int bestScore = -1;
    for (int entry = first; entry != Entries.NONE; entry = entries.next(entry)) {
      TrueRecord record = awaited.record(entry);
      int score =
          (entries.need(entry).allowed() ? 4 : 0)
              + (record.time() == time ? 2 : 0)
              + (likely.test(record) ? 1 : 0);
      if (score > bestScore) {
        best = entry;
        bestScore = score;
        tied = false;
      } else if (score == bestScore) {
        tied |=
            !Arrays.equals(record.values(), awaited.record(best).values())
                || (tellsSources && awaited.note(entry) != awaited.note(best));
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
    entries.beginEpoch(forgetBefore);
  }

  /** Reports what has not arrived, but for what the operator may not have needed. */
  void finish(Predicate<TrueRecord> outranked) {
    for (int entry : entries.owed()) {
      TrueRecord record = awaited.record(entry);
      if (outranked.test(record)) {
        reports.undecided(
            "a record never reached stage '%s', but others may outrank it in each minimum and maximum there. The job may have lost it, or may pass on only the records that matter. If it means to, put a stage with 'filter: unknown' before the window"
                .formatted(name));
        continue;
      }
      reports.add(
          LOST,
          awaited.stage(entry),
          () ->
              reports
                  .about(record, "never got from " + awaited.stage(entry) + " to " + name + ".")
                  .symptom(record.total() == null ? Symptom.NEVER_ARRIVED : null)
                  .expected("1 arrival")
                  .actual("no arrival"));
    }
  }
}
