package dev.tidemark.workload;

import static dev.tidemark.workload.RulesOfModels.note;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.verdict.Scope;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events have the texts that a model tests their fields for. */
class ModelTextsTest {
  private static final String FIELDS = "contract.inputs.trades.fields.";

  private final RulesOfModels rules = new RulesOfModels(Kinds.class);

  /** Emits a rule's name where its test holds. */
  public static final class Kinds implements SequentialModel {
    private static final Set<String> BLOCKED = Set.of("KP,IR".split(",", -1));
    private static final Map<String, String> NAMES = Map.of("CH", "map");

    @Override
    public void onEvent(String input, Values trade, Context context) {
      String side = trade.getString("side");
      String country = trade.getString("country");
      String memo = trade.getString("memo");
      note("equals", "BUY".equals(side), context);
      note("nested", Objects.equals(side, "SHORT") && memo.equals("naked"), context);
      switch (side) {
        case "CANCEL" -> note("switch", true, context);
        case "AMEND" -> note("threshold", trade.getLong("quantity") == 77_777, context);
        default -> {}
      }
      note("set", BLOCKED.contains(country), context);
      note(NAMES.getOrDefault(country, "none"), true, context);
      note("prefix", memo.startsWith("TEST") && memo.length() > 4, context);
      note(
          "case",
          country.equalsIgnoreCase("US") && Character.isLowerCase(country.charAt(0)),
          context);
      note("bound", Stream.of("SY", "CU").anyMatch(country::equals), context);
      note("empty", Stream.of(memo).anyMatch(String::isEmpty), context);
      note("cut", trade.getString("isin").substring(0, 2).equals("XS"), context);
    }
  }

  /** Emits whether a currency is three capitals. */
  public static final class Currencies implements SequentialModel {
    @Override
    public void onEvent(String input, Values trade, Context context) {
      note("valid", trade.getString("currency").matches("[A-Z]{3}"), context);
    }
  }

  @ParameterizedTest
  @CsvSource({"string, 1", "'[eur, EURO]', 1", "'[eur, EUR]', 0"})
  void aRegularExpressionMustMatchSomeText(String currencies, int owed) {
    Scenario scenario =
        new RulesOfModels(Currencies.class).scenario(0, FIELDS + "currency=" + currencies);

    assertThat(scenario.formulas().targets())
        .filteredOn(target -> !target.met())
        .hasSize(owed)
        .allMatch(target -> target.what().startsWith("the model's regular expression at"));
  }

  /** Emits whether a memo speaks of a refund, in any case. */
  public static final class Refunds implements SequentialModel {
    private static final Pattern REFUND = Pattern.compile("refund", Pattern.CASE_INSENSITIVE);

    @Override
    public void onEvent(String input, Values trade, Context context) {
      note("refund", REFUND.matcher(trade.getString("memo")).find(), context);
    }
  }

  @ParameterizedTest
  @CsvSource({"'[Sale, Gift]', 1", "'[Sale, Refund]', 0"})
  void aRegularExpressionKeepsItsFlags(String memos, int owed) {
    Scenario scenario = new RulesOfModels(Refunds.class).scenario(0, FIELDS + "memo=" + memos);

    assertThat(scenario.formulas().targets()).filteredOn(target -> !target.met()).hasSize(owed);
  }

  /** Emits which of two patterns a memo has. One line tries both. */
  public static final class Reasons implements SequentialModel {
    @Override
    public void onEvent(String input, Values trade, Context context) {
      for (String reason : List.of("Ref.*", "Gi.*")) {
        note(reason, trade.getString("memo").matches(reason), context);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"'[Sale, Refund]', 1", "'[Gift, Refund]', 0"})
  void eachRegularExpressionOfALineMustMatch(String memos, int owed) {
    Scenario scenario = new RulesOfModels(Reasons.class).scenario(0, FIELDS + "memo=" + memos);

    assertThat(scenario.formulas().targets()).filteredOn(target -> !target.met()).hasSize(owed);
  }

  private Scenario scenario(int seed, String side) {
    return rules.scenario(
        seed,
        FIELDS + "side=" + side,
        FIELDS + "country=string",
        FIELDS + "memo=string",
        FIELDS + "isin=string");
  }

  @Test
  void eachTestHoldsForSomeEvent() {
    for (int seed : RulesOfModels.seeds()) {
      Scenario scenario = scenario(seed, "string");

      assertThat(rules.metIn(scenario))
          .as("seed %d", seed)
          .containsExactlyInAnyOrder(
              "equals",
              "nested",
              "switch",
              "threshold",
              "set",
              "map",
              "none",
              "prefix",
              "case",
              "empty",
              "cut",
              "bound");
      assertThat(scenario.formulas().gaps()).isEmpty();
    }
  }

  @Test
  void statedTextsStayAndWhatTheyRuleOutIsListed() {
    Scenario scenario = scenario(0, "[BUY, SHORT, AMEND]");

    assertThat(rules.metIn(scenario)).contains("nested").doesNotContain("switch");
    assertThat(scenario.formulas().gaps())
        .extracting(Scope.Gap::what)
        .singleElement()
        .asString()
        .startsWith("the model's test for 'CANCEL' at ModelTextsTest.java:");
  }
}
