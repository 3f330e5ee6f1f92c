package dev.tidemark.determinism.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A field or method that rewritten code names by a number, the same in every class loader. */
public record NumberedField(String className, String field) {
  private static final Map<NumberedField, Integer> numbers = new HashMap<>();
  private static final List<NumberedField> all = new ArrayList<>();

  static synchronized int numberOf(String className, String field) {
    return numbers.computeIfAbsent(
        new NumberedField(className, field),
        added -> {
          all.add(added);
          return all.size() - 1;
        });
  }

  public static synchronized NumberedField of(int number) {
    return all.get(number);
  }
}
