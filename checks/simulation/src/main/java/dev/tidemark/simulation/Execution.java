package dev.tidemark.simulation;

import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;

/**
 * One execution of a trial, as only the simulation knows it.
 *
 * @param warm whether its runner had run another trial
 * @param wrong whether a sound machine would have given something else
 * @param leasedAtMillis 0 if a deposed leader leased it, which may know nothing of its seed
 */
record Execution(
    Pipeline pipeline,
    Verdict verdict,
    String machine,
    int runner,
    boolean warm,
    boolean wrong,
    long leasedAtMillis,
    long atMillis) {

  boolean fails() {
    return verdict.outcome() == Outcome.FAIL;
  }

  boolean isConclusive() {
    return verdict.outcome() != Outcome.INCONCLUSIVE;
  }
}
