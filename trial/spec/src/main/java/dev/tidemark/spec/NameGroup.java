package dev.tidemark.spec;

import dev.tidemark.spec.Field.Draw;
import dev.tidemark.spec.expression.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The values of some fields of the samples that are keys or ids of one kind of thing. A copy
 * renames each value in the same way wherever it stands, so records that belong together still do.
 */
final class NameGroup {
  private static final Pattern NUMBERED = Pattern.compile("([^\\d#\\s]*)\\d+([^\\d#\\s]*)");
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private final Field first;
  private final Map<String, Integer> places = new LinkedHashMap<>();

  NameGroup(Field first) {
    this.first = first;
  }

  void add(Collection<String> values) {
    values.forEach(value -> places.putIfAbsent(value, places.size()));
  }

  boolean sharesSome(Field field, Collection<String> values) {
    return field.type().kind() == first.type().kind()
        && values.stream().anyMatch(places::containsKey);
  }

  List<String> values() {
    return new ArrayList<>(places.keySet());
  }

  int placeOf(String value) {
    return Objects.requireNonNull(places.get(value));
  }

  /** A member's description, with room for the values of all copies, spelled like the real ones. */
  Field describe(Field member, boolean asKey) {
    int keys = asKey ? (int) Field.OPEN_KEY_VALUES : 0;
    Field field;
    if (first.type().kind() != Type.Kind.TEXT) {
      field = FieldSyntax.described(member.name(), asKey ? "long" : "id", "", keys);
    } else if (first.draw() == Draw.UUID || values().stream().allMatch(UUID.asMatchPredicate())) {
      field = FieldSyntax.described(member.name(), "uuid", "", keys);
    } else {
      field =
          FieldSyntax.described(member.name(), "string", pattern() + (asKey ? "" : " id"), keys);
    }
    return member.type().nullable() ? field.allowingNull(member.nulls()) : field;
  }

  private String pattern() {
    List<String> patterns =
        values().stream()
            .map(NUMBERED::matcher)
            .map(parts -> parts.matches() ? patternOf(parts) : "")
            .distinct()
            .toList();
    return patterns.size() == 1 && !patterns.get(0).isEmpty()
        ? patterns.get(0)
        : first.name().replaceAll("[^A-Za-z]", "") + "-#";
  }

  private static String patternOf(Matcher parts) {
    return parts.group(1) + "#" + parts.group(2);
  }
}
