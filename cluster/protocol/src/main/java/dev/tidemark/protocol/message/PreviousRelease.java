package dev.tidemark.protocol.message;

import java.util.List;

/**
 * What nodes of {@link ClusterVersion#PREVIOUS} must hear during an upgrade, since they name each
 * thing that the log may hold. It goes with that version.
 */
final class PreviousRelease {
  /** Its workers hold back a verdict that has one of these until the leader has named it. */
  static final List<String> VERDICT_WORDS =
      words(
          "Ending$Kind.diverged Scope.met Scope.missed Symptom.never-arrived"
              + " Symptom.overtaken-by-watermark");

  /** Its leader admits only a coordinator that names them all. */
  static final List<String> ALL_WORDS =
      words(
          String.join(" ", VERDICT_WORDS)
              + " aborted-read agree-1 agree-2 complete-harness-1 configure-1 count-1 deadlock"
              + " expire explain-1 fleet-1 keep-harness-1 not-restarted permit-stop-1 rebind-1"
              + " retain-1 skip submit-2 typed-results-1 undiscovered");

  private PreviousRelease() {}

  private static List<String> words(String text) {
    return List.of(text.split(" "));
  }
}
