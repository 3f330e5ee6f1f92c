package dev.tidemark.oracle.compare;

import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.Postings;
import dev.tidemark.oracle.rows.RowFindings;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.spec.Spec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds outputs to the rows that their queries give on the true events. A query has one answer in
 * any order of arrival, so only a late event excuses a difference.
 */
public final class QueriedRows {
  /** Runs the queries on less than all of event time. */
  public interface Windows {
    /** An output's rows that a watermark has made final. Empty if its query does not say. */
    Optional<RowTable> closedBy(String output, long watermark);
  }

  private QueriedRows() {}

  /**
   * @param right by the output's name
   */
  public static Comparison.Result judge(
      Spec spec, Observed run, Map<String, RowTable> right, Windows windows) {
    Findings findings = new Findings(run::endMillis, first -> {});
    findings.addAll(run.own);
    RowFindings report = new RowFindings(spec, run.workload, findings, "the query");
    List<String> names = List.copyOf(spec.contract().outputs().keySet());
    String doubt = null;
    for (var output : right.entrySet()) {
      String own =
          judge(output.getKey(), names.indexOf(output.getKey()), output.getValue(), run, report);
      doubt = doubt == null ? own : doubt;
    }
    if (findings.list().isEmpty() && doubt == null) {
      right.forEach(
          (name, rows) -> postDueRows(name, names.indexOf(name), rows.size(), run, windows));
      run.ledger.reportStranded();
      run.ledger.reportHeld();
      findings.addAll(run.own);
    }
    return new Comparison.Result(findings.list(), findings.list().isEmpty() ? doubt : null);
  }

  /** A query says only which rows a watermark has made final, and each answer is a run of it. */
  private static void postDueRows(
      String name, int output, int rows, Observed run, Windows windows) {
    Postings postings = new Postings(run.rows, output, run.ledger);
    Expected terms = new Expected();
    // A job that shifts its timestamps has timers in another time than the query's.
    LongPredicate allDueBy =
        watermark ->
            !run.shiftsTime()
                && windows.closedBy(name, watermark).filter(due -> due.size() == rows).isPresent();
    for (long watermark : run.ledger.of(output).deadline.watermarksToAsk(allDueBy).toArray()) {
      windows
          .closedBy(name, watermark)
          .ifPresent(due -> postings.post(due, row -> terms.of(watermark, watermark, 0)));
    }
  }

  private static @Nullable String judge(
      String name, int output, RowTable right, Observed run, RowFindings report) {
    if (right.missingKeyField() != null) {
      return "the query of '%s' has no column '%s', which its key names"
          .formatted(name, right.missingKeyField());
    }
    RowTable stranded = run.rows.strandedOf(output);
    Difference difference = new Difference(right, run.rows.of(output));
    if (difference.breaksGuarantee() && run.lateness() == null) {
      report.report(name, difference, stranded);
      return null;
    }
    report.reportRolledBack(name, run.rows.of(output), List.of(right.size()));
    report.reportStranded(name, run.rows.of(output), stranded);
    return difference.breaksGuarantee()
        ? DifferingOutput.lateness(name, "under the faults", run)
        : null;
  }
}
