package dev.tidemark.query;

import dev.tidemark.query.mutants.MutatedQuery;
import dev.tidemark.query.sql.Program;
import dev.tidemark.spec.Latitudes;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.workload.SceneEvents;
import dev.tidemark.workload.aim.Constants;
import dev.tidemark.workload.aim.Variation;
import dev.tidemark.workload.mutants.Mutants;
import dev.tidemark.workload.mutants.Rows;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The mutants of a contract's queries. */
public final class QueryMutants implements Mutants {
  private record Planted(String output, MutatedQuery mistake) {}

  private record Mutant(String output, String name, String sql, Program program) {}

  private final Spec spec;
  private final Map<String, Query> queries = new LinkedHashMap<>();
  private final Runnable onStep;
  private final List<Mutant> mutants = new ArrayList<>();
  private final List<String> notMeasured = new ArrayList<>();

  /**
   * @param queries by output
   * @param onStep tells a watchdog that the work is getting on
   */
  public QueryMutants(Spec spec, Map<String, Query> queries, Runnable onStep) {
    this.spec = spec;
    // A planner drops what a query does with nulls in a column that it takes to have none.
    Contract widest =
        Latitudes.withNullsIn(
            Variation.neverNull(spec.contract(), Constants.in(spec.contract())), spec.contract());
    queries.forEach((output, query) -> this.queries.put(output, query.over(widest.inputs())));
    this.onStep = onStep;
    List<Planted> all = new ArrayList<>();
    for (String output : queries.keySet()) {
      String sql = Objects.requireNonNull(queryOf(output).output().query());
      if (queryOf(output).means(() -> MutatedQuery.respelled(sql))) {
        MutatedQuery.allOf(sql).forEach(mistake -> all.add(new Planted(output, mistake)));
        MutatedQuery.partsWithoutMutantsIn(sql)
            .forEach(part -> notMeasured.add(part + " in the query of " + output));
      } else {
        notMeasured.add("the query of " + output + ", since Calcite cannot spell it again");
      }
    }
    notMeasured.addAll(Mutants.beyondTheSampleOf(all.size()));
    Set<List<String>> spelled = new HashSet<>();
    Mutants.sampleOf(all).forEach(planted -> add(planted, spelled));
  }

  private void add(Planted planted, Set<List<String>> spelled) {
    for (Supplier<String> spelling : planted.mistake.spellings()) {
      onStep.run();
      try {
        String sql = spelling.get();
        if (spelled.add(List.of(planted.output, sql))) {
          String name =
              Mutants.nameOf(
                  planted.mistake.right(),
                  planted.mistake.wrong(),
                  "the query of " + planted.output);
          mutants.add(new Mutant(planted.output, name, sql, queryOf(planted.output).compile(sql)));
          return;
        }
      } catch (RuntimeException | AssertionError noQuery) {
        // No job could have this mistake, as when a type no longer fits.
      }
    }
  }

  @Override
  public List<String> names() {
    return mutants.stream().map(Mutant::name).toList();
  }

  @Override
  public List<String> notMeasured() {
    return notMeasured;
  }

  @Override
  public Contract contractOf(int mutant) {
    Mutant own = mutants.get(mutant);
    Map<String, Contract.Output> outputs = new LinkedHashMap<>(spec.contract().outputs());
    outputs.computeIfPresent(
        own.output, (name, output) -> output.withQuery(own.sql, output.spelling()));
    return spec.contract().withOutputs(outputs);
  }

  /** One mutant's whole query, which a script could have. */
  public String sqlOf(int mutant) {
    return mutants.get(mutant).sql;
  }

  @Override
  public Supplier<BitSet> toldApartBy(SceneEvents scene, BitSet asked) {
    TrueEvents events = new TrueEvents(spec.contract(), scene.workload(), onStep);
    return () -> {
      BitSet told = new BitSet();
      try {
        for (String output : queries.keySet()) {
          // The job gets these events too, so no query may fail on them.
          List<List<@Nullable Object>> values = valuesOf(output, queryOf(output).program, events);
          Rows right = rowsOf(output, values);
          if (right.lacksAKey() && !scene.nulled().isEmpty()) {
            // A sink refuses such a row, and so no right job could pass.
            return new BitSet();
          }
          int[] own =
              asked.stream().filter(each -> mutants.get(each).output.equals(output)).toArray();
          Rows reversed = null;
          for (int mutant : own) {
            List<List<@Nullable Object>> theirs = valuesOrNone(mutants.get(mutant), events, values);
            if (theirs == null) {
              told.set(mutant);
              continue;
            } else if (theirs.equals(values)) {
              continue;
            }
            Rows wrong = rowsOf(output, theirs);
            if (wrong.differFrom(right, right)) {
              reversed =
                  reversed != null
                      ? reversed
                      : rowsOf(
                          output, valuesOf(output, queryOf(output).program, events.reversed()));
              told.set(mutant, wrong.differFrom(right, reversed));
            }
          }
        }
        return told;
      } catch (SQLException unfit) {
        return new BitSet();
      }
    };
  }

  @Override
  public BooleanSupplier admit(SceneEvents scene) {
    TrueEvents events = new TrueEvents(spec.contract(), scene.workload(), onStep);
    return () -> {
      try {
        for (String output : queries.keySet()) {
          if (rowsOf(output, valuesOf(output, queryOf(output).program, events)).lacksAKey()) {
            return false;
          }
        }
        return true;
      } catch (SQLException unfit) {
        return false;
      }
    };
  }

  /** It is null if the mutant throws, as a job with its mistake would. */
  private @Nullable List<List<@Nullable Object>> valuesOrNone(
      Mutant mutant, TrueEvents events, List<List<@Nullable Object>> ifTooMany) {
    try {
      return valuesOf(mutant.output, mutant.program, events);
    } catch (SQLException thrown) {
      return thrown.getCause() instanceof Rows.TooMany ? ifTooMany : null;
    }
  }

  private List<List<@Nullable Object>> valuesOf(String output, Program program, TrueEvents events)
      throws SQLException {
    List<List<@Nullable Object>> all = new ArrayList<>();
    queryOf(output)
        .run(
            program,
            events,
            values -> {
              Rows.requireRoomAfter(all.size());
              all.add(values);
            });
    return all;
  }

  private Rows rowsOf(String output, List<List<@Nullable Object>> values) throws SQLException {
    Query query = queryOf(output);
    Rows rows = new Rows(query.output());
    try {
      values.forEach(row -> rows.add(query.flat(row, spec.pipeline().hasTable(output))));
    } catch (RuntimeException unwritable) {
      throw new SQLException(unwritable);
    }
    return rows;
  }

  private Query queryOf(String output) {
    return Objects.requireNonNull(queries.get(output));
  }
}
