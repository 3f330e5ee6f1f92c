package dev.tidemark.guard;

import static dev.tidemark.guard.SavedWatermark.inherited;
import static dev.tidemark.guard.SavedWatermark.ranAhead;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class SavedWatermarkTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long YEAR = Duration.ofDays(365).toMillis();

  private static List<SavedWatermark> saved(boolean aligned) {
    return List.of(
        new SavedWatermark(0, 10, 10, NOW, aligned, 7),
        new SavedWatermark(1, 90, 90, NOW, aligned, 7));
  }

  private static List<SavedWatermark> trafficAt(long time) {
    return List.of(
        new SavedWatermark(0, 0, time, NOW, true, 7),
        new SavedWatermark(1, 0, RecentTimes.NONE, NOW, true, 7));
  }

  @Test
  void onlyASnapshotOfAnotherJobIsHandedOver() {
    assertThat(SavedWatermark.handedOver(saved(true), 8)).isTrue();
    assertThat(SavedWatermark.handedOver(saved(true), 7)).isFalse();
    assertThat(SavedWatermark.handedOver(saved(false), 8)).isTrue();
  }

  @Test
  void whatEarlierGuardsStoredIsRead() {
    List<SavedWatermark> earlier = List.of(SavedWatermark.of(new long[] {0, 10, 11, NOW, 1}));
    assertThat(inherited(earlier, 0, 1)).isEqualTo(10);
    assertThat(SavedWatermark.handedOver(earlier, 7)).isTrue();
  }

  @Test
  void atTheSameParallelismEachSubtaskTakesItsOwn() {
    assertThat(inherited(saved(true), 0, 2)).isEqualTo(10);
    assertThat(inherited(saved(false), 1, 2)).isEqualTo(90);
  }

  @Test
  void aRescaleTakesTheHighestOnlyIfTheBarriersWereAligned() {
    assertThat(inherited(saved(true), 2, 3)).isEqualTo(90);
    assertThat(inherited(saved(false), 1, 3)).isEqualTo(10);
  }

  @Test
  void aWatermarkThatLeftTheTrafficBehindRanAhead() {
    assertThat(ranAhead(NOW + 33 * 24 * HOUR, trafficAt(NOW))).isTrue();
    assertThat(ranAhead(Long.MAX_VALUE - 10_000, trafficAt(-NOW))).isTrue();
    assertThat(ranAhead(Long.MAX_VALUE, trafficAt(RecentTimes.NONE))).isTrue();
  }

  @Test
  void inABackfillOnlyTheTrafficTells() {
    assertThat(ranAhead(NOW - 2 * YEAR, trafficAt(NOW - 3 * YEAR))).isTrue();
    assertThat(ranAhead(NOW - YEAR + 31 * 24 * HOUR, trafficAt(NOW - YEAR))).isFalse();
  }

  @Test
  void localTimesAndQuietKeysAreNoSignOfIt() {
    assertThat(ranAhead(NOW + 14 * HOUR, trafficAt(NOW + 14 * HOUR))).isFalse();
    assertThat(ranAhead(NOW, trafficAt(NOW - 7 * 24 * HOUR))).isFalse();
    assertThat(ranAhead(NOW, trafficAt(RecentTimes.NONE))).isFalse();
  }

  @Property(seed = "1", tries = 200)
  void aMinorityOfStrayTimesDoesNotMoveTheTypicalOne(@ForAll @Size(max = 7) List<Long> strays) {
    RecentTimes recent = new RecentTimes(NOW);
    strays.forEach(recent::add);
    assertThat(recent.typical()).isEqualTo(NOW);
  }
}
