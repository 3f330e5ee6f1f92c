package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Control;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how Flink has split each long class that it generated for SQL. Flink parses such a
 * class four times to split it, at each planning and as some tasks start, and the answer depends
 * only on the text, two limits and a counter of names.
 */
public final class SplitCode {
  private record Split(String code, long counter) {}

  private static final int MOST_CHARACTERS = 4 << 20;

  private static final Map<List<Object>, Split> KNOWN = new HashMap<>();
  private static long characters;

  private SplitCode() {}

  /** Flink's splitter calls it in the place of its own work. */
  public static @Nullable String of(
      @Nullable String code, int mostLength, int mostMembers, MethodHandle split, AtomicLong names)
      throws Throwable {
    if (code == null || code.length() <= mostLength) {
      return (String) split.invokeExact(code, mostLength, mostMembers);
    }
    // No trial may tell whether the work was done in it or earlier.
    Control.enterInitialiser(SplitCode.class.getName());
    try {
      List<Object> key = List.of(code, mostLength, mostMembers, names.get());
      Split known = find(key);
      if (known == null) {
        known = new Split((String) split.invokeExact(code, mostLength, mostMembers), names.get());
        keep(key, known);
      }
      names.set(known.counter);
      return known.code;
    } finally {
      Control.resume();
    }
  }

  private static synchronized @Nullable Split find(List<Object> key) {
    return KNOWN.get(key);
  }

  private static synchronized void keep(List<Object> key, Split split) {
    if (characters > MOST_CHARACTERS) {
      KNOWN.clear();
      characters = 0;
    }
    characters += split.code.length();
    KNOWN.put(key, split);
  }
}
