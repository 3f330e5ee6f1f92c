package dev.tidemark.logs;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.spec.Contract;
import dev.tidemark.verdict.Json;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;

/** Whether the rows that a contract checks depend on a field of an input. */
public final class UsedFields {
  private static final Pattern EVERY_COLUMN =
      Pattern.compile("(?i)(\\bSELECT|\\bDISTINCT|[,.])\\s*\\*");

  private UsedFields() {}

  /** Whether a query, a formula or a stage has its name. */
  public static boolean isNamed(Contract contract, String input, String field) {
    Pattern word = Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(field) + "(?!\\w)");
    return has(rulesOf(contract, input), word);
  }

  /** Nothing shows which fields a model reads, or a job that is only compared with itself. */
  static boolean mayBeUsed(Contract contract, String input, String field) {
    boolean spelledOut =
        contract.logic() == null
            && switch (contract.basis()) {
              case FAULT_FREE -> contract.queriesAll();
              case MODEL -> false;
              case WINDOW -> true;
              case STAGES ->
                  requireNonNull(contract.graph()).stages().values().stream()
                      .allMatch(stage -> stage.model() == null);
            };
    return !spelledOut
        || isNamed(contract, input, field)
        || has(rulesOf(contract, input), EVERY_COLUMN);
  }

  private static JsonNode rulesOf(Contract contract, String input) {
    return Json.MAPPER.valueToTree(
        Arrays.asList(
            requireNonNull(contract.inputs().get(input)).filter(),
            contract.graph(),
            contract.outputs().values().stream()
                .map(output -> Arrays.asList(output.query(), output.fields()))
                .toList()));
  }

  private static boolean has(JsonNode rules, Pattern wanted) {
    return rules.isTextual()
        ? wanted.matcher(rules.asText().replace("`", "")).find()
        : StreamSupport.stream(rules.spliterator(), false).anyMatch(each -> has(each, wanted));
  }
}
