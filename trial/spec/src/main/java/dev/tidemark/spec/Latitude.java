package dev.tidemark.spec;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * What a script's column may hold beyond the values that trials draw for it. Only a column that the
 * spec does not describe has any, and only a {@link Scene} uses it.
 *
 * @param nulls whether the column is nullable
 * @param largest the whole number up to which it holds numbers of either sign, or 0 if it holds
 *     none
 */
public record Latitude(boolean nulls, double largest) {
  /** A field's name in a scene. */
  public static String nameOf(String input, String field) {
    return input + "." + field;
  }

  /**
   * @param latitudes by {@linkplain #nameOf name}
   */
  static Contract addedTo(Contract contract, Map<String, Latitude> latitudes) {
    Contract all = contract;
    for (var entry : latitudes.entrySet()) {
      all = changed(all, List.of(entry.getKey()), field -> field.with(entry.getValue()));
    }
    return all;
  }

  /** Whether no event has a null in this field, though its column could. */
  public static boolean hidesNulls(Field field) {
    return field.latitude() != null && field.latitude().nulls && !field.nulls();
  }

  /** The same field, with a range that may grow as far as its column has room, if it has more. */
  public static Field opened(Field field) {
    Latitude own = field.latitude();
    if (own == null || own.largest == 0 || field.mayGrow() || field.draw() != Field.Draw.RANGE) {
      return field;
    }
    double unscaled = (own.largest + 1) * Math.pow(10, field.scale()) - 1;
    return field.openUpTo(
        Math.max(field.max(), (long) Math.min(unscaled, (double) FieldSyntax.OPEN_CEILING)));
  }

  /** The contract in which some events have a null in these fields. */
  public static Contract withNullsIn(List<String> names, Contract contract) {
    return changed(contract, names, field -> field.allowingNull(true));
  }

  static Contract changed(Contract contract, List<String> names, UnaryOperator<Field> change) {
    Map<String, Contract.Input> inputs = new LinkedHashMap<>(contract.inputs());
    inputs.replaceAll(
        (name, input) ->
            input.withFields(
                input.fields().stream()
                    .map(
                        each ->
                            names.contains(nameOf(name, each.name())) ? change.apply(each) : each)
                    .toList()));
    return contract.withInputs(inputs);
  }
}
