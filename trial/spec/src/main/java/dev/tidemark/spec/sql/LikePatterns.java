package dev.tidemark.spec.sql;

import java.util.List;

/** Texts that tell a pattern of LIKE from one that is slightly wrong. */
public final class LikePatterns {
  private LikePatterns() {}

  /** The shortest that it matches, and that with a letter before it, and with one after it. */
  public static List<String> samplesOf(String pattern) {
    String shortest = pattern.replace("%", "");
    return shortest.isEmpty() ? List.of() : List.of(shortest, "x" + shortest, shortest + "x");
  }
}
