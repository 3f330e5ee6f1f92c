package dev.tidemark.query.sql;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One thing that a query may use, such as {@code SUBSTR(string, int)}. They are listed in {@code
 * docs/query-forms.txt}, which explains its notation.
 *
 * @param template its text, with {@code $1} for the first choice, and so on
 * @param choices each a word of SQL, or an operand's kind in lower case
 * @param samples the queries that a test runs for it
 */
record Form(String template, List<String> choices, List<String> samples) {
  private static final Pattern SET = Pattern.compile("([a-z]+) is ([a-z ]+)");
  private static final Pattern CHOICE = Pattern.compile("\\{([^}]+)}|\\b([a-z]+)(:[a-z]+)?\\b");
  private static final Pattern PLACE = Pattern.compile("\\$([1-9])");
  private static final String ON_EACH_ROW = "SELECT id, [[$0]] FROM t";

  static List<Form> all() {
    Map<String, List<String>> sets = new HashMap<>();
    List<Form> forms = new ArrayList<>();
    for (String paragraph : table().split("\n\n", -1)) {
      List<String> lines = paragraph.lines().filter(line -> !line.startsWith("#")).toList();
      List<String> samples =
          lines.stream().filter(line -> line.startsWith(" ")).map(String::strip).toList();
      for (String line : lines) {
        Matcher set = SET.matcher(line);
        if (set.matches()) {
          sets.put(set.group(1), List.of(set.group(2).split(" ", -1)));
        } else if (!line.startsWith(" ")) {
          forms.addAll(expand(line, sets, samples.isEmpty() ? List.of(ON_EACH_ROW) : samples));
        }
      }
    }
    return forms;
  }

  private static String table() {
    try (InputStream in =
        Objects.requireNonNull(Form.class.getResourceAsStream("query-forms.txt"))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Form> expand(
      String line, Map<String, List<String>> sets, List<String> samples) {
    List<List<String>> options = new ArrayList<>();
    String template =
        CHOICE
            .matcher(line)
            .replaceAll(
                choice -> {
                  options.add(optionsOf(choice, sets));
                  return "\\$" + options.size();
                });
    return Lists.cartesianProduct(options).stream()
        .map(chosen -> new Form(template, withSameResolved(chosen), samples))
        .toList();
  }

  private static List<String> optionsOf(MatchResult choice, Map<String, List<String>> sets) {
    if (choice.group(1) != null) {
      return List.of(choice.group(1).split("\\|", -1));
    }
    String hint = Objects.requireNonNullElse(choice.group(3), "");
    return sets.getOrDefault(choice.group(2), List.of(choice.group(2))).stream()
        .map(kind -> kind + hint)
        .toList();
  }

  private static List<String> withSameResolved(List<String> chosen) {
    List<String> resolved = new ArrayList<>();
    String last = "";
    for (String choice : chosen) {
      last = isOperand(choice) && !choice.equals("same") ? choice : last;
      resolved.add(choice.equals("same") ? last : choice);
    }
    return resolved;
  }

  static boolean isOperand(String choice) {
    return !choice.isEmpty() && Character.isLowerCase(choice.charAt(0));
  }

  /** Puts texts in the places {@code $1}, {@code $2} and so on. */
  static String fill(String template, List<String> texts) {
    return PLACE
        .matcher(template)
        .replaceAll(
            place -> Matcher.quoteReplacement(texts.get(Integer.parseInt(place.group(1)) - 1)));
  }

  /** As {@link UsedForms} spells it, so without what only the test needs. */
  String name() {
    return fill(template, choices).replaceAll(":[a-z]+| -- .*", "");
  }
}
