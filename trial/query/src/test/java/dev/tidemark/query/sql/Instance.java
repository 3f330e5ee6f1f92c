package dev.tidemark.query.sql;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One sample of a form, with a type for each operand.
 *
 * @param template the form's, with a type to cast to
 * @param words by choice: a word of SQL or a literal, or null for a column
 * @param columns by choice, the operands that are columns
 * @param filler what those columns hold in rows that are about other instances
 */
record Instance(
    Form form,
    String sample,
    String template,
    List<@Nullable String> words,
    Map<Integer, Operand> columns,
    List<@Nullable Object> filler) {
  private static final int MOST_ROWS = 300;

  /** Flink computes these in another way if their first operand is a constant. */
  private static final Pattern NO_CONSTANT = Pattern.compile("0.001' SECOND| IN \\(");

  private static final Pattern LISTED = Pattern.compile("\\[\\[(.*)]]");
  private static final Map<String, List<String>> CAST_TO =
      Map.of(
          "INT", Operand.TYPES.get("int"),
          "DECIMAL", List.of("DECIMAL(12, 2)", "DECIMAL(38, 10)", "DECIMAL(9)", "DECIMAL"),
          "STRING", List.of("STRING", "VARCHAR", "VARCHAR(3)", "CHAR(6)"),
          "TIME", List.of("TIME", "TIME(3)", "TIME(1)"),
          "TIMESTAMP", List.of("TIMESTAMP", "TIMESTAMP(0)", "TIMESTAMP(2)", "TIMESTAMP(3)"));

  /** A form with one operand gets each of its types, and a cast each type to cast to. */
  static List<Instance> of(Form form, String sample, Random random) {
    List<String> kinds = form.choices().stream().filter(Form::isOperand).toList();
    boolean all = kinds.size() == 1 && sample.endsWith("FROM t");
    String target = form.name().replaceAll(".*CAST\\(.* AS (\\w+)\\)", "$1");
    List<Instance> instances = new ArrayList<>();
    for (String to : CAST_TO.getOrDefault(target, List.of(""))) {
      String template = form.template().replaceAll(" -- .*", "");
      template = to.isEmpty() ? template : template.replaceAll(" AS .*", " AS " + to + ")");
      for (int type = 0; type < (all ? Operand.ofKind(kinds.get(0)).size() : 1); type++) {
        instances.add(draw(form, sample, template, all ? type : -1, random));
      }
    }
    return instances;
  }

  private static Instance draw(Form form, String sample, String template, int type, Random random) {
    List<@Nullable String> words = new ArrayList<>();
    Map<Integer, Operand> columns = new LinkedHashMap<>();
    for (String choice : form.choices()) {
      if (!Form.isOperand(choice)) {
        words.add(choice);
        continue;
      }
      List<Operand> types = Operand.ofKind(choice);
      // A sum of events would overflow the narrow integers.
      int drawn = choice.equals("int") && !sample.endsWith("FROM t") ? 0 : type;
      Operand operand = drawn < 0 ? any(types, random) : types.get(drawn);
      if (!operand.constant()) {
        columns.put(words.size(), operand);
      }
      words.add(operand.constant() ? operand.literal(any(operand.values(), random)) : null);
    }
    return new Instance(
        form, sample, template, words, columns, Collections.nCopies(columns.size(), null));
  }

  static <T extends @Nullable Object> T any(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  /**
   * Engines take other paths for literals, and for columns that are never null. This has each
   * operand as one of the two.
   *
   * @param row values without a null, on which it does not fail
   */
  Instance withoutNulls(List<@Nullable Object> row, Random random) {
    List<@Nullable String> literals = new ArrayList<>(words);
    Map<Integer, Operand> left = new LinkedHashMap<>();
    List<@Nullable Object> kept = new ArrayList<>();
    int place = 0;
    for (var column : columns.entrySet()) {
      Operand operand = column.getValue();
      Object value = row.get(place++);
      // A query is refused if it computes with a FLOAT and constants alone. And Flink drops a term
      // of + 0, which changes the sign of a zero.
      boolean needsAColumn =
          Float.valueOf(0).equals(value)
              || (place == row.size()
                  && left.isEmpty()
                  && !template.startsWith("CAST")
                  && row.stream().anyMatch(Float.class::isInstance));
      if (random.nextBoolean()
          && !needsAColumn
          && !(place == 1 && NO_CONSTANT.matcher(toString()).find())) {
        literals.set(column.getKey(), operand.literal(value));
      } else {
        List<@Nullable Object> values = new ArrayList<>(operand.values());
        // Flink turns comparisons with constants into ranges, in which NaN has another place.
        values.removeIf(each -> each == null || each.equals(Double.NaN) || each.equals(Float.NaN));
        left.put(column.getKey(), new Operand(operand.type() + " NOT NULL", values, false));
        kept.add(value);
      }
    }
    return new Instance(form, sample, template, literals, left, kept);
  }

  boolean isRowByRow() {
    return sample.matches("(?s).* FROM t( WHERE .*)?");
  }

  boolean isNested() {
    return template.isEmpty();
  }

  /** The query around its column, with {@code %s} there. Empty if it needs a query to itself. */
  String context() {
    Matcher listed = LISTED.matcher(sample);
    return listed.find() ? listed.replaceFirst("%s") : "";
  }

  /** Its column, or else its whole query. */
  String sql(boolean forFlink, String prefix) {
    List<String> filled = new ArrayList<>();
    words.forEach(word -> filled.add(word == null ? prefix + filled.size() : word));
    return sql(forFlink, filled);
  }

  String sql(boolean forFlink, List<String> filled) {
    Matcher listed = LISTED.matcher(sample);
    String[] texts = (listed.find() ? listed.group(1) : sample).split(" ==> ", -1);
    return Form.fill(texts[forFlink ? texts.length - 1 : 0].replace("$0", template), filled);
  }

  /** Every combination of its columns' values, or some hundreds of them. */
  List<List<@Nullable Object>> rows(Random random) {
    List<List<Optional<Object>>> all =
        Lists.cartesianProduct(
            columns.values().stream()
                .map(each -> Lists.transform(each.values(), Optional::ofNullable))
                .toList());
    IntStream places =
        all.size() <= MOST_ROWS
            ? IntStream.range(0, all.size())
            : random.ints(0, all.size()).distinct().limit(MOST_ROWS);
    return places
        .mapToObj(place -> all.get(place).stream().map(value -> value.orElse(null)).toList())
        .toList();
  }

  @Override
  public String toString() {
    return sql(false, "v") + " of " + columns.values().stream().map(Operand::type).toList();
  }
}
