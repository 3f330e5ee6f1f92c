package dev.tidemark.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.Scope;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every seed has the values that tell a model's {@code >} from a job's {@code >=}. */
class ModelThresholdsTest {
  private static final String SPEC =
      """
      pipeline: {name: test, engine: flink, entry-point: Job}
      workload: {events: 6_000, keys: 100, late: 0}
      contract:
        inputs:
          trades:
            key: account
            time: time
            fields:
              amount: decimal 0.01..2000000.00
              quantity: int 1..100000
              open: int
              score: double 0..1000
            watermarks: 5s
        %s
      """;

  private static final String WHOLE =
      "model: {class: " + Limits.class.getName() + ", stage: s}\n  outputs: {out: {}}";

  private static final String STAGE =
      "stages: {out: {from: trades, key: account, model: {class: "
          + Limits.class.getName()
          + ", emits: {rule: string}}}}\n  outputs: {out: {fields: {rule: rule}}}";

  private static final UserModel.Reversal NONE = (key, timer, setAt) -> false;

  /** Emits a rule's name where its sides are equal. */
  public static final class Limits implements SequentialModel {
    private static final BigDecimal LIMIT = new BigDecimal("1234567.89");

    private final Map<String, Long> positions = new HashMap<>();
    private final Map<String, Long> previous = new HashMap<>();
    private final Map<String, Long> minutes = new HashMap<>();

    @Override
    public void onEvent(String input, Values trade, Context context) {
      long quantity = trade.getLong("quantity");
      BigDecimal amount = trade.getDecimal("amount");
      int open = (int) trade.getLong("open");
      note("constant", amount.compareTo(LIMIT) == 0, context);
      note(
          "product",
          amount.multiply(BigDecimal.valueOf(quantity)).compareTo(BigDecimal.TEN.pow(8)) == 0,
          context);
      note("double", trade.getDouble("score") == 99.99, context);
      note("unstated", open == 750_000, context);
      note("negative", open == -5_000, context);
      note("nested", open > 50_000 && quantity == 77_777, context);
      note("total", positions.merge(context.key(), quantity, Long::sum) == 250_000, context);
      Long last = previous.put(context.key(), quantity);
      note("state", last != null && quantity == 3 * last + 1, context);
      long end = Math.floorDiv(context.time(), 60_000) * 60_000 + 59_999;
      minutes.merge(context.key() + end, quantity, Long::sum);
      context.setTimer(end);
    }

    @Override
    public void onTimer(Context context) {
      note("timer", minutes.getOrDefault(context.key() + context.time(), 0L) == 88_888, context);
    }

    private static void note(String rule, boolean met, Context context) {
      if (met) {
        context.emit("out", Map.of("rule", rule));
      }
    }
  }

  private static Scenario scenario(String contract, long seed, String... sets) {
    List<String> all = new ArrayList<>(List.of(sets));
    all.add("workload.inputs.trades.partitions=1");
    return Fixtures.scenario(
        Scenarios.of(SpecFile.parse(SPEC.formatted(contract), Path.of("."), all)), seed);
  }

  private static Set<Object> rulesMetBy(Workload events) {
    Set<Object> met = new HashSet<>();
    var run =
        Objects.requireNonNull(scenario(WHOLE, 0).model())
            .start(Long.MAX_VALUE, (row, output) -> met.addAll(row.values()));
    Fixtures.events(events, 0).stream()
        .filter(events::admits)
        .forEach(event -> run.arrive(event, Long.MIN_VALUE, NONE));
    run.end(NONE);
    return met;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachComparisonMeetsEquality(boolean ofAStage) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 6); seed++) {
      Scenario scenario = scenario(ofAStage ? STAGE : WHOLE, seed);

      assertThat(rulesMetBy(scenario.workload()))
          .as("seed %d", seed)
          .containsExactlyInAnyOrder(
              "constant",
              "product",
              "double",
              "unstated",
              "negative",
              "nested",
              "total",
              "state",
              "timer");
      assertThat(scenario.formulas().gaps()).isEmpty();
    }
  }

  @Test
  void chanceAloneMeetsAlmostNone() {
    assertThat(rulesMetBy(scenario(WHOLE, 0, "workload.edges=never").workload()))
        .hasSizeLessThan(2);
  }

  @Test
  void whatAStatedRangeRulesOutIsListedByItsLine() {
    Scenario scenario = scenario(WHOLE, 0, "contract.inputs.trades.fields.score=double 0..10");

    assertThat(scenario.formulas().gaps())
        .extracting(Scope.Gap::what)
        .singleElement()
        .asString()
        .matches("the model's comparison at ModelThresholdsTest.java:\\d+");
  }
}
