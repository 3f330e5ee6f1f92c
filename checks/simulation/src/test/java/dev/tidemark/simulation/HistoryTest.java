package dev.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The short form. {@code checks/simulation/sweep} runs more. */
class HistoryTest {
  @Test
  void everyPromiseHoldsThroughFaultsThatReallyStrike() {
    Map<String, Long> counts = new TreeMap<>();
    for (long seed = 0; seed < 500; seed++) {
      History history = History.of(seed, null);
      assertThat(history.breach()).as("checks/simulation/sweep " + seed).isNull();
      history.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
    }
    assertThat(counts.get("elections")).isGreaterThan(1_000);
    assertThat(counts)
        .containsKeys(
            "relayed requests",
            "rivals refused",
            "departures of busy workers",
            "wrong exceptions",
            "wrong findings",
            "wrong passes",
            "operators called",
            "lone machines under two witnesses",
            "completed runs with an unconfirmed failure",
            "results beside",
            "results unconfirmed",
            "runs complete, pass",
            "runs complete, fail",
            "runs abandoned, inconclusive",
            "runs cancelled, inconclusive",
            "submissions refused");
  }

  /** In the first two, the only second witness is on probation beside a seed that hangs. */
  @ParameterizedTest
  @ValueSource(longs = {1042, 1674, 748, 6453, 7417, 8284})
  void aRareHistoryKeepsEveryPromise(long seed) {
    assertThat(History.of(seed, null).breach()).isNull();
  }

  /** A submit comes just after a distrust, and its run lacks no word. */
  @ParameterizedTest
  @ValueSource(longs = {2103, 2272})
  void aDistrustAloneBeginsNoSecondRun(long seed) {
    assertThat(History.of(seed, null).breach()).isNull();
  }

  /** It adds a failure to a wrong commit's, and has read less. */
  @ParameterizedTest
  @ValueSource(longs = {389, 468, 994, 1598, 2002, 2383, 2386})
  void aSickMachineFailsNoRightCommit(long offset) {
    assertThat(History.of(Rebuilder.FIRST_SEED + offset, null).breach()).isNull();
  }

  @Test
  void aSeedReplaysExactlyWhetherOrNotItIsWatched() {
    Set<Long> fingerprints = new HashSet<>();
    for (long seed = 0; seed < 30; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      History history = History.of(seed, first::add);

      assertThat(History.of(seed, second::add))
          .isEqualTo(history)
          .isEqualTo(History.of(seed, null));
      assertThat(second).isNotEmpty().isEqualTo(first);
      fingerprints.add(history.fingerprint());
    }
    assertThat(fingerprints).hasSize(30);
  }
}
