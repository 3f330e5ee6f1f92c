package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.verdict.FindingKind;
import java.util.function.Supplier;

/** Takes the ledger's findings. */
@FunctionalInterface
public interface Reporter {
  /**
   * @param place the output or the stage that is at fault
   */
  void add(FindingKind kind, String place, Supplier<Evidence> evidence);

  /** For a contract that has no stages to name. */
  static Reporter to(Findings findings) {
    return (kind, place, evidence) -> findings.add(kind, evidence);
  }
}
