package dev.tidemark.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LanesTest {
  @Test
  void aCrowdOfCallsWaitsInOrderOnOneThreadAndIsBounded() {
    List<Runnable> threads = new ArrayList<>();
    List<Integer> ran = new ArrayList<>();
    Executor lane = new Lanes(1, threads::add).carrying(30 << 20);

    lane.execute(
        () -> {
          IntStream.range(0, 3).forEach(call -> lane.execute(() -> ran.add(call)));
          assertThatThrownBy(() -> lane.execute(() -> ran.add(-1)))
              .hasMessageContaining("Too many");
        });
    assertThat(ran).isEmpty();
    assertThat(threads).hasSize(1);
    threads.get(0).run();
    lane.execute(() -> ran.add(3));

    assertThat(ran).containsExactly(0, 1, 2, 3);
  }
}
