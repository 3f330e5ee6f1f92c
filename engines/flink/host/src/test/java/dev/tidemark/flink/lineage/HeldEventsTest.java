package dev.tidemark.flink.lineage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.sim.spi.EngineFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.binary.BinaryRowData;
import org.apache.flink.table.data.writer.BinaryRowWriter;
import org.junit.jupiter.api.Test;

class HeldEventsTest {
  private record Slice(String key, long end) {}

  @Test
  void eachFlushGivesEverySliceItsOwnEventsInOrder() {
    Random random = new Random(1);
    HeldEvents held = new HeldEvents();
    for (int flush = 0; flush < 20; flush++) {
      Map<Slice, List<Long>> model = new LinkedHashMap<>();
      for (int left = random.nextInt(5_000); left > 0; left--) {
        Slice slice =
            new Slice("k".repeat(random.nextInt(20)) + random.nextInt(50), random.nextInt(3));
        long event = random.nextLong();
        model.computeIfAbsent(slice, none -> new ArrayList<>()).add(event);
        held.add(row(slice.key), slice.end, event);
      }
      model.forEach(
          (slice, events) ->
              assertThat(held.take(row(slice.key), slice.end))
                  .containsExactly(events.toArray(Long[]::new)));
    }
    held.add(row("a"), 1, 7);
    assertThatThrownBy(() -> held.take(row("b"), 1)).isInstanceOf(EngineFailure.class);
  }

  private static BinaryRowData row(String key) {
    BinaryRowData row = new BinaryRowData(1);
    BinaryRowWriter writer = new BinaryRowWriter(row);
    writer.writeString(0, StringData.fromString(key));
    writer.complete();
    return row;
  }
}
