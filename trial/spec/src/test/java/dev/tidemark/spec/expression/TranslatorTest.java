package dev.tidemark.spec.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.text.Mistake;
import java.math.BigDecimal;
import java.math.RoundingMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TranslatorTest {
  /** Every name stands for the same value. */
  private static Scope scopeOf(Assembler code, Value named) {
    return new Scope() {
      @Override
      public Value name(String name) {
        return named;
      }

      @Override
      public long text(String literal) {
        return literal.hashCode();
      }

      @Override
      public Value total(String function, Expression perEvent) {
        return count();
      }

      @Override
      public Value count() {
        return code.constant(3);
      }
    };
  }

  /** Evaluates an expression in which every name is a null integer. */
  static String evaluate(String text) {
    Assembler code = new Assembler();
    Scope scope = scopeOf(code, code.constant(Type.NULL, Type.INTEGER.orNull(true)));
    Value value = new Translator(code, scope).translate(Parser.parse(text));
    long[] registers = code.build().newRegisters();
    code.build().run(registers);
    long result = registers[value.register()];
    if (result == Type.NULL) {
      return "null";
    }
    return switch (value.type().kind()) {
      case EXACT, TEXT -> BigDecimal.valueOf(result, value.type().scale()).toPlainString();
      case FLOATING -> Double.longBitsToDouble(result) + "d";
      case BOOLEAN -> String.valueOf(result == 1);
    };
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      1 + 2 * 3 - 4                  ; 3
      10 - 3 - 2                     ; 5
      0.1 + 0.2 == 0.3               ; true
      9_007_199_254_740_993 + 0      ; 9007199254740993
      -1.50 * 0.2                    ; -0.300
      7 / 2                          ; 3.5d
      double(0) * -1                 ; 0.0d
      -7 % 3                         ; -1
      1 / 0                          ; null
      round(2.5)                     ; 3
      round_even(2.5)                ; 2
      floor(-7 / 2)                  ; -4
      trunc(-7 / 2)                  ; -3
      ceil(double(1.21), 1)          ; 1.3
      2 >= 2 and not 2 > 2           ; true
      1 <= 0 || 'a' <> 'b'           ; true
      abs(-2.5) + least(1, 0.5)      ; 3.0
      greatest(1 / 2, 0.25)          ; 0.5d
      x + 1                          ; null
      x > 1 or true                  ; true
      x > 1 and false                ; false
      not x > 1                      ; null
      coalesce(x, 2.5)               ; 2.5
      if(x > 1, 1, 2)                ; 2
      if(true, null, 2)              ; null
      is_null(x) and not is_null(1)  ; true
      COUNT(*) * 2                   ; 6
      """)
  void anExpressionHasItsValueInSql(String expression, String value) {
    assertThat(evaluate(expression)).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      1 +           ; found the end in place of a value
      (1            ; in place of ')'
      1 2           ; in place of an operator
      1 $ 2         ; cannot read '$ 2'
      'a' + 1       ; needs a number, not a string
      'a' == 1      ; cannot combine a string with an integer
      1 and true    ; needs a boolean
      abs(1, 2)     ; takes 1, not 2
      round(1, x)   ; a plain count of digits
      1e30          ; does not fit in 64 bits
      """)
  void aWrongExpressionIsExplained(String expression, String message) {
    assertThatThrownBy(() -> evaluate(expression))
        .isInstanceOf(Mistake.class)
        .hasMessageContaining(message);
  }

  @Test
  void exactArithmeticNeverWrapsAround() {
    assertThatThrownBy(() -> evaluate("4e18 * 3"))
        .isInstanceOf(FormulaOverflowException.class)
        .hasMessageContaining("'4000000000000000000 * 3' gives 12000000000000000000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      trunc(50000000000 * 412000000 / 412000000)                ; 50000000000
      round(1.23456789 * 2.00000001 * 1000.00000001, 2)         ; 2469.14
      if(count() > 5, 4e18 * 3, 7)                              ; 7
      4e18 * 3 > 4e18 * 2 + 4e18 - 1                            ; true
      double(4e18 * 4)                                          ; 1.6E19d
      floor(double(4e18) * 4) % 7                               ; 2
      """)
  void aStepOnTheWayMayPass64Bits(String expression, String value) {
    assertThat(evaluate(expression)).isEqualTo(value);
  }

  @Test
  void aWideRowAmongColumnsLeavesTheOthersAsTheyAre() {
    Assembler code = new Assembler();
    Value amount = code.input(Type.INTEGER, false);
    Value result =
        new Translator(code, scopeOf(code, amount)).translate(Parser.parse("trunc(x * x / 1e9)"));
    Program program = code.build();
    long[][] columns = program.newColumns(4);
    columns[amount.register()] = new long[] {1_000_000, 50_000_000_000L, Type.NULL, 2_000_000};

    program.run(columns, 0, 4);

    assertThat(columns[result.register()])
        .containsExactly(1_000, 2_500_000_000_000L, Type.NULL, 4_000);
  }

  @Property(seed = "1", tries = 300)
  void aRoundedQuotientIsThatOfBigDecimal(
      @ForAll int above,
      @ForAll @IntRange(min = 1) int below,
      @ForAll @IntRange(max = 4) int aboveScale,
      @ForAll @IntRange(max = 4) int belowScale,
      @ForAll @IntRange(max = 4) int digits) {
    BigDecimal a = BigDecimal.valueOf(above, aboveScale);
    BigDecimal b = BigDecimal.valueOf(below, belowScale);

    assertThat(
            evaluate("round(%s / %s, %d)".formatted(a.toPlainString(), b.toPlainString(), digits)))
        .isEqualTo(a.divide(b, digits, RoundingMode.HALF_UP).toPlainString());
  }
}
