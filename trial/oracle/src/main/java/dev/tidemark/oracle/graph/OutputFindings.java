package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.EARLY_RESULT;
import static dev.tidemark.verdict.FindingKind.LATE_MISROUTED;
import static dev.tidemark.verdict.FindingKind.LINEAGE_MISMATCH;
import static dev.tidemark.verdict.FindingKind.LOST;
import static dev.tidemark.verdict.FindingKind.MALFORMED_OUTPUT;
import static dev.tidemark.verdict.FindingKind.PHANTOM;
import static dev.tidemark.verdict.FindingKind.UNREADABLE_DROPPED;
import static dev.tidemark.verdict.FindingKind.WRONG_TOTAL;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.graph.Awaited.Entry;
import dev.tidemark.oracle.graph.TrueRecord.Suspect;
import dev.tidemark.spec.Contract.Holds;
import dev.tidemark.spec.stages.Layout;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.taps.Rows;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Symptom;
import dev.tidemark.workload.StreamRows;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says what is wrong with an output's rows, and where. If every stage has done its part, the output
 * itself is named as the stage.
 */
final class OutputFindings {
  private final String name;
  private final Holds holds;
  private final String sender;
  private final Layout layout;
  private final OutputRow row;
  private final Wiring wiring;
  private final Reports reports;

  /** Whether the job's own records could show that an earlier stage has made a wrong value. */
  private final boolean worthACloserLook;

  /**
   * @param stream null for an output of unreadable records
   */
  OutputFindings(
      String name,
      Holds holds,
      @Nullable String stream,
      OutputRow row,
      Wiring wiring,
      boolean lookedCloser) {
    this.name = name;
    this.holds = holds;
    this.row = row;
    this.wiring = wiring;
    reports = wiring.reports;
    sender = stream == null ? name : wiring.senderOf(stream);
    layout = stream == null ? Layout.EMPTY : wiring.values.code().layoutOf(stream);
    worthACloserLook =
        !lookedCloser
            && stream != null
            && wiring.graph.upstreamOf(stream).stream()
                    .filter(stage -> !stage.fields().isEmpty() || stage.kind() == Stage.Kind.MODEL)
                    .count()
                > 1;
  }

  void malformed(Rows rows) {
    String problem = Objects.requireNonNull(row.fields).problem();
    add(MALFORMED_OUTPUT, name, rows, () -> new Evidence("A row cannot be read: " + problem));
  }

  void writtenTwice(Rows rows, int index) {
    add(DUPLICATE, name, rows, () -> ofRow(rows, index, "was committed twice."));
  }

  void phantom(Rows rows, int index) {
    add(
        PHANTOM,
        name,
        rows,
        () -> ofRow(rows, index, "was committed from a history that was rolled back."));
  }

  /** The row in hand is of a history that was rolled back, in an output that may keep such rows. */
  void wrongIfRolledBack(Rows rows, String message) {
    add(WRONG_TOTAL, name, rows, () -> withRow(new Evidence(message)).expected("no such row"));
  }

  void forgotTooSoon() {
    reports.forgotTooSoon();
  }

  void aheadOfItsCheckpoint(Rows rows, int index) {
    add(
        EARLY_RESULT,
        name,
        rows,
        () -> ofRow(rows, index, "was committed with a checkpoint that does not cover it."));
  }

  void stranger(Rows rows, int index) {
    if (holds == Holds.LATE) {
      add(
          LATE_MISROUTED,
          sender,
          rows,
          () ->
              ofRow(rows, index, "was written as too late, but it was not.")
                  .symptom(Symptom.WRONGLY_TOO_LATE));
    } else if (holds == Holds.UNREADABLE) {
      add(
          UNREADABLE_DROPPED,
          name,
          rows,
          () -> ofRow(rows, index, "was written as unreadable, but does not belong there."));
    } else {
      add(
          LINEAGE_MISMATCH,
          sender,
          rows,
          () -> ofRow(rows, index, "was written, but " + sender + " has no such record."));
    }
  }

  void unwanted(Rows rows, Entry entry) {
    boolean repeated = entry.need == Need.REPEATED;
    String what =
        repeated
            ? "was read twice, and written twice."
            : "was written, though " + entry.stage + " must drop it.";
    add(
        repeated ? DUPLICATE : WRONG_TOTAL,
        entry.stage,
        rows,
        () -> withRow(reports.about(entry.record, what)));
  }

  /** The row in hand has a record's lineage and not its values. */
  void wrongValues(Rows rows, TrueRecord record) {
    StreamRows fields = Objects.requireNonNull(row.fields);
    long[] values = Objects.requireNonNull(record.values());
    int cell = fields.firstDifference(values);
    TrueRecord.Total total = record.total();
    Suspect suspect = record.suspect();
    String what = "was written with a wrong '" + fields.formula().nameOf(cell) + "'.";
    String stage = makerOf(fields.formula().readBy(cell), fields.formula().nameOf(cell));
    boolean twice =
        total != null
            && total.withUpdatesAdded() != null
            && total.window().name.equals(sender)
            && fields.firstDifference(total.withUpdatesAdded()) < 0;
    if (twice) {
      what =
          "has an earlier window's late update added to its first total, which the update must replace.";
      stage = sender;
    } else if (suspect != null && !stage.equals(name)) {
      what += " " + suspect.stage().jobFields.describe(suspect);
      stage = suspect.stage().jobFields.meansTheSame(suspect) ? suspect.stage().name : stage;
    }
    String message = what;
    Supplier<Evidence> evidence =
        () ->
            in(rows, withRow(reports.about(record, message)))
                .expected(fields.expected(values))
                .symptom(twice ? Symptom.UPDATE_COUNTED_TWICE : null);
    if (worthACloserLook && !twice && !stage.equals(name)) {
      reports.askForACloserLook();
    }
    reports.add(WRONG_TOTAL, stage, evidence);
  }

  /** The last stage that computed a field which a cell is made from. */
  private String makerOf(List<Integer> places, String cell) {
    List<String> stages = List.copyOf(wiring.graph.stages().keySet());
    int last =
        places.stream()
            .mapToInt(place -> stages.indexOf(layout.slots().get(place).maker()))
            .max()
            .orElse(-1);
    return last < 0 || cell.startsWith("@") ? name : stages.get(last);
  }

  void missing(Entry entry, @Nullable String transaction) {
    FindingKind kind =
        transaction != null || holds == Holds.RESULTS
            ? LOST
            : holds == Holds.LATE ? LATE_MISROUTED : UNREADABLE_DROPPED;
    String what =
        transaction != null
            ? "was written to a transaction that was never committed."
            : switch (holds) {
              case LATE -> "came too late for " + entry.stage + ", but was never written.";
              case UNREADABLE -> "is unreadable, but was never written.";
              case RESULTS, UNCHECKED -> "never got from " + entry.stage + " to the output.";
            };
    Stage last = wiring.graph.stages().get(entry.stage);
    boolean filtered = transaction == null && last != null && last.filter() != null;
    reports.add(
        kind,
        filtered ? entry.stage : name,
        () ->
            reports
                .about(entry.record, what)
                .output(name)
                .transaction(transaction)
                .symptom(kind == LOST ? null : Symptom.SIDE_ROW_MISSING)
                .expected("1 row in " + name)
                .actual("no row"));
  }

  void stranded(String transaction) {
    reports.add(
        LOST,
        name,
        () ->
            new Evidence("A row was written to a transaction that was never committed.")
                .output(name)
                .transaction(transaction));
  }

  Evidence ofRecord(Rows rows, String message, String actual) {
    return in(rows, new Evidence(message)).actual(actual).stage(name);
  }

  /** Of what a reader is left with, and so of no one commit. */
  void ofTheTable(FindingKind kind, Supplier<Evidence> evidence) {
    reports.add(kind, name, () -> evidence.get().output(name));
  }

  void cannotTell(String key, String why) {
    reports.undecided(
        "the key %s of '%s' ends with a row from a history that was rolled back, and %s it is unknown whether that is the older one"
            .formatted(key, name, why));
  }

  void overwritten(String message, String key, String newest, String last) {
    reports.add(
        WRONG_TOTAL,
        name,
        () -> new Evidence(message).output(name).key(key).expected(newest).actual(last));
  }

  private Evidence ofRow(Rows rows, int index, String predicate) {
    return withRow(reports.about(TrueRecord.unknown(rows.lineage(index), 0), predicate));
  }

  private Evidence withRow(Evidence evidence) {
    return row.fields == null ? evidence : evidence.actual(row.fields.actual());
  }

  private Evidence in(Rows rows, Evidence evidence) {
    return evidence.at(rows.committedAtMillis()).output(name).transaction(rows.transaction());
  }

  private void add(FindingKind kind, String stage, Rows rows, Supplier<Evidence> evidence) {
    reports.add(kind, stage, () -> in(rows, evidence.get()));
  }
}
