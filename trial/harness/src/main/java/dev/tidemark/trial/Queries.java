package dev.tidemark.trial;

import dev.tidemark.oracle.compare.Comparison;
import dev.tidemark.oracle.compare.Observed;
import dev.tidemark.oracle.compare.QueriedRows;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.oracle.rows.RowTexts;
import dev.tidemark.query.Query;
import dev.tidemark.query.TrueEvents;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.CopiedTime;
import dev.tidemark.spec.Spec;
import dev.tidemark.workload.aim.QuerySketch;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The queries of a contract's outputs. Calcite runs outside the trial, on the real JDK. */
final class Queries {
  private final Map<String, Query> byOutput = new LinkedHashMap<>();

  Queries(Contract contract) {
    contract.queried().forEach(name -> byOutput.put(name, new Query(contract, name)));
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

  Map<String, QuerySketch> sketches() {
    Map<String, QuerySketch> sketches = new LinkedHashMap<>();
    byOutput.forEach((name, query) -> sketches.put(name, query.sketch()));
    return sketches;
  }

  /** Empty if the output has no query. */
  Optional<Map<String, CopiedTime>> copiedTimes(String output) {
    return Optional.ofNullable(byOutput.get(output)).map(Query::copiedTimes);
  }

  Comparison.Result judge(Spec spec, Observed run, TrueEvents events, RowTexts texts) {
    Map<String, RowTable> right = new LinkedHashMap<>();
    for (var query : byOutput.entrySet()) {
      String name = query.getKey();
      try {
        right.put(name, rowsOf(query.getValue(), spec, name, events, texts));
      } catch (SQLException e) {
        return new Comparison.Result(
            List.of(), "the query of '%s' failed: %s".formatted(name, e.getMessage()));
      }
    }
    return QueriedRows.judge(
        spec,
        run,
        right,
        (name, watermark) ->
            Objects.requireNonNull(byOutput.get(name))
                .ofWindowsClosedBy(watermark)
                .map(part -> rowsOfPart(part, spec, name, events, texts)));
  }

  private static RowTable rowsOfPart(
      Query part, Spec spec, String name, TrueEvents events, RowTexts texts) {
    try (part) {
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
