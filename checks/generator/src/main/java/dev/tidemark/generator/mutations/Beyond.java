package dev.tidemark.generator.mutations;

import static dev.tidemark.generator.contracts.Contract.COMPARE;
import static dev.tidemark.generator.contracts.Contract.QUERY;

import dev.tidemark.generator.contracts.Contract;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Sink;
import dev.tidemark.generator.steps.Window;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The one table of the mistakes that a contract does not claim to see, each with the reason. */
public final class Beyond {
  private record Row(
      Set<Contract> contracts, Predicate<String> mutations, Predicate<Job> jobs, String reason) {}

  private static final List<Row> TABLE =
      List.of(
          new Row(
              Set.of(COMPARE),
              name -> !Set.of("weak-sink", "unsaved-state").contains(name),
              job -> true,
              "The job is wrong in the same way without faults."),
          new Row(
              Set.of(Contract.values()),
              "repeat"::equals,
              job -> job.sink().guarantee() == Sink.Guarantee.AT_LEAST_ONCE,
              "An at-least-once output may repeat a row."),
          new Row(Set.of(QUERY), "lateness"::equals, job -> true, "Nothing is late."),
          new Row(
              Set.of(QUERY),
              Set.of("reorder", "delete-first")::contains,
              job -> true,
              "A query gives the rows in the end, with no order and no history."),
          new Row(
              Set.of(QUERY),
              "delay"::equals,
              job -> job.first(Window.class).isEmpty(),
              "Only a window tells a query when a row is due."));

  private Beyond() {}

  /** Empty if the contract must see the mistake. */
  public static Optional<String> why(Contract contract, Mutant mutant) {
    return TABLE.stream()
        .filter(row -> row.contracts.contains(contract))
        .filter(row -> row.mutations.test(mutant.name()) && row.jobs.test(mutant.job()))
        .map(Row::reason)
        .findFirst();
  }
}
