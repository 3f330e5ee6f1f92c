package dev.tidemark.query.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Puts one form's result in place of another's operand. A planner folds, merges and retypes what it
 * finds in such an expression, and does more of that in a filter.
 */
final class Nesting {
  private static final int ONE_IN_THIS_MANY_CONDITIONS_FILTERS = 3;

  /** An instance that agreed, and the type of its result. */
  record Typed(Instance instance, String type) {}

  private final Map<Integer, Operand> columns = new LinkedHashMap<>();

  private Nesting() {}

  static List<Instance> of(List<Typed> all, int count, Random random) {
    List<Instance> nested = new ArrayList<>();
    for (int tried = 0; tried < count; tried++) {
      Typed outer = Instance.any(all, random);
      List<Integer> places = List.copyOf(outer.instance.columns().keySet());
      int place = places.isEmpty() ? -1 : Instance.any(places, random);
      List<Typed> fitting = all.stream().filter(inner -> fits(inner, outer, place)).toList();
      if (!fitting.isEmpty()) {
        boolean filters =
            outer.type.equals("BOOLEAN")
                && random.nextInt(ONE_IN_THIS_MANY_CONDITIONS_FILTERS) == 0;
        nested.add(
            new Nesting()
                .nest(outer.instance, place, Instance.any(fitting, random).instance, filters));
      }
    }
    return nested;
  }

  /** An operand with a pool of its own takes no other values. */
  private static boolean fits(Typed inner, Typed outer, int place) {
    if (place < 0 || inner.instance.columns().isEmpty()) {
      return false;
    }
    String kind = inner.type.replaceAll("\\(.*", "").replaceAll("TINY|SMALL", "");
    return outer.instance.form().choices().get(place).equalsIgnoreCase(kind);
  }

  private Instance nest(Instance outer, int place, Instance inner, boolean filters) {
    List<String> inside = operandsOf(inner, -1);
    List<String> outside = operandsOf(outer, place);
    List<String> texts = new ArrayList<>();
    for (boolean forFlink : List.of(false, true)) {
      outside.set(place, "(" + inner.sql(forFlink, inside) + ")");
      texts.add(outer.sql(forFlink, outside));
    }
    String sample =
        filters
            ? "SELECT id, TRUE FROM t WHERE %s ==> SELECT id, TRUE FROM t WHERE %s"
            : "SELECT id, [[%s ==> %s]] FROM t";
    List<@Nullable String> none = Collections.nCopies(columns.size(), null);
    return new Instance(
        outer.form(), sample.formatted(texts.toArray()), "", none, columns, new ArrayList<>(none));
  }

  /** Its literals, and a new place for each of its columns but one. */
  private List<String> operandsOf(Instance instance, int replaced) {
    List<String> operands = new ArrayList<>();
    for (String word : instance.words()) {
      Operand column = instance.columns().get(operands.size());
      if (column != null && operands.size() != replaced) {
        columns.put(columns.size(), column.orNull());
      }
      operands.add(word == null ? "$" + columns.size() : word);
    }
    return operands;
  }
}
