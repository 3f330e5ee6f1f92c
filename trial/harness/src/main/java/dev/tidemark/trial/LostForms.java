package dev.tidemark.trial;

import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Sample;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.Objects;

/** A right job may check the form of an id, so a failure says where a sample's copies lost it. */
final class LostForms {
  private LostForms() {}

  static Verdict namedIn(Verdict verdict, Contract contract) {
    if (verdict.outcome() != Outcome.FAIL) {
      return verdict;
    }
    return contract.inputs().values().stream()
        .map(Contract.Input::sample)
        .filter(Objects::nonNull)
        .flatMap(sample -> sample.renamed().stream())
        .map(Sample.Renamed::lostForm)
        .filter(Objects::nonNull)
        .distinct()
        .reduce(verdict, Verdict::withSentence, (first, second) -> second);
  }
}
