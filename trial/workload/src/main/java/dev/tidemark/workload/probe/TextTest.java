package dev.tidemark.workload.probe;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a model asks of a text, and the methods that ask it. */
public enum TextTest {
  /** Also of a set or a map. */
  EQUALS("equals areEqual contentEquals compareTo get getOrDefault containsKey"),
  EQUALS_IN_ANY_CASE("equalsIgnoreCase compareToIgnoreCase"),
  HAS_PART("contains startsWith endsWith indexOf"),
  IS_EMPTY("isEmpty isBlank"),
  DROPS_CASE("toUpperCase toLowerCase"),
  DROPS_SPACES("trim strip"),
  MATCHES("matches"),
  /** The matcher may be asked for the whole text or a part, so a part will do. */
  HAS_MATCH("matcher");

  private static final Map<String, TextTest> BY_METHOD = new HashMap<>();

  static {
    for (TextTest test : values()) {
      List.of(test.methods.split(" ")).forEach(method -> BY_METHOD.put(method, test));
    }
  }

  private final String methods;

  TextTest(String methods) {
    this.methods = methods;
  }

  public boolean hasAPattern() {
    return this == MATCHES || this == HAS_MATCH;
  }

  static @Nullable TextTest of(String method) {
    return BY_METHOD.get(method);
  }
}
