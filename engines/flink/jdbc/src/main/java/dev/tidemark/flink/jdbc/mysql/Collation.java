package dev.tidemark.flink.jdbc.mysql;

import java.text.Normalizer;
import java.util.Locale;
import java.util.Map;

/** When two texts are equal, and which comes first. */
enum Collation {
  /** The default, which ignores case and accents. */
  UTF8MB4_0900_AI_CI(true, false),
  UTF8MB4_0900_BIN(false, false),
  UTF8MB4_BIN(false, true),
  /** The older ones that ignore case. They differ from each other beyond ASCII. */
  OLDER_CI(true, true);

  /** The characters whose order is known where case is ignored, from the first. */
  private static final String ORDER = " _-:.0123456789abcdefghijklmnopqrstuvwxyz";

  private static final Map<Integer, String> SPELLED_OUT =
      Map.of(0xdf, "ss", 0xe6, "ae", 0xf8, "o", 0x111, "d", 0x142, "l", 0x153, "oe", 0x439, "й");

  private final boolean ignoresCase;
  private final boolean pads;

  Collation(boolean ignoresCase, boolean pads) {
    this.ignoresCase = ignoresCase;
    this.pads = pads;
  }

  static Collation named(String name) {
    return switch (name.replace("utf8mb3", "utf8")) {
      case "utf8mb4", "utf8mb4_0900_ai_ci" -> UTF8MB4_0900_AI_CI;
      case "utf8mb4_0900_bin" -> UTF8MB4_0900_BIN;
      case "utf8mb4_bin", "utf8_bin", "latin1_bin", "ascii_bin" -> UTF8MB4_BIN;
      case "utf8mb4_general_ci",
          "utf8mb4_unicode_ci",
          "utf8",
          "utf8_general_ci",
          "utf8_unicode_ci",
          "latin1",
          "latin1_swedish_ci",
          "ascii",
          "ascii_general_ci" ->
          OLDER_CI;
      default -> throw Errors.refusal("the character set or collation " + name);
    };
  }

  /** Equal for two texts if the collation takes them for equal. */
  String key(String text) {
    int end = text.length();
    while (pads && end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    if (!ignoresCase) {
      return text.substring(0, end);
    }
    StringBuilder key = new StringBuilder();
    text.substring(0, end).codePoints().forEach(each -> key.append(fold(each)));
    return key.toString();
  }

  private String fold(int character) {
    int lower = Character.toLowerCase(character);
    String text = Character.toString(lower);
    if (character >= ' ' && character <= '~') {
      return text;
    }
    if (this == UTF8MB4_0900_AI_CI) {
      String bare = Normalizer.normalize(text, Normalizer.Form.NFD).substring(0, 1);
      if (SPELLED_OUT.containsKey(lower)) {
        return SPELLED_OUT.get(lower);
      }
      if ((within(character, 'À', 'ž') && bare.charAt(0) <= 'z') || within(character, 'А', 'ё')) {
        return bare;
      }
      if (character == '€' || within(character, '一', '龥') || within(character, 0x1f600, 0x1f64f)) {
        return text;
      }
    }
    throw Errors.refusal(
        String.format(
            Locale.ROOT,
            "U+%04X in a key or a comparison that ignores case. Give the column COLLATE utf8mb4_bin",
            character));
  }

  private static boolean within(int character, int first, int last) {
    return character >= first && character <= last;
  }

  int compare(String one, String other) {
    String left = key(one);
    String right = key(other);
    for (int at = 0; at < Math.max(left.length(), right.length()); at++) {
      int order = Integer.compare(rank(left, at), rank(right, at));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  private int rank(String key, int at) {
    if (at >= key.length()) {
      return -1;
    }
    int rank = ORDER.indexOf(Character.toLowerCase(key.charAt(at)));
    boolean known = rank >= 0 && (this != OLDER_CI || "_:.".indexOf(key.charAt(at)) < 0);
    Errors.require(known && key.charAt(at) <= 'z', "the order of a text with " + key.charAt(at));
    return ignoresCase ? rank : key.charAt(at);
  }
}
