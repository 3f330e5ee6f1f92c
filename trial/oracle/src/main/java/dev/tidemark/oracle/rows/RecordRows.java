package dev.tidemark.oracle.rows;

import static dev.tidemark.api.contract.SequentialModel.Outputs.TOMBSTONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.oracle.records.UpsertTopic;
import dev.tidemark.spec.Cell;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.RecordFields;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.workload.Envelope;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The Kafka records of one output, under a contract with no window. A key or a header is compared
 * as a field of its row: always with a run without faults, and with a model if the model emits it.
 * One that the spec says is a field's value or a constant is held to that.
 */
final class RecordRows {
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,30}(\\.\\d{1,30})?");

  private final Map<String, String> formulas;
  private final boolean comparesAll;
  private final List<String> keyFields;
  private final FieldNames naming;
  private final Findings findings;
  private final UpsertTopic topic;
  private final Map<Long, Map<String, Object>> identitiesByRecordKey = new HashMap<>();

  RecordRows(Spec spec, Contract.Output output, FieldNames naming, Findings findings) {
    this.naming = naming;
    this.findings = findings;
    formulas = RecordFields.formulas(output);
    comparesAll = spec.contract().basis() == Contract.Basis.FAULT_FREE && output.query() == null;
    keyFields = naming.keyOf(output);
    topic = new UpsertTopic(spec.assume(), UpsertTopic.Identities.DISTINCT, findings, null);
  }

  void liesInATable() {
    topic.liesInATable();
  }

  /** Whether a record is nothing but its value, and the contract asks for no more. */
  boolean isBare(Envelope record) {
    return record.key() == null
        && record.headers().isEmpty()
        && !record.tombstone()
        && formulas.isEmpty()
        && keyFields.isEmpty();
  }

  /** The row as it is compared. An upsert's tombstone has the key of the row that it deletes. */
  Map<String, Object> fieldsOf(Map<String, Object> value, Envelope record) {
    Map<String, String> inRecord = record.fields();
    Map<String, Object> row = new TreeMap<>(record.tombstone() ? Map.of(TOMBSTONE, true) : value);
    inRecord.forEach(
        (name, text) -> {
          String formula = formulas.getOrDefault(name, "");
          if (comparesAll ? !formula.equals(Cell.IGNORED) : formula.equals(RecordFields.BY_MODEL)) {
            row.put(name, text);
          }
        });
    if (record.tombstone()) {
      row.putAll(identitiesByRecordKey.getOrDefault(UpsertTopic.hash(record), Map.of()));
    }
    return row;
  }

  /** Takes a committed row, as {@link #fieldsOf} gave it. */
  void check(Map<String, Object> row, Envelope record, Function<String, Evidence> where) {
    Function<String, Evidence> about =
        message -> where.apply(message).actual(UpsertTopic.describe(row, record));
    if (record.tombstone()) {
      topic.free(record, about);
      return;
    }
    Map<String, String> inRecord = record.fields();
    formulas.forEach(
        (name, formula) -> {
          if (!formula.equals(Cell.IGNORED) && !formula.equals(RecordFields.BY_MODEL)) {
            require(name, valueOf(formula, row), inRecord.get(name), about);
          }
        });
    if (!keyFields.isEmpty()) {
      Map<String, Object> identity = new TreeMap<>(row);
      identity
          .keySet()
          .removeIf(
              name -> keyFields.stream().noneMatch(key -> RowTable.holds(key, naming.of(name))));
      if (record.key() != null) {
        identitiesByRecordKey.put(UpsertTopic.hash(record), identity);
      }
      long hash = UpsertTopic.hash(identity.toString().getBytes(UTF_8));
      topic.add(new UpsertTopic.Identity(hash, 0, 0), row.hashCode(), record, about);
    }
  }

  private static @Nullable Object valueOf(String formula, Map<String, Object> row) {
    if (formula.length() >= 2 && formula.startsWith("'") && formula.endsWith("'")) {
      return formula.substring(1, formula.length() - 1);
    }
    return NUMBER.matcher(formula).matches() ? formula : row.get(formula);
  }

  private void require(
      String name,
      @Nullable Object expected,
      @Nullable String actual,
      Function<String, Evidence> about) {
    boolean agrees =
        expected instanceof BigDecimal number && actual != null && NUMBER.matcher(actual).matches()
            ? number.compareTo(new BigDecimal(actual)) == 0
            : Objects.equals(Objects.toString(expected, null), actual);
    if (!agrees) {
      findings.add(
          FindingKind.WRONG_TOTAL,
          () ->
              about
                  .apply("A record's key or header is not what the contract says.")
                  .expected(name + "=" + expected));
    }
  }
}
