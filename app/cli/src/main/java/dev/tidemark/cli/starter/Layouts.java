package dev.tidemark.cli.starter;

import dev.tidemark.sim.spi.JobSketch;
import dev.tidemark.sim.spi.JobSketch.Trait;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The layouts that an input's records may have, the likeliest first. */
final class Layouts {
  static final String LIKE_A_TIME = "(?i:ts|at|.*(time|timestamp|millis|date))|.*(At|_at|Ts|_ts)";

  private static final String TIME = "time";
  private static final Pattern AFTER_UNDERSCORE = Pattern.compile("_([a-z])");
  private static final String ENVELOPE =
      "(payload\\.)?(op|ts_ms|before|after|(source|transaction)(\\..*)?)|payload|schema(\\..*)?";
  private static final int MOST_COLUMNS = 100;

  /** The empty one is a number of milliseconds. */
  private static final List<String> USUAL_SPELLINGS =
      List.of("iso", "", "\"yyyy-MM-dd HH:mm:ss\"", "\"yyyy-MM-dd'T'HH:mm:ss\"");

  private final CodeHints hints;
  private final Set<RecordLayout> found = new LinkedHashSet<>();

  private Layouts(CodeHints hints) {
    this.hints = hints;
  }

  static List<RecordLayout> of(JobSketch.Input input, CodeHints hints) {
    Topic topic = Topic.of(input.end());
    if (topic.hasSchema()) {
      return List.of(RecordLayout.OF_SCHEMA);
    }
    Layouts layouts = new Layouts(hints);
    Map<String, String> declared = input.end().fields();
    if (input.end().changelog() != null) {
      Map<String, String> row = input.has(Trait.UNTYPED) ? layouts.rowInEnvelope(input) : declared;
      return List.of(layouts.layout(row, null, Optional.empty()));
    }
    if (declared.containsKey("")) {
      layouts.add(
          renamed(declared, name -> "value"),
          declared.getOrDefault("", "").startsWith("[") ? "\"{value}\"" : "{value}");
    } else {
      layouts.add(declared, null);
      layouts.add(
          renamed(
              declared,
              name ->
                  AFTER_UNDERSCORE
                      .matcher(name)
                      .replaceAll(letter -> letter.group(1).toUpperCase(Locale.ROOT))),
          null);
      layouts.add(
          renamed(
              declared,
              name -> name.replaceAll("(?<=[a-z0-9])(?=[A-Z])", "_").toLowerCase(Locale.ROOT)),
          null);
    }
    input.parsed().forEach(types -> layouts.add(types, null));
    Map<String, String> leaves = leaves(hints.members);
    layouts.add(leaves, null);
    // Flink's JSONKeyValueDeserializationSchema puts the record there.
    layouts.add(renamed(leaves, name -> name.replaceFirst("^value\\.", "")), null);
    hints.delimiters.forEach(layouts::addLines);
    if (input.has(Trait.UNTYPED) || layouts.found.isEmpty()) {
      layouts.found.add(
          new RecordLayout(
              new TreeMap<>(Map.of("first", "string a# 100", "second", "string b# 100")),
              Map.of(),
              "{first} {second}"));
      layouts.add(new TreeMap<>(Map.of("name", "String", "amount", "long")), null);
    }
    return List.copyOf(layouts.found);
  }

  private static Map<String, String> leaves(Map<String, String> members) {
    Map<String, String> leaves = new LinkedHashMap<>(members);
    leaves
        .keySet()
        .removeIf(
            name -> members.keySet().stream().anyMatch(other -> other.startsWith(name + ".")));
    return leaves;
  }

  /** The columns that the job takes from Debezium's JSON. Trials add the envelope themselves. */
  private Map<String, String> rowInEnvelope(JobSketch.Input input) {
    Map<String, String> read = new LinkedHashMap<>(hints.members);
    input.parsed().forEach(read::putAll);
    Map<String, String> columns = leaves(read);
    columns.keySet().removeIf(name -> name.matches(ENVELOPE));
    return columns.isEmpty()
        ? Map.of("id", "long")
        : renamed(columns, name -> name.replaceFirst("^(payload\\.)?(before|after)\\.", ""));
  }

  private static Map<String, String> renamed(
      Map<String, String> types, UnaryOperator<String> rule) {
    Map<String, String> renamed = new LinkedHashMap<>();
    types.forEach((name, type) -> renamed.put(rule.apply(name), type));
    return renamed;
  }

  private void addLines(String regex) {
    if (hints.columns.isEmpty() || hints.columns.last() >= MOST_COLUMNS) {
      return;
    }
    Map<String, String> types = new LinkedHashMap<>();
    IntStream.rangeClosed(0, hints.columns.last())
        .forEach(index -> types.put(CodeHints.column(index), "Word"));
    String delimiter =
        regex
            .replaceAll("\\\\s\\*", "")
            .replaceAll("\\\\[sW]\\+?", " ")
            .replace("\\t", "\t")
            .replaceAll("[\\\\\\[\\]]", "");
    add(
        types,
        types.keySet().stream()
            .map(name -> "{" + name + "}")
            .collect(Collectors.joining(delimiter)));
  }

  /** One for each way to spell the times. */
  private void add(Map<String, String> types, @Nullable String template) {
    if (!types.isEmpty()) {
      found.add(layout(types, template, Optional.empty()));
      Stream.concat(hints.timePatterns.stream().map(Layouts::spelling), USUAL_SPELLINGS.stream())
          .forEach(spelling -> found.add(layout(types, template, Optional.of(spelling))));
    }
  }

  /** A lenient parser of a 12-hour clock with no AM or PM takes all 24. */
  private static String spelling(String pattern) {
    return '"' + (pattern.contains("a") ? pattern : pattern.replace("hh", "HH")) + '"';
  }

  private RecordLayout layout(
      Map<String, String> types, @Nullable String template, Optional<String> ofTimes) {
    Map<String, String> fields = new LinkedHashMap<>();
    Map<String, String> spellings = new LinkedHashMap<>();
    types.forEach(
        (name, declared) -> {
          boolean text = declared.matches("String|Word|Object");
          String parsed = text ? hints.parsedAs.get(CodeHints.lastName(name)) : null;
          String type = Objects.requireNonNullElse(parsed, declared);
          boolean named = name.matches(LIKE_A_TIME);
          if (type.startsWith(TIME) || (text && parsed == null && named)) {
            fields.put(name, TIME);
            spellings.put(
                name,
                ofTimes.orElse(
                    type.startsWith(TIME + " ")
                        ? spelling(type.substring(TIME.length() + 1))
                        : "iso"));
          } else {
            fields.put(
                name, named && type.matches("(?i)long|double") ? TIME : describe(name, type));
            spellings.put(name, parsed != null && template == null ? "text" : "");
          }
        });
    fields.values().removeIf(String::isEmpty);
    spellings.values().removeIf(String::isEmpty);
    return new RecordLayout(fields, spellings, template);
  }

  /**
   * Empty for a type that no description fits. Values lie on both sides of what the job compares
   * them with.
   */
  private String describe(String field, String type) {
    String name = CodeHints.lastName(field);
    double threshold = hints.thresholds.getOrDefault(name, 0.0);
    long most = threshold >= 1 && threshold < 1e9 ? 2 * (long) threshold : 1_000;
    Set<String> symbols = new LinkedHashSet<>(hints.symbols.getOrDefault(name, Set.of()));
    if (symbols.size() == 1 && !hints.enumerated.contains(name)) {
      symbols.add("other");
    }
    return switch (type.toLowerCase(Locale.ROOT)) {
      case "long", "biginteger" -> "long 1.." + most;
      case "int", "integer" -> "int 1.." + most;
      case "short", "byte" -> "int 1..100";
      case "double", "float", "number" -> "double 1.." + most;
      case "bigdecimal", "decimal" -> "decimal 0.01.." + most + ".00";
      case "boolean", "uuid" -> type.toLowerCase(Locale.ROOT);
      case "char", "character" -> "[A, B, C]";
      case "byte[]" -> "[AAEC, \"/+8=\", \"dGlkZQ==\"]";
      case "string", "object", "charsequence" -> symbols.isEmpty() ? "string" : Yaml.list(symbols);
      case "word" -> symbols.isEmpty() ? "string " + field + "_#" : Yaml.list(symbols);
      default -> type.startsWith("[") ? type : "";
    };
  }
}
