package dev.tidemark.flink.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.CellSerializer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.BigIntType;
import org.apache.flink.table.types.logical.VarCharType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the many ids of a deduplication in SQL to a plain map. */
class PackedRowsTest {
  private static final KeyGroupRange ALL = KeyGroupRange.of(0, 7);

  private final RowDataSerializer keys =
      new RowDataSerializer(new BigIntType(), VarCharType.STRING_TYPE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyAgreeWithTheModel_alsoWhenRestoredAndDivided(boolean removesSome) throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    SlotStorage<RowData> storage = new SlotStorage<>(keys, ALL, 8);
    Map<RowData, Long> model = new HashMap<>();
    for (int round = 0; round < 3; round++) {
      SlotSnapshot taken = snapshotOf(storage);
      Map<RowData, Long> then = new HashMap<>(model);
      Table<Integer, Long> table = table(storage);
      for (long step = 0; step < Pane.MANY_KEYS; step++) {
        RowData key = keyOf(random.nextLong(4L * Pane.MANY_KEYS));
        storage.setKey(key);
        if (removesSome && random.nextInt(4) == 0) {
          table.remove(0);
          model.remove(key);
        } else {
          table.put(0, new Cell<>(step));
          model.put(key, step);
        }
      }

      assertThat(contents(storage).equals(model)).as("the live state").isTrue();
      Map<RowData, Long> parts = contents(restored(taken, KeyGroupRange.of(0, 2)));
      parts.putAll(contents(restored(taken, KeyGroupRange.of(3, 7))));
      assertThat(parts.equals(then)).as("the snapshot before").isTrue();
      storage = restored(snapshotOf(storage), ALL);
    }
  }

  @Test
  void beyondTheFirstOnesTheyAreNoObjects() throws Exception {
    SlotStorage<RowData> storage = new SlotStorage<>(keys, ALL, 8);
    Table<Integer, Long> table = table(storage);
    for (long id = 0; id <= Pane.MANY_KEYS; id++) {
      storage.setKey(keyOf(id));
      table.put(0, new Cell<>(id));
    }

    assertThat(storage.slots().pane().refs[Pane.MANY_KEYS]).isInstanceOf(PackedKeys.class);
  }

  /** Some are too long to be packed. */
  private RowData keyOf(long id) {
    StringData text = StringData.fromString("x".repeat((int) (id % 260)));
    return keys.toBinaryRow(GenericRowData.of(id, text)).copy();
  }

  private static SlotSnapshot snapshotOf(SlotStorage<RowData> storage) throws Exception {
    table(storage);
    return (SlotSnapshot) storage.snapshot(0, 0, null, null).get().getJobManagerOwnedSnapshot();
  }

  private SlotStorage<RowData> restored(SlotSnapshot snapshot, KeyGroupRange range)
      throws Exception {
    SlotStorage<RowData> storage = new SlotStorage<>(keys, range, 8);
    ((SlotSnapshot) snapshot.getIntersection(range))
        .restoreInto(storage, getClass().getClassLoader());
    return storage;
  }

  private static Table<Integer, Long> table(SlotStorage<RowData> storage) throws Exception {
    return storage.table(
        "seen", IntSerializer.INSTANCE, new CellSerializer<>(LongSerializer.INSTANCE));
  }

  private static Map<RowData, Long> contents(SlotStorage<RowData> storage) throws Exception {
    Table<Integer, Long> table = table(storage);
    Map<RowData, Long> found = new HashMap<>();
    for (var entry : storage.<Integer>entries("seen").toList()) {
      storage.setKey(entry.f0);
      assertThat(entry.f0.getArity()).isEqualTo(2);
      found.put(entry.f0, table.get(0).value);
    }
    return found;
  }
}
