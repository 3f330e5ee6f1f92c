package dev.tidemark.generator.job;

import java.util.LinkedHashMap;
import java.util.Map;

/** The pieces of a spec. */
public final class Yaml {
  private Yaml() {}

  /** Takes keys and values in turn, keeps their order, and can be added to. */
  public static Map<String, Object> section(Object... pairs) {
    Map<String, Object> section = new LinkedHashMap<>();
    for (int next = 0; next < pairs.length; next += 2) {
      section.put((String) pairs[next], pairs[next + 1]);
    }
    return section;
  }

  public static String duration(long millis) {
    return millis % 60_000 == 0 ? millis / 60_000 + "m" : millis + "ms";
  }
}
