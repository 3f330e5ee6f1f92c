package dev.tidemark.generator.sweep;

import dev.tidemark.generator.contracts.Contract;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.mutations.Beyond;
import dev.tidemark.generator.mutations.Mutant;
import dev.tidemark.generator.shapes.Shape;
import dev.tidemark.generator.steps.Grammar;
import dev.tidemark.verdict.Shortcuts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A job or one of its mutants, under one contract.
 *
 * @param mutant null for the right job
 * @param shape null for the plainest
 */
public record Case(
    Job job, Contract contract, @Nullable Mutant mutant, Origin origin, @Nullable Shape shape) {
  /** Each right job comes before its mutants. Those that a contract cannot see are left out. */
  public static List<Case> of(long seed) {
    List<Case> cases = underEachContract(Grammar.draw(seed), null);
    cases.addAll(fromLogs(cases, seed));
    return cases;
  }

  /** The same, for each other way in which the job can be written. */
  public static List<Case> inOtherShapes(long seed) {
    Job job = Grammar.draw(seed);
    return Shape.of(job).stream()
        .flatMap(shape -> underEachContract(shape.habit().requirement(job), shape).stream())
        .toList();
  }

  private static List<Case> underEachContract(Job job, @Nullable Shape shape) {
    List<Case> cases = new ArrayList<>();
    for (Contract contract : Contract.values()) {
      if (contract.state(job).isPresent()
          && (shape == null || shape.habit().canBeStatedBy(contract, job))) {
        cases.add(new Case(job, contract, null, Origin.GENERATED, shape));
        Mutant.of(job).stream()
            .filter(mutant -> Beyond.limit(contract, mutant).orElse(null) != Beyond.Limit.UNSEEN)
            .forEach(mutant -> cases.add(new Case(job, contract, mutant, Origin.GENERATED, shape)));
      }
    }
    return cases;
  }

  /** Those of one contract again, with trades that a file holds, and that another job writes. */
  private static List<Case> fromLogs(List<Case> generated, long seed) {
    List<Contract> contracts = generated.stream().map(Case::contract).distinct().toList();
    List<Case> cases = new ArrayList<>();
    for (Origin origin :
        contracts.isEmpty() ? List.<Origin>of() : List.of(Origin.RECORDED, Origin.CHAINED)) {
      Contract drawn = contracts.get(Math.floorMod(seed + cases.size(), contracts.size()));
      Job job = generated.get(0).job;
      generated.stream()
          .filter(each -> each.contract == drawn)
          .forEach(each -> cases.add(new Case(job, drawn, each.mutant, origin, null)));
      if (origin == Origin.CHAINED) {
        Relay.mutants(job).forEach(mutant -> cases.add(new Case(job, drawn, mutant, origin, null)));
      }
    }
    return cases;
  }

  /** Whether its contract lets nothing be late. */
  boolean isPunctual() {
    return contract == Contract.COMPARE || contract == Contract.QUERY;
  }

  Case rightJob() {
    return new Case(job, contract, null, origin, shape);
  }

  /** Such as {@code stages}, {@code stages.drop} or {@code stages-batches.drop}. */
  public String kind() {
    return contract
        + origin.suffix()
        + (shape == null ? "" : "-" + shape)
        + (mutant == null ? "" : "." + mutant.name());
  }

  public String name() {
    return job.seed() + "/" + kind();
  }

  /** Each job has trials of its own. The right one begins without shortcuts, a mutant with them. */
  long firstSeed() {
    return job.seed() * 8 * Shortcuts.PERIOD + (mutant == null ? 0 : 1);
  }

  Map<String, Object> spec() {
    Job plain = mutant == null ? job : mutant.job();
    return contract
        .state(job)
        .orElseThrow()
        .specOf(shape == null ? plain : shape.rewrite(plain, job));
  }
}
