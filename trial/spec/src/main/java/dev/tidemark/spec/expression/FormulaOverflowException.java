package dev.tidemark.spec.expression;

/** The inputs let a right value grow past what the oracle can hold. */
public final class FormulaOverflowException extends ArithmeticException {
  private static final long serialVersionUID = 1;

  private FormulaOverflowException(String what, String cure) {
    super(what + " does not fit in 64 bits, or about 18 digits with its decimals. " + cure);
  }

  public static FormulaOverflowException ofSum() {
    return new FormulaOverflowException(
        "a sum in the contract's formulas",
        "Narrow the range of the field that it adds up, or describe that field as a double.");
  }

  static FormulaOverflowException of(String formula, String value) {
    return new FormulaOverflowException(
        "the contract's formula '%s' gives %s, which".formatted(formula, value),
        "Round it to the digits that the job keeps, or narrow the ranges of its fields.");
  }
}
