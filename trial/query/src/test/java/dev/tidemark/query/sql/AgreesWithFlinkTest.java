package dev.tidemark.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Holds every accepted form to Flink. {@code -Dseed=7} draws other types, literals and events, and
 * {@code -Dforms=ROUND} tries only the forms in which that pattern is found. {@code
 * -Dflink.version=1.20.3} holds the meaning of that release to it.
 */
class AgreesWithFlinkTest {
  /** The parser turns these into other forms, so no query is ever admitted by their lines. */
  private static final Pattern SHORTHANDS =
      Pattern.compile(
          "^(COALESCE|NULLIF|IFNULL|YEAR|QUARTER|MONTH|WEEK|DAYOF\\w+|HOUR|MINUTE|SECOND)\\(");

  private final Random random = new Random(Long.getLong("seed", 1));

  private List<Instance> instances() {
    return Form.all().stream()
        .filter(form -> form.name().matches(".*(" + System.getProperty("forms", "") + ").*"))
        .flatMap(
            form ->
                form.samples().stream().flatMap(each -> Instance.of(form, each, random).stream()))
        .toList();
  }

  /** Otherwise a line could admit one thing, and test another. */
  @Test
  void eachSampleUsesItsForm() {
    List<String> unused = new ArrayList<>();
    for (Instance instance : instances()) {
      String form = instance.form().name();
      List<String> used =
          CalciteEngine.formsIn(new Batch(List.of(instance), random).question(false));
      boolean coerced =
          instance.isRowByRow()
              && !form.startsWith("CAST")
              && used.stream().anyMatch(each -> each.startsWith("CAST"));
      if (!used.contains(form) && !coerced && !SHORTHANDS.matcher(form).find()) {
        unused.add(instance + " is no " + form + ", but " + used);
      }
    }
    assertThat(String.join("\n", unused)).isEmpty();
  }

  @Test
  void eachFormHasFlinksTypeAndValues() throws Exception {
    Differences differences = new Differences(new CalciteEngine(), new FlinkEngine(), random);

    differences.lookIn(instances());

    assertThat(String.join("\n", differences.found)).isEmpty();
  }
}
