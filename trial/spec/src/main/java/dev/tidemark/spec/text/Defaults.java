package dev.tidemark.spec.text;

/** How a version stores the default of a field that it lacks: as text, in which null has a word. */
public final class Defaults {
  public static final String NULL = "null";

  /** Stands for the string of those four letters. */
  private static final String TEXT_NULL = "\0null";

  private Defaults() {}

  /** The stored form of a default that is a string. */
  public static String ofText(String text) {
    return text.equals(NULL) ? TEXT_NULL : text;
  }

  /** Whether a field's value is the one that is stored. */
  public static boolean is(String stored, Object value) {
    return !stored.equals(NULL)
        && (value instanceof Number number
            ? Quantities.number(stored).doubleValue() == number.doubleValue()
            : text(stored).equals(value.toString()));
  }

  /** The inverse of {@link #ofText}. */
  public static String text(String stored) {
    return stored.equals(TEXT_NULL) ? NULL : stored;
  }
}
