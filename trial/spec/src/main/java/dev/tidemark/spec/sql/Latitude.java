package dev.tidemark.spec.sql;

/**
 * What a script's column may hold beyond the values that trials draw for it. Only a column that the
 * spec does not describe has any, and only a scene uses it.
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
}
