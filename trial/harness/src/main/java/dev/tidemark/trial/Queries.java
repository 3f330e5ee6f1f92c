package dev.tidemark.trial;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.oracle.compare.Comparison;
import dev.tidemark.oracle.compare.Observed;
import dev.tidemark.oracle.compare.QueriedRows;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.oracle.rows.RowTexts;
import dev.tidemark.query.JobCode;
import dev.tidemark.query.MetConditions;
import dev.tidemark.query.Query;
import dev.tidemark.query.QueryMutants;
import dev.tidemark.query.Together;
import dev.tidemark.query.TrueEvents;
import dev.tidemark.query.sql.Release;
import dev.tidemark.spec.Edge;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.times.CopiedTime;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Scope;
import dev.tidemark.workload.aim.QuerySketch;
import dev.tidemark.workload.events.Relations;
import dev.tidemark.workload.events.Workload;
import dev.tidemark.workload.mutants.Mutants;
import dev.tidemark.workload.rows.PredictedRows;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The queries of a contract's outputs. Only those that call the job's functions run in its sandbox.
 */
final class Queries {
  // The most rows that a trial's queries may work on. That is some minutes at full size, where a
  // job that made as many rows would take most of an hour.
  private static final long ROWS_IN_ANY_TRIAL = 1_000_000_000;
  private static final long ROWS_PER_EVENT = 1_000;

  private final Map<String, Query> byOutput = new LinkedHashMap<>();
  final Release release;
  private @Nullable Contract written;

  /**
   * @param sqlRelease the Flink that plans the job's own SQL, whose meaning the queries then have
   */
  Queries(Spec spec, @Nullable String sqlRelease, Sandbox sandbox) {
    Contract contract = spec.contract();
    written = contract;
    release = Release.of(sqlRelease);
    JobCode job =
        work ->
            sandbox.runTrial(
                0,
                () -> 0,
                code -> {
                  work.run();
                  return true;
                });
    contract.queried().forEach(name -> byOutput.put(name, new Query(contract, name, job, release)));
  }

  private Queries(Release release) {
    this.release = release;
  }

  boolean areOf(Contract contract) {
    return contract.equals(written);
  }

  /** Those of another contract of the same job. They can call none of its functions. */
  Queries of(Contract other) {
    Queries its = new Queries(release);
    other
        .queried()
        .forEach(name -> its.byOutput.put(name, new Query(other, name, JobCode.NONE, release)));
    return its;
  }

  /**
   * By output. It is empty if a query fails on these events.
   *
   * @param completion is given each row with the name of its output, and may add to it
   */
  Optional<Map<String, RowTable>> rowsOn(
      TrueEvents events,
      Spec spec,
      RowTexts texts,
      BiConsumer<Map<String, Object>, String> completion) {
    Map<String, RowTable> rows = new LinkedHashMap<>();
    try {
      for (var answer : askForRows(new Together(events), spec, texts, completion).entrySet()) {
        rows.put(answer.getKey(), answer.getValue().get());
      }
      return Optional.of(rows);
    } catch (SQLException failed) {
      return Optional.empty();
    }
  }

  private Map<String, Together.Answer<RowTable>> askForRows(
      Together seed,
      Spec spec,
      RowTexts texts,
      BiConsumer<Map<String, Object>, String> completion) {
    Map<String, Together.Answer<RowTable>> answers = new LinkedHashMap<>();
    byOutput.forEach(
        (name, query) ->
            answers.put(
                name,
                seed.rowsOf(
                    query,
                    spec.pipeline().hasTable(name),
                    () -> new RowTable(spec, name, texts),
                    table ->
                        row -> {
                          completion.accept(row, name);
                          table.add(row, table.size(), null);
                        })));
    return answers;
  }

  /** The same queries, on the inputs of a scene. */
  Queries over(Contract contract) {
    Queries same = new Queries(release);
    byOutput.forEach((name, query) -> same.byOutput.put(name, query.over(contract.inputs())));
    return same;
  }

  /** The spec, with the opaque fields ignored of which no query says anything. */
  Spec settle(Spec spec) {
    Map<String, Contract.Output> outputs = new LinkedHashMap<>(spec.contract().outputs());
    byOutput.forEach((name, query) -> outputs.put(name, query.output()));
    return spec.withContract(spec.contract().withOutputs(outputs));
  }

  /** By output, the fields that are copies of opaque ones. */
  Map<String, List<String>> copied() {
    Map<String, List<String>> copied = new LinkedHashMap<>();
    byOutput.forEach((name, query) -> copied.put(name, query.copied()));
    return copied;
  }

  Map<String, QuerySketch> sketches(Spec spec) {
    Map<String, QuerySketch> sketches = new LinkedHashMap<>();
    byOutput.forEach(
        (name, query) ->
            sketches.put(name, query.sketch(spec.workload().mayHave(Edge.MET_CONDITIONS))));
    return sketches;
  }

  Mutants mutants(Spec spec, Runnable onStep) {
    return new QueryMutants(spec, byOutput, onStep);
  }

  boolean callTheJob() {
    return byOutput.values().stream().anyMatch(Query::callsTheJob);
  }

  /** Empty if the output has no query. */
  Optional<Map<String, CopiedTime>> copiedTimes(String output) {
    return Optional.ofNullable(byOutput.get(output)).map(Query::copiedTimes);
  }

  /**
   * @param without makes the events again, and leaves out those with some ids
   * @param met is told which conditions the events put to the test
   */
  Comparison.Result judge(
      Spec spec,
      Observed run,
      TrueEvents events,
      Function<BiPredicate<Workload, Long>, TrueEvents> without,
      RowTexts texts,
      MetConditions met) {
    long mostRows = ROWS_IN_ANY_TRIAL + ROWS_PER_EVENT * spec.workload().events();
    Together seed = new Together(events.allowing(mostRows));
    var answers = askForRows(seed, spec, texts, (row, name) -> {});
    byOutput.values().stream()
        .map(query -> query.observe(seed, met))
        .toList()
        .forEach(Runnable::run);
    Map<String, RowTable> right = new LinkedHashMap<>();
    for (var answer : answers.entrySet()) {
      String name = answer.getKey();
      try {
        right.put(name, answer.getValue().get());
      } catch (SQLException e) {
        return new Comparison.Result(
            List.of(), "the query of '%s' failed: %s".formatted(name, e.getMessage()));
      }
    }
    // A rerun costs what the first run did, and one that stopped would lose an excuse.
    events.allowing(Long.MAX_VALUE);
    QueriedRows.Reruns reruns =
        new QueriedRows.Reruns() {
          @Override
          public Optional<RowTable> rows(String name, QueriedRows.Reading reading) {
            try {
              return Optional.of(rowsOf(queryOf(name), spec, name, eventsOf(reading), texts));
            } catch (SQLException e) {
              return Optional.empty();
            }
          }

          @Override
          public Optional<RowTable> without(
              String name, QueriedRows.Reading reading, LongPredicate ids) {
            TrueEvents rest = without.apply((workload, id) -> ids.test(id));
            try {
              return Optional.of(
                  rowsOf(
                      queryOf(name),
                      spec,
                      name,
                      reading == QueriedRows.Reading.REVERSED ? rest.reversed() : rest,
                      texts));
            } catch (SQLException e) {
              return Optional.empty();
            }
          }

          @Override
          public Optional<RowTable> closedBy(
              String name, QueriedRows.Reading reading, long watermark) {
            return queryOf(name)
                .ofWindowsClosedBy(watermark)
                .map(part -> rowsOfPart(part, spec, name, eventsOf(reading), texts));
          }

          @Override
          public NavigableSet<Long> dueTimes(String name) {
            try {
              return queryOf(name).dueTimes(events);
            } catch (SQLException e) {
              throw new IllegalStateException("a query gave its rows, and not their times", e);
            }
          }

          @Override
          public Optional<RowTable> withoutTies(String name) {
            try {
              return Optional.of(rowsOf(queryOf(name).withoutTies(), spec, name, events, texts));
            } catch (SQLException e) {
              return Optional.empty();
            }
          }

          @Override
          public boolean neverDeletes(String name) {
            return queryOf(name).neverDeletes();
          }

          private TrueEvents eventsOf(QueriedRows.Reading reading) {
            return switch (reading) {
              case AS_SENT -> events;
              case REVERSED -> events.reversed();
              case WITHOUT_RESENDS -> without.apply(Relations::isResend);
            };
          }
        };
    return QueriedRows.judge(spec, run, right, reruns);
  }

  /** As coverage cells. */
  List<String> gaps() {
    Scope.Gap untimed =
        GapKind.NO_DEADLINE.of(
            "how soon a row is written",
            "a query that does not go by event time cannot tell when one is due");
    return byOutput.values().stream().allMatch(Query::saysWhenRowsAreDue)
        ? List.of()
        : new Scope(List.of(), List.of(untimed), null).cells();
  }

  /** Shows the queries' rows, and judges none. */
  void predict(Spec spec, TrueEvents events, PredictedRows predicted) {
    List<String> names = List.copyOf(spec.contract().outputs().keySet());
    byOutput.forEach(
        (name, query) -> {
          try {
            query.run(
                events,
                spec.pipeline().hasTable(name),
                row -> predicted.add(names.indexOf(name), row));
          } catch (SQLException failedOnTheseFewEvents) {
            // It then says nothing of their order.
          }
        });
  }

  private Query queryOf(String output) {
    return Objects.requireNonNull(byOutput.get(output));
  }

  private static RowTable rowsOfPart(
      Query part, Spec spec, String name, TrueEvents events, RowTexts texts) {
    try {
      return rowsOf(part, spec, name, events, texts);
    } catch (SQLException e) {
      throw new IllegalStateException("a query failed on some windows, and not on all", e);
    }
  }

  private static RowTable rowsOf(
      Query query, Spec spec, String name, TrueEvents events, RowTexts texts) throws SQLException {
    RowTable rows = new RowTable(spec, name, texts);
    query.run(events, spec.pipeline().hasTable(name), row -> rows.add(row, rows.size(), null));
    return rows;
  }
}
