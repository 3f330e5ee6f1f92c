package dev.tidemark.generator.mutations;

import static dev.tidemark.generator.contracts.Contract.MODEL;

import dev.tidemark.generator.contracts.Contract;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Step;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A job with one mistake.
 *
 * @param shows whether the mistake has changed a trial's rows, given the right job's and then its
 *     own. This goes by the rows alone, and never by a verdict.
 */
public record Mutant(
    String name, Job job, Step.Boundary boundary, BiPredicate<Committed, Committed> shows) {

  private static final List<Function<Job, Stream<Mutant>>> MUTATIONS =
      List.of(
          Mutant::ofSteps,
          Slip::mutants,
          Reorder::mutants,
          Delay::mutants,
          WeakSink::mutants,
          Timing::mutants);

  /** All the mistakes that this job can make. */
  public static List<Mutant> of(Job right) {
    return MUTATIONS.stream().flatMap(mutation -> mutation.apply(right)).toList();
  }

  private static Stream<Mutant> ofSteps(Job right) {
    return right.steps().stream()
        .flatMap(
            step ->
                step.variants(right).stream()
                    .map(
                        twin ->
                            new Mutant(
                                twin.name(),
                                right.replacing(step, twin.step()),
                                twin.boundary(),
                                Committed::differsFrom)));
  }

  /**
   * Whether a pass is wrong though no row has changed, since the contract shows a boundary that the
   * trials had to reach. A model's thresholds are in its code, where nothing can aim at them.
   */
  public boolean mustBeReachedUnder(Contract contract) {
    return boundary == Step.Boundary.DURATION
        || (boundary == Step.Boundary.VALUE && contract != MODEL);
  }
}
