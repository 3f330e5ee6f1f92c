package dev.tidemark.workload;

import static dev.tidemark.workload.RulesOfModels.note;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.time.temporal.ValueRange;
import org.junit.jupiter.api.Test;

/** Limits of a model that no event meets, so that a job with {@code >=} for {@code >} passes. */
class UnseenLimitsTest {
  /** Emits a rule's name where a value is on its limit. */
  public static final class Limits implements SequentialModel {
    private static final ValueRange LIMIT = ValueRange.of(123_456_789, 123_456_789);

    private long total;

    @Override
    public void onEvent(String input, Values trade, Context context) {
      long cents = trade.getDecimal("amount").unscaledValue().longValue();
      total += trade.getLong("quantity");
      note("own", cents == 123_456_700, context);
      note("library", LIMIT.isValidValue(cents), context);
      note("all keys", total == 2_500_000, context);
    }
  }

  @Test
  void neitherALibrarysLimitNorATotalOverAllKeysIsMet() {
    RulesOfModels rules = new RulesOfModels(Limits.class);

    assertThat(rules.metIn(rules.scenario(true, 0)))
        .as("expected to fail: unseen-limit-of-a-model-passes")
        .containsExactly("own");
  }
}
