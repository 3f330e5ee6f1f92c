package dev.tidemark.spec.stages;

import dev.tidemark.spec.expression.Expression;
import dev.tidemark.spec.expression.Parser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the formulas of stages on which nothing depends that is compared with the job. It walks
 * from the outputs back to the inputs, and notes which fields of each stream matter.
 */
public final class UncomparedFormulas {
  /**
   * A formula that could say anything, and the job would pass.
   *
   * @param field null for the stage's filter
   */
  public record Formula(String stage, @Nullable String field) {}

  /** Has an entry for each stream whose records an output or an operator is held to. */
  private final Map<String, Set<String>> needed = new HashMap<>();

  private final List<Formula> found = new ArrayList<>();

  private UncomparedFormulas() {}

  /**
   * Returns them, the last first.
   *
   * @param readByOutput the fields of its stream that each output accounts for
   */
  public static List<Formula> of(GraphCode code, Map<String, Set<String>> readByOutput) {
    UncomparedFormulas walk = new UncomparedFormulas();
    code.graph()
        .outputs()
        .forEach((name, stream) -> walk.need(stream, readByOutput.getOrDefault(name, Set.of())));
    for (int place = code.stages().size() - 1; place >= 0; place--) {
      walk.pass(code.stages().get(place));
    }
    return walk.found;
  }

  private void need(String stream, Collection<String> fields) {
    needed.computeIfAbsent(stream, first -> new HashSet<>()).addAll(fields);
  }

  private void pass(StageCode compiled) {
    Stage stage = compiled.stage();
    Set<String> incoming = new HashSet<>(Objects.requireNonNullElse(stage.key(), List.of()));
    Set<String> made = madeAndNeeded(stage, incoming);
    Stage.Join join = stage.join();
    Stage.Model model = stage.model();
    if (model != null) {
      model.emits().keySet().stream()
          .filter(field -> !made.contains(field))
          .forEach(field -> found.add(new Formula(stage.name(), field)));
      incoming.addAll(compiled.incoming().names());
    } else if (join != null) {
      need(
          join.with(),
          Stream.concat(join.key().stream(), Stream.ofNullable(join.prefer())).toList());
      for (String name : made) {
        if (name.startsWith(GraphCode.PARTNER)) {
          need(join.with(), List.of(name.substring(GraphCode.PARTNER.length())));
        }
      }
      compiled.incoming().slots().stream()
          .filter(slot -> made.contains(GraphCode.ofEarlierJoin(slot).name()))
          .forEach(slot -> incoming.add(slot.name()));
    } else if (stage.window() == null) {
      incoming.addAll(made);
    }
    stage.writes().stream()
        .skip(1)
        .forEach(side -> incoming.addAll(needed.getOrDefault(side, Set.of())));
    boolean passesOn = stage.kind() == Stage.Kind.PLAIN && needed.containsKey(stage.name());
    if (passesOn || stage.operator() != null) {
      stage.from().forEach(stream -> need(stream, incoming));
    }
  }

  /** The fields that matter of what the stage's rule makes. Totals read the incoming ones. */
  private Set<String> madeAndNeeded(Stage stage, Set<String> incoming) {
    Set<String> made = new HashSet<>(needed.getOrDefault(stage.name(), Set.of()));
    String filter = stage.filter();
    if (filter != null && !filter.equals(Stage.UNKNOWN)) {
      if (needed.containsKey(stage.name())) {
        read(Parser.parse(filter), made, incoming);
      } else {
        found.add(new Formula(stage.name(), null));
      }
    }
    List<Map.Entry<String, String>> fields = List.copyOf(stage.fields().entrySet());
    for (int place = fields.size() - 1; place >= 0; place--) {
      if (made.remove(fields.get(place).getKey())) {
        read(Parser.parse(fields.get(place).getValue()), made, incoming);
      } else {
        found.add(new Formula(stage.name(), fields.get(place).getKey()));
      }
    }
    return made;
  }

  private static void read(Expression formula, Set<String> made, Set<String> incoming) {
    if (formula instanceof Expression.Call call && !call.isTotal()) {
      call.arguments().forEach(argument -> read(argument, made, incoming));
    } else {
      formula.names().forEach(formula instanceof Expression.Call ? incoming::add : made::add);
    }
  }
}
