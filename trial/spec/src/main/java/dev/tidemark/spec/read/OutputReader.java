package dev.tidemark.spec.read;

import dev.tidemark.spec.avro.Column;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.Contract.Holds;
import dev.tidemark.spec.contract.Contract.Input;
import dev.tidemark.spec.contract.Contract.Output;
import dev.tidemark.spec.contract.OpaqueField;
import dev.tidemark.spec.contract.RecordFields;
import dev.tidemark.spec.contract.RowSpelling;
import dev.tidemark.spec.fields.Cell;
import dev.tidemark.spec.fields.Field;
import dev.tidemark.spec.fields.Mapping;
import dev.tidemark.spec.fields.Style;
import dev.tidemark.spec.fields.Wire;
import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.text.Nearest;
import dev.tidemark.spec.yaml.Node;
import dev.tidemark.verdict.Names;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the contract's outputs. What each holds follows from the keys that send records to it. */
public final class OutputReader {
  private static final int MAX_OUTPUTS = 16;

  private final Node contract;
  private final Node outputs;
  private final @Nullable Graph graph;
  private final Map<String, Input> inputs;
  private final Input main;
  private final Wire inputWire;
  private final boolean windowed;
  private final SpecFolder folder;
  private final Map<String, Holds> routed = new LinkedHashMap<>();

  public OutputReader(
      Node contract,
      @Nullable Graph graph,
      Map<String, Input> inputs,
      Input main,
      SpecFolder folder) {
    this.inputs = inputs;
    this.main = main;
    this.graph = graph;
    this.contract = contract;
    this.outputs = contract.at("outputs");
    this.inputWire = main.versions().get(0).wire();
    this.folder = folder;
    this.windowed = contract.at("window").given();
  }

  public Map<String, Output> read() {
    if (outputs.entries().size() > MAX_OUTPUTS) {
      throw outputs.error("a contract has at most " + MAX_OUTPUTS + " outputs");
    }
    if (windowed) {
      route(contract.at("window").at("late"), Holds.LATE, List.of(Contract.DROPPED));
    }
    if (graph != null) {
      graph
          .outputs()
          .forEach(
              (name, stream) -> {
                if (graph.originsOf(stream).stream()
                    .allMatch(origin -> origin.endsWith(Graph.LATE))) {
                  routed.put(name, Holds.LATE);
                }
              });
    }
    if (contract.at("join").given()) {
      route(contract.at("join").at("late"), Holds.LATE, List.of(Contract.DROPPED, Contract.USED));
    }
    for (Node input : contract.at("inputs").entries().values()) {
      route(input.at("unreadable"), Holds.UNREADABLE, List.of(Contract.DROPPED));
    }
    Map<String, Output> read = new LinkedHashMap<>();
    outputs
        .entries()
        .forEach((name, node) -> read.put(name, output(name, node, holds(name, node))));
    List<String> results =
        read.entrySet().stream()
            .filter(entry -> entry.getValue().holds() == Holds.RESULTS)
            .map(Map.Entry::getKey)
            .toList();
    if (!windowed && results.isEmpty()) {
      throw outputs.error("at least one output must hold results, or nothing would be checked");
    }
    if (windowed && results.size() != 1) {
      throw outputs.error(
          "exactly one output must hold the results, but found "
              + results
              + ". Name each other in a 'late' or 'unreadable' key, or give it 'holds: unchecked'");
    }
    return read;
  }

  private void route(Node target, Holds holds, List<String> words) {
    if (!target.present() || words.contains(target.text())) {
      return;
    }
    if (!outputs.entries().containsKey(target.text())) {
      List<String> valid = new ArrayList<>(outputs.entries().keySet());
      valid.addAll(words);
      throw target.error(Nearest.unknown("output", target.text(), valid));
    }
    if (routed.computeIfAbsent(target.text(), name -> holds) != holds) {
      throw target.error("'" + target.text() + "' cannot hold both late and unreadable records");
    }
  }

  private Holds holds(String name, Node node) {
    if (name.equals(Contract.DROPPED) || name.equals(Contract.USED)) {
      throw node.error("'" + name + "' has a meaning of its own, and cannot name an output");
    }
    Holds implied = routed.getOrDefault(name, Holds.RESULTS);
    Holds stated = node.at("holds").given() ? node.at("holds").as(Holds.class) : implied;
    if (stated != implied && (stated != Holds.UNCHECKED || implied != Holds.RESULTS)) {
      throw node.at("holds")
          .error("the contract's 'late' and 'unreadable' keys make it hold " + Names.of(implied));
    }
    return stated;
  }

  private Output output(String name, Node node, Holds holds) {
    WireReader reader = new WireReader(node, node.at("schema"), usualFormat(node), folder);
    Wire wire = reader.wire();
    if (wire.format() == Wire.Format.CODEC && wire.codec() == null) {
      wire = new Wire(wire.format(), null, inputWire.codec());
    }
    Map<String, String> fields = node.at("fields").map(Node::text);
    String stream = graph == null ? null : graph.outputs().get(name);
    if (graph == null && node.at("from").given()) {
      throw node.at("from").error("the contract has no 'stages'");
    }
    if (stream != null && fields.isEmpty() && wire.schema() == null) {
      fields.putAll(new GraphReader(contract).usualFields(stream));
    }
    if (windowed
        && holds == Holds.LATE
        && !node.at("fields").given()
        && wire.schema() == null
        && wire.format() == Wire.Format.JSON) {
      fields.putAll(fieldsOfLateEvents(name));
    }
    boolean formulas = windowed || graph != null;
    boolean read =
        holds == Holds.RESULTS || holds == Holds.LATE || (!formulas && holds == Holds.UNREADABLE);
    List<String> key = node.at("key").list(Node::text);
    if (node.at("filter").given() && !(windowed && holds == Holds.RESULTS)) {
      throw node.at("filter").error("only a window's results can be filtered");
    }
    if (windowed && !key.isEmpty()) {
      throw node.at("key").error("a window's rows replace each other by their key and window");
    }
    if (graph != null) {
      checkStreamRows(node, fields, stream != null && graph.unchecked(stream));
    } else if (!windowed) {
      checkWholeRows(node, key);
    }
    if (!read && !fields.isEmpty()) {
      throw node.at("fields").error("only results and late rows have their fields checked");
    }
    checkRecordFields(node, read);
    if (wire.format() == Wire.Format.AVRO && wire.schema() == null && !fields.isEmpty()) {
      throw node.error("plain Avro cannot be read without a 'schema'");
    }
    Map<String, Column> columns = reader.columns();
    if (wire.schema() != null) {
      node.at("fields").entries().forEach((field, place) -> requireColumn(field, place, columns));
      node.at("key").items().forEach(place -> requireColumn(place.text(), place, columns));
    }
    for (Column column : columns.values()) {
      boolean mentioned =
          fields.keySet().stream().anyMatch(field -> Cell.covers(field, column.name()));
      boolean completed = windowed || (stream != null && node.at("fields").given());
      if (completed && read && !mentioned && column.encoding() != Column.Encoding.RECORD) {
        if (windowed && holds == Holds.RESULTS) {
          throw node.at("fields")
              .error("give the schema's '" + column.name() + "' a formula, or 'ignored'");
        }
        fields.put(column.name(), usualFormula(name, column, node.at("fields")));
      }
    }
    return new Output(
        holds,
        node.at("guarantee").as(Contract.Guarantee.class),
        wire,
        fields,
        node.at("let").map(Node::text),
        node.at("tolerance").asDouble(),
        key.isEmpty() ? null : key,
        node.at("filter").textOrNull(),
        node.at("record-key").textOrNull(),
        node.at("headers").entries().isEmpty() ? null : node.at("headers").map(Node::text),
        query(node.at("query"), holds),
        order(node.at("order"), read),
        maxDelay(node),
        spelling(node),
        summed(node),
        writes(node));
  }

  /** A model or a query needs a row's fields, and plain Avro has none without a schema. */
  private Wire.Format usualFormat(Node output) {
    boolean predicted = contract.at("model").given() || output.at("query").given();
    return predicted && inputWire.format() == Wire.Format.AVRO && !output.at("schema").given()
        ? Wire.Format.JSON
        : inputWire.format();
  }

  private Contract.@Nullable Writes writes(Node output) {
    Node stated = output.at("writes");
    if (!stated.given()) {
      return null;
    }
    if (output.at("guarantee").as(Contract.Guarantee.class) != Contract.Guarantee.UPSERT
        || contract.at("compare").given()
        || contract.at("model").given()) {
      throw stated.error(
          "only an upsert under 'window' or 'stages' is told which updates to write");
    }
    return stated.as(Contract.Writes.class);
  }

  private @Nullable List<String> summed(Node output) {
    Node fields = output.at("summed");
    if (fields.items().isEmpty()) {
      return null;
    }
    if (!contract.at("compare").given()
        || output.at("guarantee").as(Contract.Guarantee.class) != Contract.Guarantee.EXACTLY_ONCE) {
      throw fields.error("rows are added up only under 'compare', in an exactly-once output");
    }
    if (output.at("record-key").given()
        || output.at("order").given()
        || !output.at("headers").entries().isEmpty()
        || !output.at("key-in-value").asBoolean()) {
      throw fields.error("a sum of rows has no record key, order or headers");
    }
    return fields.list(Node::text);
  }

  private @Nullable RowSpelling spelling(Node output) {
    RowSpelling spelling =
        new RowSpelling(
            output.at("times").map(time -> time.as(RowSpelling.Time.class)),
            output.at("key-in-value").asBoolean(),
            graph != null && output.at("format").given() && !output.at("fields").given()
                ? true
                : null);
    if (!spelling.times().isEmpty() && !output.at("query").given()) {
      throw output
          .at("times")
          .error("only a query's columns are spelled here. A formula says 'as'");
    }
    if (!spelling.keyInValue() && (windowed || graph != null)) {
      throw output
          .at("key-in-value")
          .error("fields in a record's key are read only under 'compare' or 'model'");
    }
    return spelling.equals(RowSpelling.USUAL) ? null : spelling;
  }

  private @Nullable Long maxDelay(Node output) {
    Node stated = output.at("max-delay");
    if (!stated.given()) {
      return null;
    }
    if (contract.at("compare").given() && !output.at("query").given()) {
      throw stated.error("a comparison cannot tell when a row is due. Give the output a 'query'");
    }
    if (graph == null
        && inputs.values().stream().allMatch(input -> input.watermarks().unstated())) {
      throw stated.error("it is measured by watermarks, and no input has any");
    }
    return stated.asLong();
  }

  private static Contract.@Nullable Order order(Node order, boolean read) {
    Contract.Order stated = order.given() ? order.as(Contract.Order.class) : null;
    if (stated == Contract.Order.BY_KEY && !read) {
      throw order.error("only results and late rows have their order checked");
    }
    return stated;
  }

  /** A column with no formula copies what has its name. An opaque one may be a partner's. */
  private String usualFormula(String output, Column column, Node fields) {
    String name = column.name();
    String same = "`" + name + "`";
    String stream = graph == null ? null : graph.outputs().get(output);
    if (column.holdsValue()) {
      return same;
    }
    if (graph == null || stream == null) {
      return OpaqueField.isIn(sendersOfLateEvents(output), name) ? same : Cell.IGNORED;
    }
    if (OpaqueField.prefixOf(inputs, graph, stream, name).isPresent()) {
      return same;
    }
    List<String> partners = OpaqueField.prefixesIn(inputs, graph, stream, name);
    if (partners.size() > 1) {
      throw fields.error(
          "several partners have '%s'; give it a formula, such as '%s%1$s', or 'ignored'"
              .formatted(name, partners.get(0)));
    }
    return partners.isEmpty() ? Cell.IGNORED : "`" + partners.get(0) + name + "`";
  }

  private List<Input> sendersOfLateEvents(String output) {
    List<Input> senders = new ArrayList<>();
    if (contract.at("window").at("late").text().equals(output)) {
      senders.add(main);
    }
    Node join = contract.at("join");
    if (join.given() && output.equals(join.at("late").textOrNull())) {
      senders.add(inputs.get(join.at("input").text()));
    }
    return senders;
  }

  /** The event's own, as its newest version spells them. None if two inputs share the output. */
  private Map<String, String> fieldsOfLateEvents(String output) {
    List<Input> senders = sendersOfLateEvents(output);
    Map<String, String> fields = new LinkedHashMap<>();
    Input sender = senders.size() == 1 ? senders.get(0) : null;
    if (sender != null) {
      List<Mapping> written = sender.versions().get(sender.versions().size() - 1).mappings();
      for (Field field : sender.fields()) {
        Style style =
            written.stream()
                .filter(each -> each.field().equals(field.name()))
                .map(Mapping::style)
                .findFirst()
                .orElse(Style.PLAIN);
        if (field.draw() != Field.Draw.LOGIC) {
          fields.put(field.name(), "`" + field.name() + "`" + style.suffix());
        }
      }
    }
    return fields;
  }

  private @Nullable String query(Node query, Holds holds) {
    if (query.given() && !(contract.at("compare").given() && holds == Holds.RESULTS)) {
      throw query.error(
          "a query gives an output's results, in a contract with no 'window', 'stages' or 'model'");
    }
    boolean readersDiffer =
        contract.at("inputs").entries().values().stream()
            .flatMap(input -> input.at("versions").entries().values().stream())
            .anyMatch(version -> !version.at("unreadable-by").items().isEmpty());
    if (query.given() && readersDiffer) {
      throw query.error(
          "a query sees every event, so no version can be 'unreadable-by' a consumer");
    }
    return query.textOrNull();
  }

  private void checkRecordFields(Node output, boolean read) {
    List<Node> formulas = new ArrayList<>(output.at("headers").entries().values());
    if (output.at("record-key").given()) {
      formulas.add(output.at("record-key"));
    }
    for (Node formula : formulas) {
      if (!read) {
        throw formula.error("only results and late rows have their key and headers checked");
      }
      if (windowed && !output.at("fields").given() && !output.at("schema").given()) {
        throw formula.error("give the output its 'fields' too");
      }
      if (formula.text().equals(RecordFields.BY_MODEL) && !contract.at("model").given()) {
        throw formula.error("the contract has no 'model'");
      }
    }
  }

  /** With no window, a field may also lie inside a column that is an array or a map. */
  private void requireColumn(String field, Node place, Map<String, Column> columns) {
    if (columns.values().stream()
        .noneMatch(
            column ->
                Cell.covers(field, column.name())
                    || (!windowed
                        && column.encoding() == Column.Encoding.OPAQUE
                        && Cell.covers(column.name(), field)))) {
      throw place.error(Nearest.unknown("schema field", field, columns.keySet()));
    }
  }

  private static void checkStreamRows(Node node, Map<String, String> fields, boolean unchecked) {
    if (node.at("let").given()) {
      throw node.at("let").error("under 'stages', make it a field of a stage");
    }
    if (unchecked && !fields.isEmpty()) {
      throw node.at("fields")
          .error("its stream is unchecked, so nothing says what a row must hold");
    }
    if (unchecked && (node.at("record-key").given() || node.at("headers").given())) {
      throw node.error("its stream is unchecked, so nothing says what its key and headers must be");
    }
    checkUpsertKey(node);
  }

  private static void checkUpsertKey(Node node) {
    boolean upsert = node.at("guarantee").as(Contract.Guarantee.class) == Contract.Guarantee.UPSERT;
    if (upsert == node.at("key").items().isEmpty()) {
      throw node.at("key")
          .error("an output with 'guarantee: upsert' has a 'key', and no other does");
    }
  }

  /** With no window there are no formulas: rows are compared in all fields that are not ignored. */
  private static void checkWholeRows(Node node, List<String> key) {
    for (Node formula : node.at("fields").entries().values()) {
      if (!formula.text().equals(Cell.IGNORED)) {
        throw formula.error("formulas need a 'window'; without one, a field can only be 'ignored'");
      }
    }
    if (!node.at("let").entries().isEmpty()) {
      throw node.at("let").error("formulas need a 'window'");
    }
    checkUpsertKey(node);
    for (String field : key) {
      if (node.at("fields").entries().keySet().stream()
          .anyMatch(ignored -> Cell.covers(ignored, field))) {
        throw node.at("key").error("'" + field + "' cannot be both in the key and ignored");
      }
    }
  }
}
