package dev.tidemark.generator.steps;

import dev.tidemark.generator.job.Source;
import java.math.BigDecimal;
import java.util.List;

/** Compares a product of fields with a bound that the product can equal. */
public record Threshold(List<String> of, boolean above, boolean inclusive, BigDecimal bound) {

  static Threshold onTrades(Dice dice, Source source) {
    BigDecimal qty =
        BigDecimal.valueOf(source.wide() ? dice.between(300_000, 700_000) : dice.between(5, 25));
    BigDecimal price =
        source.wide()
            ? BigDecimal.valueOf(dice.between(300_000_000, 700_000_000), 8)
            : BigDecimal.valueOf(dice.between(300, 700), 2);
    return switch (dice.between(0, 2)) {
      case 0 -> draw(dice, List.of("qty"), qty);
      case 1 -> draw(dice, List.of("price"), price);
      default -> draw(dice, List.of("qty", "price"), roundProduct(dice, source));
    };
  }

  /** Such as a person writes, so several pairs of factors give it. */
  private static BigDecimal roundProduct(Dice dice, Source source) {
    return BigDecimal.valueOf(dice.oneOf(40, 60, 100) * (source.wide() ? 25_000L : 1));
  }

  static Threshold onCount(Dice dice, long usual) {
    return new Threshold(List.of("events"), true, dice.percent(50), BigDecimal.valueOf(usual));
  }

  private static Threshold draw(Dice dice, List<String> of, BigDecimal bound) {
    return new Threshold(of, dice.percent(70), dice.percent(50), bound);
  }

  Threshold moved() {
    return new Threshold(of, above, !inclusive, bound);
  }

  String terms() {
    return "of=%s above=%s inclusive=%s bound=%s"
        .formatted(String.join(",", of), above, inclusive, bound.toPlainString());
  }

  /** The same in a formula and in SQL. */
  public String condition() {
    String sign = (above ? ">" : "<") + (inclusive ? "=" : "");
    return String.join(" * ", of) + " " + sign + " " + bound.toPlainString();
  }
}
