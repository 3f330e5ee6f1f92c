package dev.tidemark.workload;

import dev.tidemark.spec.Cell;
import dev.tidemark.spec.Contract;
import dev.tidemark.workload.format.Copies;
import dev.tidemark.workload.format.ExpectedRows;
import dev.tidemark.workload.format.Formats;
import dev.tidemark.workload.format.OpaqueFields;
import dev.tidemark.workload.format.WholeReader;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * In a row that has formulas and stands for one event, the copies of that event's opaque fields.
 */
final class OpaqueCells {
  private final Map<String, String> sources;
  private final List<String> names;
  private final Workload workload;
  private final Event event;
  private final Map<Integer, OpaqueFields> inputs = new HashMap<>();
  private final @Nullable WholeReader reader;
  private final ExpectedRows right;
  private Map<String, Object> actual = Map.of();

  /**
   * @param sources for each such field of the row, the event's
   */
  OpaqueCells(
      Contract contract,
      String name,
      Map<String, String> sources,
      Formats formats,
      Workload workload) {
    this.sources = sources;
    this.workload = workload;
    names = List.copyOf(sources.keySet());
    event = workload.newEvent();
    Contract.Output stated = Objects.requireNonNull(contract.outputs().get(name));
    Map<String, String> ignored = new LinkedHashMap<>(stated.fields());
    ignored.values().removeIf(formula -> !formula.equals(Cell.IGNORED));
    Contract.Output output =
        new Contract.Output(
            stated.holds(),
            stated.guarantee(),
            stated.wire(),
            ignored,
            Map.of(),
            0,
            null,
            null,
            null,
            null,
            null);
    Copies copies = new Copies(contract, output, names);
    reader = names.isEmpty() ? null : formats.wholeReader(name, output, copies);
    right = new ExpectedRows(output, copies);
  }

  boolean isEmpty() {
    return reader == null;
  }

  void read(byte[] bytes, int offset, int length) {
    if (reader != null) {
      actual = reader.read(bytes, offset, length);
    }
  }

  /** The first of them in which the row in hand is not an event's, or -1. */
  int firstDifference(long id) {
    Map<String, Object> expected = expected(id);
    for (int cell = 0; cell < names.size(); cell++) {
      if (!Objects.equals(expected.get(names.get(cell)), actual.get(names.get(cell)))) {
        return cell;
      }
    }
    return -1;
  }

  Map<String, Object> withActual(Map<String, Object> fields) {
    return with(fields, actual);
  }

  Map<String, Object> withExpected(Map<String, Object> fields, long id) {
    return with(fields, expected(id));
  }

  private Map<String, Object> with(Map<String, Object> fields, Map<String, Object> copies) {
    names.stream().filter(copies::containsKey).forEach(name -> fields.put(name, copies.get(name)));
    return fields;
  }

  private Map<String, Object> expected(long id) {
    workload.load(id, event);
    OpaqueFields fields = inputs.computeIfAbsent(EventIds.input(id), workload::opaqueFields);
    List<OpaqueFields.Content> contents = fields.of(event.version, event.values);
    Map<String, Object> row = new HashMap<>();
    sources.forEach((name, source) -> row.put(name, contents.get(fields.indexOf(source))));
    return right.flat(row);
  }
}
