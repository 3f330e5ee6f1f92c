package dev.tidemark.spec;

import dev.tidemark.spec.Contract.Output;
import dev.tidemark.spec.avro.Column;
import dev.tidemark.spec.stages.GraphCode;
import dev.tidemark.spec.stages.Layout;
import dev.tidemark.spec.stages.Layout.Slot;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.UncomparedFormulas;
import dev.tidemark.spec.text.Mistake;
import dev.tidemark.spec.yaml.Node;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Gives fields to an output that names none, if stages compute some of its stream's, or it has a
 * key. So a formula is compared with the job without being named a second time.
 */
final class ImpliedFields {
  private final Contract contract;
  private final GraphCode code;
  private final Node stages;

  private ImpliedFields(Contract contract, GraphCode code, Node stages) {
    this.contract = contract;
    this.code = code;
    this.stages = stages;
  }

  /** A {@link Mistake} gives its path from the contract's section. */
  static Contract addTo(Contract stated, Node stages) {
    Contract contract = stated;
    for (var entry : stated.outputs().entrySet()) {
      Formulas formulas = Formulas.of(contract);
      GraphCode code = formulas.graph();
      if (code == null) {
        break;
      }
      String stream = code.graph().outputs().get(entry.getKey());
      if (stream != null && entry.getValue().fields().isEmpty()) {
        Map<String, String> fields =
            new ImpliedFields(contract, code, stages).of(entry.getKey(), stream, formulas);
        Map<String, Output> outputs = new LinkedHashMap<>(contract.outputs());
        outputs.put(entry.getKey(), entry.getValue().withFields(fields));
        contract = contract.withOutputs(outputs);
      }
    }
    return contract;
  }

  private Map<String, String> of(String name, String stream, Formulas formulas) {
    Output output = Objects.requireNonNull(contract.outputs().get(name));
    Layout layout = code.layoutOf(stream);
    List<Slot> computed = layout.slots().stream().filter(this::isComputed).toList();
    boolean keyed = output.key() != null || !RecordFields.formulas(output).isEmpty();
    if ((computed.isEmpty() && !keyed) || code.graph().unchecked(stream)) {
      return Map.of();
    }
    if (output.wire().schema() != null) {
      return ofColumns(output, layout);
    }
    if (output.wire().format() == Wire.Format.AVRO) {
      throw new Mistake("plain Avro cannot be read without a 'schema'", "outputs", name);
    }
    Map<String, String> fields = new LinkedHashMap<>();
    for (String key : Objects.requireNonNullElse(output.key(), List.<String>of())) {
      layout.slots().stream()
          .filter(slot -> slot.name().equals(key))
          .forEach(slot -> fields.put(key, copyOf(slot)));
    }
    // A field that another is computed from may be a step on the way, which no row shows.
    Map<String, Set<String>> read = formulas.readByOutput();
    Set<String> owed = Objects.requireNonNull(read.get(name));
    for (int place = computed.size() - 1; place >= 0; place--) {
      Slot slot = computed.get(place);
      var formula = new UncomparedFormulas.Formula(slot.maker(), slot.name());
      if (UncomparedFormulas.of(code, read).contains(formula)) {
        owed.add(slot.name());
      }
    }
    for (Slot slot :
        layout.slots().stream().filter(any -> isComputed(any) || isPlain(any)).toList()) {
      fields.putIfAbsent(
          slot.name(), copyOf(slot) + (owed.contains(slot.name()) ? "" : Cell.IF_WRITTEN));
    }
    fields.put(Cell.OTHERS, Cell.IGNORED);
    return fields;
  }

  private Map<String, String> ofColumns(Output output, Layout layout) {
    Map<String, String> fields = new LinkedHashMap<>();
    for (Column column : output.wire().columns().values()) {
      int place = layout.indexOf(column.name());
      if (column.encoding() != Column.Encoding.RECORD) {
        fields.put(
            column.name(),
            place >= 0 && column.holdsValue() ? copyOf(layout.slots().get(place)) : Cell.IGNORED);
      }
    }
    return fields;
  }

  private boolean isComputed(Slot slot) {
    Stage maker = code.graph().stages().get(slot.maker());
    return maker != null
        && (maker.fields().containsKey(slot.name())
            || (maker.model() != null && maker.model().emits().containsKey(slot.name())));
  }

  /** Whether it is an input's, and has one spelling. A time has many. */
  private boolean isPlain(Slot slot) {
    Contract.Input input = contract.inputs().get(slot.maker());
    int place = input == null ? -1 : input.indexOf(slot.name());
    return input != null
        && place >= 0
        && input.fields().get(place).draw() != Field.Draw.TIME
        && input.versions().stream()
            .flatMap(version -> version.mappings().stream())
            .filter(each -> each.field().equals(slot.name()))
            .allMatch(each -> each.style().equals(Style.PLAIN) && each.times() == each.per());
  }

  /** As the stage that computes it spells it. */
  private String copyOf(Slot slot) {
    Node maker = stages.entries().get(slot.maker());
    Node formula = maker == null ? null : maker.at("fields").entries().get(slot.name());
    return formula == null ? "`" + slot.name() + "`" : GraphReader.copyOf(slot.name(), formula);
  }
}
