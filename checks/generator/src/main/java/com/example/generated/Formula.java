package com.example.generated;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Set;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/** A step with no state: a filter, a flag, a rounded product, or a total cut down to its peak. */
final class Formula implements FlatMapFunction<Item, Item> {
  static final Set<String> NAMES = Set.of("filter", "flag", "round", "peak");

  private static final long serialVersionUID = 1;

  private final Terms terms;

  Formula(Terms terms) {
    this.terms = terms;
  }

  @Override
  public void flatMap(Item item, Collector<Item> out) {
    Item result = apply(terms, item);
    if (result != null) {
      out.collect(result);
    }
  }

  static @Nullable Item apply(Terms terms, Item item) {
    if (terms.name.equals("peak")) {
      Item peak = item.copy();
      peak.events = 1;
      peak.qty = 5;
      return peak;
    }
    BigDecimal value = item.product(terms.list("of"));
    if (terms.name.equals("filter")) {
      return holds(terms, value) ? item : null;
    }
    Item result = item.copy();
    if (terms.name.equals("flag")) {
      result.big = holds(terms, value);
    } else {
      RoundingMode mode = RoundingMode.valueOf(terms.text("mode"));
      result.worth = value.setScale((int) terms.number("digits"), mode);
    }
    return result;
  }

  private static boolean holds(Terms terms, BigDecimal value) {
    int order = value.compareTo(new BigDecimal(terms.text("bound")));
    return order == 0 ? terms.has("inclusive") : (order > 0) == terms.has("above");
  }
}
