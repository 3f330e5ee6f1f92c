package dev.tidemark.spec.text;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Locale;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Words the message for a name that does not exist, with the nearest one that does. */
public final class Nearest {
  private static final int MAX_LISTED = 24;
  private static final int MAX_QUOTED = 80;

  private Nearest() {}

  /** For example {@code unknown key 'evnts'; did you mean 'events'?}. */
  public static String unknown(String what, String typed, Collection<String> valid) {
    String start = "unknown " + what + " " + quoted(typed);
    if (valid.isEmpty()) {
      return start + "; there is none";
    }
    String nearest = of(typed, valid);
    int least = distance(typed, nearest);
    if (least <= Math.max(2, typed.length() / 3) || valid.size() > MAX_LISTED) {
      return start + "; did you mean '" + nearest + "'?";
    }
    return start + "; the nearest is '" + nearest + "', of: " + String.join(", ", valid);
  }

  /** The first of the names that are fewest edits away. There must be one. */
  public static String of(String typed, Collection<String> valid) {
    return Collections.min(valid, Comparator.comparingInt(name -> distance(typed, name)));
  }

  /** Whether it is a word that is one edit away from one of the names. */
  public static boolean isSlip(String typed, Collection<String> valid) {
    return typed.length() > 3 && valid.stream().anyMatch(name -> distance(typed, name) == 1);
  }

  /** A user's text in quotes, cut short if it would drown the message. */
  public static String quoted(String typed) {
    return "'"
        + (typed.length() > MAX_QUOTED ? typed.substring(0, MAX_QUOTED) + "..." : typed)
        + "'";
  }

  private static int distance(String a, String b) {
    return LevenshteinDistance.getDefaultInstance().apply(plain(a), plain(b));
  }

  private static String plain(String name) {
    return quoted(name).toLowerCase(Locale.ROOT).replace("-", "").replace("_", "");
  }
}
