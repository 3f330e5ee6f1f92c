package dev.tidemark.flink.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.flink.api.common.serialization.SerializerConfigImpl;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.runtime.state.CheckpointableKeyedStateBackend;
import org.apache.flink.runtime.state.internal.InternalKvState;
import org.apache.flink.runtime.state.ttl.TtlStateFactory;
import org.apache.flink.streaming.api.operators.co.IntervalJoinOperator.BufferEntry;
import org.apache.flink.streaming.api.operators.co.IntervalJoinOperator.BufferEntrySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A job that keeps every object which it has read or stored, changes them at any time, and often
 * forgets to write back. It must see just what it would on a real RocksDB.
 */
public class CopiesTest {
  private static final int STEPS = 20_000;
  private static final TypeSerializer<Item> ITEMS =
      Types.POJO(Item.class).createSerializer(new SerializerConfigImpl());

  @TempDir private Path folder;

  public static class Item {
    public long cents;
    public double share;
    public boolean flagged;
    public String name = "";
    public long @Nullable [] parts;
    public transient int unsaved;

    @Override
    public String toString() {
      return "%d %s %b %s %s %d"
          .formatted(cents, share, flagged, name, Arrays.toString(parts), unsaved);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false, false", "2, false, false", "3, true, false", "4, false, true"})
  @SuppressWarnings({"unchecked", "rawtypes"})
  void aChangeCountsOnlyOnceItIsWritten(long seed, boolean expires, boolean onTheHeap)
      throws Exception {
    TypeSerializer<Object> keys = (TypeSerializer) IntSerializer.INSTANCE;
    List<String> expected;
    List<String> seen;
    try (Backends backends = new Backends(folder)) {
      expected = new CarelessJob(backends.rocksDb(keys), expires, seed).run();
      seen = new CarelessJob(backends.copying(keys, onTheHeap), expires, seed).run();
    }

    for (int step = 0; step < STEPS; step++) {
      assertThat(seen.get(step)).as("step %d", step).isEqualTo(expected.get(step));
    }
  }

  private static final class CarelessJob {
    private final CheckpointableKeyedStateBackend<Object> backend;
    private final boolean expires;
    private final SplittableRandom random;
    private final ListState<Item> list;
    private final ValueState<Item> value;

    /** As Flink's interval join has it. */
    private final MapState<Integer, List<BufferEntry<Item>>> buffer;

    private final List<Item> kept = new ArrayList<>(List.of(new Item()));
    private List<Item> lastRead = new ArrayList<>();

    CarelessJob(CheckpointableKeyedStateBackend<Object> backend, boolean expires, long seed)
        throws Exception {
      this.backend = backend;
      this.expires = expires;
      random = new SplittableRandom(seed);
      list = open(new ListStateDescriptor<>("list", ITEMS));
      value = open(new ValueStateDescriptor<>("value", ITEMS));
      var entries = new ListSerializer<>(new BufferEntrySerializer<>(ITEMS));
      buffer = open(new MapStateDescriptor<>("buffer", IntSerializer.INSTANCE, entries));
    }

    @SuppressWarnings("unchecked")
    private <S extends State> S open(StateDescriptor<S, ?> descriptor) throws Exception {
      if (expires) {
        descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofDays(1)).build());
      }
      S state =
          TtlStateFactory.createStateAndWrapWithTtlIfEnabled(
              IntSerializer.INSTANCE, descriptor, backend, () -> 0);
      ((InternalKvState<?, Integer, ?>) state).setCurrentNamespace(0);
      return state;
    }

    List<String> run() throws Exception {
      try {
        backend.setCurrentKey(0);
        List<String> seen = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
          seen.add(step() + " beside " + lastRead);
        }
        return seen;
      } finally {
        backend.dispose();
      }
    }

    private String step() throws Exception {
      switch (random.nextInt(14)) {
        case 0 -> backend.setCurrentKey(random.nextInt(2));
        case 1 -> list.add(any());
        case 2 -> list.addAll(List.of(any(), new Item()));
        case 3, 4 -> readTheList();
        case 5, 6 -> list.update(lastRead);
        case 7 -> rearrange();
        case 8, 9 -> change(any());
        case 10 -> value.update(any());
        case 11 -> {
          return shown(value.value());
        }
        default -> {
          return useTheBuffer();
        }
      }
      return "";
    }

    private void readTheList() throws Exception {
      Iterable<Item> read = Objects.requireNonNullElse(list.get(), new ArrayList<>());
      lastRead = read instanceof ArrayList<Item> itself ? itself : new ArrayList<>();
      if (!(read instanceof ArrayList)) {
        read.forEach(lastRead::add);
      }
      lastRead.subList(0, Math.max(0, lastRead.size() - 12)).clear();
      kept.addAll(lastRead);
    }

    private void rearrange() {
      switch (random.nextInt(4)) {
        case 0 -> lastRead.removeIf(item -> random.nextInt(4) == 0);
        case 1 -> lastRead.add(random.nextInt(lastRead.size() + 1), any());
        case 2 -> lastRead.sort(Comparator.comparingLong(item -> item.cents));
        default -> Collections.reverse(lastRead);
      }
    }

    private void change(Item item) {
      switch (random.nextInt(7)) {
        case 0 -> item.cents = random.nextLong(100) << random.nextInt(56);
        case 1 -> item.share = -item.share;
        case 2 -> item.flagged ^= true;
        case 3 -> item.name = "name " + random.nextInt(100);
        case 4 -> item.parts = item.parts == null ? new long[1] : null;
        case 5 -> item.unsaved++;
        default -> Objects.requireNonNullElse(item.parts, new long[1])[0]++;
      }
    }

    private String useTheBuffer() throws Exception {
      int time = random.nextInt(2);
      List<BufferEntry<Item>> entries =
          Objects.requireNonNullElse(buffer.get(time), new ArrayList<>());
      String seen = entries.stream().map(entry -> shown(entry.getElement())).toList().toString();
      entries.add(new BufferEntry<>(any(), false));
      if (random.nextBoolean()) {
        buffer.put(time, entries.subList(Math.max(0, entries.size() - 3), entries.size()));
      }
      return seen;
    }

    /** Also whether it is an object that the job has had before, which it never is. */
    private String shown(@Nullable Item item) {
      String seen = item + " " + kept.contains(item);
      kept.add(item == null ? new Item() : item);
      return seen;
    }

    private Item any() {
      kept.subList(0, Math.max(0, kept.size() - 30)).clear();
      return kept.get(random.nextInt(kept.size()));
    }
  }
}
