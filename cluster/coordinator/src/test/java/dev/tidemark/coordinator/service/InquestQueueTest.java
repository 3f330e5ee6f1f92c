package dev.tidemark.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.InquestRequest;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.message.Workers;
import java.util.List;
import org.junit.jupiter.api.Test;

class InquestQueueTest {
  private long nowMillis;
  private final InquestQueue queue = new InquestQueue(() -> nowMillis);

  @Test
  void eachGroupsFirstSeedIsDealtFirstAndOnlyToItsHarnessVersion() {
    queue.note("c", "h", List.of(1L, 2L));
    queue.note("c", "h", List.of(3L));
    queue.note("old", "other", List.of(4L));
    assertThat(deal("a", 9)).containsExactly(id(1), id(3), id(2));
    assertThat(deal("b", 9)).isEmpty();
  }

  @Test
  void aSeedIsDealtAgainOnceItsWorkerDropsItOrFallsSilentButNotOnceItIsClosed() {
    queue.note("c", "h", List.of(1L));
    assertThat(deal("a", 1)).containsExactly(id(1));
    nowMillis += 9_000;
    deal("a", 0, id(1));
    nowMillis += 9_000;
    assertThat(deal("b", 1)).isEmpty();
    deal("a", 0);
    assertThat(deal("b", 1)).containsExactly(id(1));
    nowMillis += 10_000;
    assertThat(queue.count(List.of(id(1)), false)).isOne();
    assertThat(deal("c", 1)).containsExactly(id(1));
    queue.close(id(1));
    queue.note("c", "h", List.of(1L));
    assertThat(deal("c", 1)).isEmpty();
  }

  @Test
  void aWorkerThatLooksForACauseIsNotShownAsIdle() {
    var idle =
        new Workers(
            List.of(
                new Workers.Worker(new WorkerInfo("a", "h", 2), List.of(), 0, 0, 0, null, 0, 0)),
            List.of());
    queue.note("c", "h", List.of(1L));
    deal("a", 2);
    assertThat(queue.addedTo(idle).workers().get(0).busySlots()).isOne();
    queue.close(id(1));
    assertThat(queue.addedTo(idle)).isEqualTo(idle);
  }

  @Test
  void aSeedOnWhichWorkerAfterWorkerFallsSilentIsGivenUp() {
    queue.note("c", "h", List.of(1L));
    for (String worker : List.of("a", "b", "c")) {
      assertThat(deal(worker, 1)).containsExactly(id(1));
      nowMillis += 10_000;
    }
    assertThat(deal("d", 1)).isEmpty();
  }

  @Test
  void aSeedThatKeepsBeingDroppedDoesNotStarveTheOthers() {
    queue.note("c", "h", List.of(1L));
    queue.note("c", "h", List.of(2L));
    assertThat(deal("a", 1)).containsExactly(id(1));
    assertThat(deal("a", 1)).containsExactly(id(2));
  }

  @Test
  void aBusyWorkerGetsOnlyTheFirstSeedOfAKind() {
    queue.note("c", "h", List.of(1L, 2L));
    var busy = new InquestRequest(new WorkerInfo("a", "h", 4), List.of(), List.of(), 9, true);
    assertThat(queue.deal(busy)).containsExactly(id(1));
  }

  private List<TrialId> deal(String worker, int room, TrialId... holding) {
    return queue.deal(
        new InquestRequest(new WorkerInfo(worker, "h", 1), List.of(holding), List.of(), room));
  }

  private static TrialId id(long seed) {
    return new TrialId("c", seed);
  }
}
