package dev.tidemark.flink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.CellSerializer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.api.common.typeutils.base.array.LongPrimitiveArraySerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.util.StateMigrationException;
import org.junit.jupiter.api.Test;

class SlotStorageTest {
  private static final int KEYS = 60;
  private static final int NAMESPACES = 3;
  private static final int KEY_GROUPS = 8;

  private record Taken(SlotSnapshot snapshot, Map<String, Long> expected) {}

  @Property(tries = 50, seed = "1")
  void whenStateChangesAfterSnapshots_eachRestoresItsOwnMoment(@ForAll long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    SlotStorage<Integer> storage = storage();
    Map<String, Long> model = new TreeMap<>();
    List<Taken> taken = new ArrayList<>();
    for (int step = 0; step < 2_000; step++) {
      int key = random.nextInt(KEYS);
      int namespace = random.nextInt(NAMESPACES);
      String name = random.nextBoolean() ? "first" : "second";
      Table<Integer, long[]> table = table(storage, name);
      storage.setKey(key);
      int action = random.nextInt(200);
      if (action < 140) {
        Cell<long[]> cell = table.get(namespace);
        if (cell == null) {
          table.put(namespace, new Cell<>(new long[] {step}));
        } else {
          cell.value[0] += step;
        }
        model.merge(name + key + "/" + namespace, (long) step, Long::sum);
      } else if (action < 198) {
        table.remove(namespace);
        model.remove(name + key + "/" + namespace);
      } else if (action == 198 || taken.isEmpty()) {
        KeyedStateHandle handle =
            storage.snapshot(0, 0, null, null).get().getJobManagerOwnedSnapshot();
        taken.add(new Taken((SlotSnapshot) handle, Map.copyOf(model)));
      } else {
        taken.get(random.nextInt(taken.size())).snapshot.serialize();
      }
    }
    for (Taken each : taken) {
      Map<String, Long> restored = contents(each.snapshot, KeyGroupRange.of(0, 2));
      contents(each.snapshot, KeyGroupRange.of(3, 7))
          .forEach((name, value) -> assertThat(restored.put(name, value)).isNull());
      assertThat(restored).isEqualTo(each.expected);
    }
  }

  @Test
  void whenAnObjectInTwoTablesIsChangedThroughOne_theSnapshotHasBothAsTheyWere() throws Exception {
    SlotStorage<Integer> storage = storage();
    long[] both = {1};
    storage.setKey(7);
    table(storage, "first").put(0, new Cell<>(both));
    table(storage, "second").put(0, new Cell<>(both));
    var snapshot = storage.snapshot(0, 0, null, null).get().getJobManagerOwnedSnapshot();

    table(storage, "second").remove(0);
    long[] live = table(storage, "first").get(0).value;
    live[0] = 2;

    assertThat(live).isSameAs(both);
    assertThat(contents((SlotSnapshot) snapshot, KeyGroupRange.of(0, KEY_GROUPS - 1)))
        .isEqualTo(Map.of("first7/0", 1L, "second7/0", 1L));
  }

  @Test
  void whenMoreTimesAreSetThanAreRemembered_eachTimerFiresOnceAndInOrder() throws Exception {
    Slots slots = new Slots(LongSerializer.INSTANCE);
    TimerQueue queue = new TimerQueue(slots, 0);
    for (long key = 0; key < 3; key++) {
      slots.setKey(key);
      LongStream.range(0, 4_000).forEach(step -> queue.add("none", step * 7 % 2_000));
    }
    List<Long> fired = new ArrayList<>();

    queue.fireUpTo(Long.MAX_VALUE, (pane, slot, time) -> fired.add(time));

    assertThat(fired).isEqualTo(LongStream.range(0, 6_000).map(n -> n / 3).boxed().toList());
    assertThat(slots.asTheyAre()).isEmpty();
  }

  @Test
  void whenRestoredStateHasAnIncompatibleSerializer_itIsRefused() throws Exception {
    SlotStorage<Integer> storage = storage();
    table(storage, "first");
    SlotStorage<Integer> restored = storage();
    ((SlotSnapshot) storage.snapshot(0, 0, null, null).get().getJobManagerOwnedSnapshot())
        .restoreInto(restored, getClass().getClassLoader());
    CellSerializer<String> strings = new CellSerializer<>(StringSerializer.INSTANCE);

    assertThatThrownBy(() -> restored.table("first", IntSerializer.INSTANCE, strings))
        .isInstanceOf(StateMigrationException.class)
        .hasMessageContaining("first");
  }

  @Test
  void whenAFiringTimerSetsAnEarlierOne_itFiresBeforeTheRest() throws Exception {
    Slots slots = new Slots(LongSerializer.INSTANCE);
    TimerQueue queue = new TimerQueue(slots, 0);
    slots.setKey("key");
    LongStream.of(30, 10, 20, 10, 25, 40).forEach(time -> queue.add("window", time));
    queue.remove("window", 25);
    List<Long> fired = new ArrayList<>();

    queue.fireUpTo(
        30,
        (pane, slot, time) -> {
          fired.add(time);
          if (time == 20) {
            queue.add("window", 5);
          }
        });

    assertThat(fired).containsExactly(10L, 20L, 5L, 30L);
    assertThat(queue.earliestTime()).isEqualTo(40);
  }

  @Test
  void whenLongKeysShareAHash_eachKeepsItsOwnTimersInOrder() throws Exception {
    Slots slots = new Slots(LongSerializer.INSTANCE);
    TimerQueue queue = new TimerQueue(slots, 0);
    List<Long> keys = LongStream.range(0, 100).map(half -> half << 32 | half).boxed().toList();
    for (long key : keys) {
      slots.setKey(key);
      queue.add("window", 10);
    }
    List<Object> fired = new ArrayList<>();

    queue.fireUpTo(10, (pane, slot, time) -> fired.add(pane.key(slot)));

    assertThat(fired).isEqualTo(keys);
    assertThat(slots.asTheyAre()).isEmpty();
  }

  @Test
  void whenATimeHasFired_aTimerSetForItAgainFiresAgain() throws Exception {
    Slots slots = new Slots(LongSerializer.INSTANCE);
    TimerQueue queue = new TimerQueue(slots, 0);
    slots.setKey("key");
    List<Long> fired = new ArrayList<>();

    for (int round = 0; round < 2; round++) {
      queue.add("window", 10);
      queue.add("window", 20);
      queue.fireUpTo(20, (pane, slot, time) -> fired.add(time));
    }

    assertThat(fired).containsExactly(10L, 20L, 10L, 20L);
  }

  private static SlotStorage<Integer> storage() {
    return new SlotStorage<>(
        IntSerializer.INSTANCE, KeyGroupRange.of(0, KEY_GROUPS - 1), KEY_GROUPS);
  }

  private static Table<Integer, long[]> table(SlotStorage<Integer> storage, String name)
      throws Exception {
    return storage.table(
        name, IntSerializer.INSTANCE, new CellSerializer<>(LongPrimitiveArraySerializer.INSTANCE));
  }

  private Map<String, Long> contents(SlotSnapshot snapshot, KeyGroupRange range) throws Exception {
    SlotStorage<Integer> storage = storage();
    ((SlotSnapshot) snapshot.getIntersection(range))
        .restoreInto(storage, getClass().getClassLoader());
    Map<String, Long> contents = new TreeMap<>();
    for (String name : List.of("first", "second")) {
      Table<Integer, long[]> table = table(storage, name);
      for (Tuple2<Integer, Integer> entry : storage.<Integer>entries(name).toList()) {
        storage.setKey(entry.f0);
        contents.put(name + entry.f0 + "/" + entry.f1, table.get(entry.f1).value[0]);
      }
    }
    return contents;
  }
}
