package dev.tidemark.oracle.compare;

import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.RowFindings;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.Finding;
import java.util.List;

/**
 * Finds the rows that a change of the machine's clocks has spoilt. A comparison misses them, since
 * both of its runs have the zone that the spec names.
 *
 * <p>A job may mean its rows to be in local time. Then they differ between the two offsets that the
 * zone has, and nothing follows. An output that is the same at both must be so across the change.
 */
public final class MovedTimes {
  private MovedTimes() {}

  /** The three runs have no faults, and differ only in the machine's zone. */
  public static List<Finding> in(
      Spec spec, Observed changing, Observed atOneOffset, Observed atTheOther) {
    Findings findings = new Findings(changing::endMillis, first -> {});
    RowFindings report =
        new RowFindings(spec, changing.workload, findings, "the same run at a fixed offset");
    List<String> names = List.copyOf(spec.contract().outputs().keySet());
    for (int output = 0; output < names.size(); output++) {
      RowTable steady = atOneOffset.rows.of(output);
      if (new Difference(steady, atTheOther.rows.of(output)).isEmpty()) {
        report.report(
            names.get(output),
            new Difference(steady, changing.rows.of(output)),
            changing.rows.strandedOf(output));
      }
    }
    return findings.list();
  }
}
