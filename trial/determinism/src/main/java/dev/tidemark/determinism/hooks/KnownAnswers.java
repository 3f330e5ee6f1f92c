package dev.tidemark.determinism.hooks;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A few questions and their answers, in an array that a library's object holds. An array never
 * changes, so threads may share it.
 */
public final class KnownAnswers {
  private static final int MOST = 16;

  private KnownAnswers() {}

  @SuppressWarnings("ReferenceEquality")
  public static @Nullable Object find(Object @Nullable [] known, Object question) {
    for (int at = 0; known != null && at < known.length; at += 2) {
      if (known[at] == question) {
        return known[at + 1];
      }
    }
    return null;
  }

  public static Object[] with(Object answer, Object @Nullable [] known, Object question) {
    if (known != null && known.length == 2 * MOST) {
      return known;
    }
    Object[] more = known == null ? new Object[2] : Arrays.copyOf(known, known.length + 2);
    more[more.length - 2] = question;
    more[more.length - 1] = answer;
    return more;
  }
}
