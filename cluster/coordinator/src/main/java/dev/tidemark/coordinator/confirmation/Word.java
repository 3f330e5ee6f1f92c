package dev.tidemark.coordinator.confirmation;

import dev.tidemark.verdict.Agreement;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A machine's word on a seed: one execution that passed or failed.
 *
 * @param process the runner JVM
 * @param warm whether that JVM had run another trial
 * @param verdict without its coverage
 * @param claim null for a pass
 * @param difference where its trace parts from an earlier one's, if the worker could tell
 */
public record Word(
    String machine,
    int process,
    boolean warm,
    Verdict verdict,
    @Nullable Claim claim,
    @Nullable String difference) {

  public static Word of(
      String machine, int process, boolean warm, Verdict verdict, @Nullable String difference) {
    if (verdict.outcome() == Outcome.INCONCLUSIVE) {
      throw new IllegalArgumentException("A word is a pass or a failure, not " + verdict);
    }
    return new Word(
        machine,
        process,
        warm,
        verdict.withCoverage(List.of()),
        Claim.of(verdict).orElse(null),
        difference);
  }

  public boolean fails() {
    return claim != null;
  }

  /** A trace does not tell exceptions apart, and a failure that was cut short has no whole one. */
  public boolean agreesWith(Word other) {
    return Objects.equals(claim, other.claim)
        && Agreement.of(verdict, other.verdict) != Agreement.CONTRADICTION;
  }

  /** A report can be sent twice, and a JVM that repeats itself is no second witness either. */
  public boolean repeats(Word other) {
    return machine.equals(other.machine)
        && process == other.process
        && verdict.agreesWith(other.verdict)
        && agreesWith(other);
  }

  /** Whether the trial was executed twice in its JVM, with different traces. */
  boolean diverged() {
    return verdict.ending() == Ending.Kind.DIVERGED;
  }
}
