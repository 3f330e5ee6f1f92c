package dev.tidemark.flink.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.CellSerializer;
import dev.tidemark.flink.lineage.SpentMark;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.flink.api.common.typeutils.base.BooleanSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.ttl.TtlStateFactory.TtlSerializer;
import org.apache.flink.runtime.state.ttl.TtlValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds a deduplication's many ids, and the many namespaces of sessions, to a plain map. */
class PackedSlotsTest {
  private record Where(String key, int namespace) {}

  private record Kept(boolean value, long usedAt, long markLineage, long markTimestamp) {}

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 20", "5000, 50"})
  void theSlotsAndEachSnapshotAgreeWithTheModel(int namespaces, int percentOfOldIds)
      throws Exception {
    SplittableRandom random = new SplittableRandom(namespaces + percentOfOldIds);
    SlotStorage<String> storage = empty();
    Table<Integer, TtlValue<Boolean>> table = table(storage);
    Map<Where, Kept> model = new HashMap<>();
    Map<SlotSnapshot, Map<Where, Kept>> taken = new LinkedHashMap<>();
    int steps = namespaces == 1 ? 2 * Pane.MANY_KEYS : 4 * namespaces;
    for (int step = 1; step <= steps; step++) {
      boolean old = random.nextInt(100) < percentOfOldIds;
      int id = old ? random.nextInt(step) : step;
      Where where = new Where(keyOf(id), id % namespaces);
      storage.setKey(where.key);
      if (old && random.nextBoolean()) {
        table.remove(where.namespace);
        model.remove(where);
      } else {
        Cell<TtlValue<Boolean>> cell = new Cell<>(new TtlValue<>(random.nextBoolean(), step));
        if (random.nextBoolean()) {
          SpentMark.putOn(cell, random.nextLong(), random.nextLong());
        }
        model.put(where, kept(cell));
        table.put(where.namespace, cell);
      }
      if (step % (steps * 3 / 10) == 0) {
        var handle = storage.snapshot(0, 0, null, null).get().getJobManagerOwnedSnapshot();
        taken.put((SlotSnapshot) handle, new HashMap<>(model));
      }
    }
    assertThat(contents(storage).equals(model)).as("the live state").isTrue();
    for (var each : taken.entrySet()) {
      SlotStorage<String> restored = empty();
      each.getKey().restoreInto(restored, getClass().getClassLoader());
      assertThat(contents(restored).equals(each.getValue())).as("a snapshot").isTrue();
    }
  }

  @Test
  void idsThatAreRestoredAsTheyLieGrowApartFromTheirSnapshot_andCanBeDivided() throws Exception {
    SlotStorage<String> storage = empty();
    Map<Where, Kept> model = new HashMap<>();
    addIds(storage, 0, Pane.MANY_KEYS + 500, model);
    SlotSnapshot first = snapshotOf(storage);

    Map<Where, Kept> ofTheHeir = new HashMap<>(model);
    SlotStorage<String> heir = restored(first, KeyGroupRange.of(0, 7));
    addIds(heir, Pane.MANY_KEYS, Pane.MANY_KEYS + 2_000, ofTheHeir);
    addIds(storage, -2_000, 0, new HashMap<>());

    assertThat(contents(restored(first, KeyGroupRange.of(0, 7))).equals(model)).isTrue();
    SlotSnapshot second = snapshotOf(heir);
    Map<Where, Kept> lower = contents(restored(second, KeyGroupRange.of(0, 2)));
    Map<Where, Kept> both = contents(restored(second, KeyGroupRange.of(3, 7)));
    assertThat(lower.size() + both.size()).isEqualTo(ofTheHeir.size());
    both.putAll(lower);
    assertThat(both.equals(ofTheHeir)).isTrue();
  }

  private static void addIds(SlotStorage<String> storage, int from, int to, Map<Where, Kept> model)
      throws Exception {
    Table<Integer, TtlValue<Boolean>> table = table(storage);
    for (int id = from; id < to; id++) {
      Cell<TtlValue<Boolean>> cell = new Cell<>(new TtlValue<>(true, (long) id + to));
      SpentMark.putOn(cell, id, to);
      model.put(new Where(keyOf(id), 0), kept(cell));
      storage.setKey(keyOf(id));
      table.put(0, cell);
    }
  }

  private static SlotSnapshot snapshotOf(SlotStorage<String> storage) throws Exception {
    return (SlotSnapshot) storage.snapshot(0, 0, null, null).get().getJobManagerOwnedSnapshot();
  }

  private SlotStorage<String> restored(SlotSnapshot snapshot, KeyGroupRange range)
      throws Exception {
    SlotStorage<String> storage = new SlotStorage<>(StringSerializer.INSTANCE, range, 8);
    ((SlotSnapshot) snapshot.getIntersection(range))
        .restoreInto(storage, getClass().getClassLoader());
    return storage;
  }

  private static String keyOf(int id) {
    return id + (id % 97 == 0 ? "東" : id % 89 == 0 ? "é".repeat(245 + id % 11) : "");
  }

  private static SlotStorage<String> empty() {
    return new SlotStorage<>(StringSerializer.INSTANCE, KeyGroupRange.of(0, 7), 8);
  }

  private static Table<Integer, TtlValue<Boolean>> table(SlotStorage<String> storage)
      throws Exception {
    var values = new TtlSerializer<Boolean>(LongSerializer.INSTANCE, BooleanSerializer.INSTANCE);
    return storage.table("seen", IntSerializer.INSTANCE, new CellSerializer<>(values));
  }

  private static Kept kept(Cell<TtlValue<Boolean>> cell) {
    return new Kept(
        cell.value.getUserValue(),
        cell.value.getLastAccessTimestamp(),
        cell.hasMarks() ? SpentMark.lineageOn(cell) : 0,
        cell.hasMarks() ? SpentMark.timestampOn(cell) : 0);
  }

  private static Map<Where, Kept> contents(SlotStorage<String> storage) throws Exception {
    Table<Integer, TtlValue<Boolean>> table = table(storage);
    Map<Where, Kept> found = new HashMap<>();
    for (var entry : storage.<Integer>entries("seen").toList()) {
      storage.setKey(entry.f0);
      found.put(new Where(entry.f0, entry.f1), kept(table.get(entry.f1)));
    }
    return found;
  }
}
