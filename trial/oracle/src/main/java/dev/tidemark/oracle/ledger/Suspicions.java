package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.taps.Stretch;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Breaches that count only if their history survives, and if their premise holds to the end. */
final class Suspicions<P> {
  private record Case<P>(Stretch stretch, P premise) {}

  private final Map<Case<P>, Evidence> firstOfEach = new LinkedHashMap<>();

  void add(Stretch stretch, P premise, Supplier<Evidence> evidence) {
    firstOfEach.computeIfAbsent(new Case<>(stretch, premise), none -> evidence.get());
  }

  Optional<Evidence> first(Predicate<P> holds) {
    return firstOfEach.entrySet().stream()
        .filter(each -> each.getKey().stretch.fate() == Stretch.Fate.SURVIVED)
        .filter(each -> holds.test(each.getKey().premise))
        .map(Map.Entry::getValue)
        .findFirst();
  }
}
