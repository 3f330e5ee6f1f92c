package com.example.generated;

import java.io.Serializable;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One part of a job's description, such as {@code window size=60000 lateness=0}. */
final class Terms implements Serializable {
  private static final long serialVersionUID = 1;

  final String name;
  private final Map<String, String> values = new HashMap<>();

  Terms(String text) {
    String[] words = text.strip().split(" +", -1);
    name = words[0];
    for (String word : Arrays.copyOfRange(words, 1, words.length)) {
      String[] pair = word.split("=", 2);
      values.put(pair[0], pair.length == 2 ? pair[1] : "true");
    }
  }

  static List<Terms> ofEachLine(String text) {
    return text.lines().filter(line -> !line.isBlank()).map(Terms::new).toList();
  }

  boolean has(String key) {
    return values.containsKey(key) && !values.get(key).equals("false");
  }

  String text(String key) {
    return Objects.requireNonNull(values.get(key), () -> "'" + name + "' needs " + key);
  }

  long number(String key) {
    return Long.parseLong(text(key));
  }

  Duration millis(String key) {
    return Duration.ofMillis(number(key));
  }

  List<String> list(String key) {
    return List.of(text(key).split(",", -1));
  }
}
