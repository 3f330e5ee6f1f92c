package dev.tidemark.dist.flink;

import static dev.tidemark.verdict.Outcome.FAIL;
import static dev.tidemark.verdict.Outcome.PASS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.verdict.Outcome;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One version of a job hands its state to the next, and nothing else. */
class VersionsApartIT {
  @TempDir Path folder;

  @Test
  void aMainMethodStartsWithNewStaticFields() throws Exception {
    assertThat(upgrade("uid: counted", "uid: counted")).containsOnly(PASS);
  }

  @Test
  void aMainMethodLacksThePropertyThatAnotherHasSet() throws Exception {
    assertThat(upgrade("uid: set-property", "uid: set-property")).containsOnly(PASS);
    assertThat(upgrade("uid: set-property", "uid: read-property")).contains(FAIL);
  }

  @Test
  void aVersionThatSetsNoMaximumParallelismTakesThatOfItsState() throws Exception {
    assertThat(upgrade("groups: 50", "")).containsOnly(PASS);
  }

  @Test
  void itMayNotHaveMoreTasksThanThat() {
    assertThatThrownBy(() -> upgrade("groups: 3", "tasks: 4"))
        .hasMessageContainingAll("the parallelism 4", "the maximum parallelism 3");
  }

  @Test
  void aVersionMayNotSetAnotherThanItsStateHas() {
    assertThatThrownBy(() -> upgrade("", "groups: 50"))
        .hasMessageContainingAll("the maximum parallelism 50", "128");
  }

  @Test
  void oneOfAnyFourSeedsMakesTheUpgrade() throws Exception {
    List<Outcome> outcomes =
        new KeysTrials(folder, "2.3")
            .outcomes(
                "pipeline.consumers={old: {uid: set-property}, new: {uid: read-property}}",
                "faults.crashes=0");
    assertThat(outcomes.subList(0, 4)).contains(FAIL);
    assertThat(outcomes.subList(4, 8)).contains(FAIL);
  }

  private List<Outcome> upgrade(String older, String newer) throws Exception {
    return new KeysTrials(folder, "2.3")
        .outcomes(
            "pipeline.consumers={old: {%s}, new: {%s}}".formatted(older, newer),
            "faults.pinned=[{kind: upgrade, checkpoint: 3}]");
  }
}
