package dev.tidemark.spec.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Generated formulas over nulls and extremes, against SQL's rules written out on big decimals. */
class GeneratedFormulasTest {
  private static final List<String> LEAVES =
      List.of(
          "x",
          "0",
          "1",
          "-7",
          "0.25",
          "-2.5",
          "1000",
          "9223372036854775807",
          "-9223372036854775807",
          "4611686018427387904",
          "-4611686018427387904");

  private static final List<String> FLOATING_FORMS =
      List.of(
          "coalesce(%s, %s)",
          "(%s + %s)",
          "(%s - %s)",
          "(%s * %s)",
          "least(%s, %s)",
          "greatest(%s, %s)",
          "abs(%s - %s)",
          "(%s / %s)");

  /** A formula, and its value, which no width limits. */
  private record Term(String text, @Nullable BigDecimal value) {}

  private static Term draw(Random random, int depth) {
    if (depth == 0) {
      String leaf = LEAVES.get(random.nextInt(random.nextInt(3) == 0 ? LEAVES.size() : 7));
      return new Term("(" + leaf + ")", leaf.equals("x") ? null : new BigDecimal(leaf));
    }
    Term a = draw(random, depth - 1);
    Term b = draw(random, random.nextInt(depth));
    return switch (random.nextInt(10)) {
      case 0 -> strict("(%s + %s)", a, b, BigDecimal::add);
      case 1 -> strict("(%s - %s)", a, b, BigDecimal::subtract);
      case 2 -> strict("(%s * %s)", a, b, BigDecimal::multiply);
      case 3 -> strict("least(%s, %s)", a, b, BigDecimal::min);
      case 4 -> strict("greatest(%s, %s)", a, b, BigDecimal::max);
      case 5 -> strict("abs(%s)", a, a, (one, same) -> one.abs());
      case 6 ->
          strict(
              "(%s %% %s)",
              a, b, (one, other) -> other.signum() == 0 ? null : one.remainder(other));
      case 7 ->
          strict(
              "round(%s / %s, 2)",
              a,
              b,
              (one, other) ->
                  other.signum() == 0 ? null : one.divide(other, 2, RoundingMode.HALF_UP));
      case 8 ->
          new Term(
              "coalesce(%s, %s)".formatted(a.text, b.text), a.value == null ? b.value : a.value);
      default ->
          new Term(
              "if(%s <= %s, 1, 2)".formatted(a.text, b.text),
              BigDecimal.valueOf(
                  a.value != null && b.value != null && a.value.compareTo(b.value) <= 0 ? 1 : 2));
    };
  }

  private static Term strict(
      String form,
      Term a,
      Term b,
      BiFunction<BigDecimal, BigDecimal, @Nullable BigDecimal> function) {
    return new Term(
        form.formatted(a.text, b.text),
        a.value == null || b.value == null ? null : function.apply(a.value, b.value));
  }

  /** Java's doubles are the reference, but for a division by zero. */
  private record Floating(String text, @Nullable Double value) {}

  private static Floating drawFloating(Random random, int depth) {
    if (depth == 0) {
      String leaf = LEAVES.get(random.nextInt(LEAVES.size()));
      return new Floating("double(" + leaf + ")", leaf.equals("x") ? null : Double.valueOf(leaf));
    }
    Floating a = drawFloating(random, depth - 1);
    Floating b = drawFloating(random, random.nextInt(depth));
    int form = random.nextInt(FLOATING_FORMS.size());
    String text = FLOATING_FORMS.get(form).formatted(a.text, b.text);
    if (form == 0 || a.value == null || b.value == null) {
      return new Floating(text, form > 0 ? null : a.value == null ? b.value : a.value);
    }
    double one = a.value;
    double other = b.value;
    return new Floating(
        text,
        switch (form) {
          case 1 -> one + other;
          case 2 -> one - other;
          case 3 -> one * other;
          case 4 -> Math.min(one, other);
          case 5 -> Math.max(one, other);
          case 6 -> Math.abs(one - other);
          default -> other == 0 ? null : (Double) (one / other);
        });
  }

  @Test
  void inFloatingPointEachHasItsValue() {
    Random random = new Random(1);
    for (int tried = 0; tried < 5_000; tried++) {
      Floating term = drawFloating(random, 1 + random.nextInt(3));
      String value = TranslatorTest.evaluate(term.text);
      // Adding 0 takes the sign from a zero.
      assertThat(value.equals("null") ? null : Double.valueOf(Double.parseDouble(value) + 0))
          .as(term.text)
          .isEqualTo(term.value == null ? null : Double.valueOf(term.value + 0));
    }
  }

  @Test
  void eachHasItsValueUnlessThatItselfIsTooWide() {
    Random random = new Random(1);
    int computed = 0;
    for (int tried = 0; tried < 5_000; tried++) {
      Term term = draw(random, 1 + random.nextInt(3));
      try {
        String value = TranslatorTest.evaluate(term.text);
        assertThat(value.equals("null") ? null : new BigDecimal(value).stripTrailingZeros())
            .as(term.text)
            .isEqualTo(term.value == null ? null : term.value.stripTrailingZeros());
        computed++;
      } catch (FormulaOverflowException overflow) {
        BigDecimal named =
            new BigDecimal(
                String.valueOf(overflow.getMessage())
                    .replaceAll(".* gives (\\S+), which .*", "$1"));
        assertThat(named).as(term.text).isEqualByComparingTo(term.value);
        assertThat(named.unscaledValue().abs().bitLength()).isGreaterThanOrEqualTo(Long.SIZE);
      }
    }
    assertThat(computed).isGreaterThan(4_000);
  }
}
