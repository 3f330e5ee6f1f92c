package dev.tidemark.generator.mutations;

import static dev.tidemark.generator.contracts.Contract.COMPARE;
import static dev.tidemark.generator.contracts.Contract.MODEL;
import static dev.tidemark.generator.contracts.Contract.QUERY;
import static dev.tidemark.generator.contracts.Contract.STAGES;

import dev.tidemark.generator.contracts.Contract;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Sink;
import dev.tidemark.generator.steps.Deduplication;
import dev.tidemark.generator.steps.RunningTotal;
import dev.tidemark.generator.steps.Window;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The one table of the mistakes that a contract does not claim to fail, each with the reason. */
public record Beyond(
    Set<Contract> contracts,
    Predicate<String> mutations,
    Predicate<Job> jobs,
    Limit limit,
    String reason) {

  /** What becomes of such a mistake. */
  public enum Limit {
    /** The run may pass. */
    UNSEEN,
    /** The run need not fail, but it must not pass. */
    UNDECIDED
  }

  private static final String DELETES_NOTHING =
      "No row is updated, and a tombstone before a key's first row deletes nothing.";

  private static final List<Beyond> TABLE =
      List.of(
          new Beyond(
              Set.of(COMPARE),
              name ->
                  !Set.of("weak-sink", "unsaved-state", "reorder", "delete-first", "slow-watermark")
                      .contains(name),
              job -> true,
              Limit.UNSEEN,
              "The job is wrong in the same way without faults."),
          new Beyond(
              Set.of(Contract.values()),
              "repeat"::equals,
              job -> job.sink().guarantee() == Sink.Guarantee.AT_LEAST_ONCE,
              Limit.UNSEEN,
              "An at-least-once output may repeat a row."),
          new Beyond(
              Set.of(QUERY), "lateness"::equals, job -> true, Limit.UNSEEN, "Nothing is late."),
          new Beyond(
              Set.of(QUERY),
              "delete-first"::equals,
              job ->
                  neverUpdates(job)
                      && (job.has(Deduplication.class)
                          || job.has(Job.Join.class)
                          || job.steps().stream().filter(Window.class::isInstance).count() > 1),
              Limit.UNSEEN,
              DELETES_NOTHING),
          new Beyond(
              Set.of(MODEL, COMPARE),
              "delete-first"::equals,
              Beyond::neverUpdates,
              Limit.UNSEEN,
              DELETES_NOTHING),
          new Beyond(
              Set.of(QUERY),
              "delay"::equals,
              job -> !job.has(Window.class) || job.has(Deduplication.class),
              Limit.UNDECIDED,
              "A query says when a row is due only if all its groups keep to one window."),
          new Beyond(
              Set.of(STAGES),
              "delay"::equals,
              job ->
                  Stream.of(Window.class, RunningTotal.class, Job.Join.class).noneMatch(job::has),
              Limit.UNDECIDED,
              "No stage goes by event time, so none says when a row is due."));

  private static boolean neverUpdates(Job job) {
    return job.first(Window.class).filter(window -> window.latenessMillis() == 0).isPresent();
  }

  /** Empty if the contract must fail the mistake. */
  public static Optional<Limit> limit(Contract contract, Mutant mutant) {
    return TABLE.stream()
        .filter(row -> row.contracts.contains(contract))
        .filter(row -> row.mutations.test(mutant.name()) && row.jobs.test(mutant.job()))
        .map(Beyond::limit)
        .findFirst();
  }
}
