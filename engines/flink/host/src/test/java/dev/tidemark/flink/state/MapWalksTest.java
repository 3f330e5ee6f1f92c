package dev.tidemark.flink.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.java.tuple.Tuple1;
import org.apache.flink.api.java.typeutils.runtime.TupleSerializer;
import org.apache.flink.runtime.state.CheckpointableKeyedStateBackend;
import org.apache.flink.runtime.state.internal.InternalMapState;
import org.apache.flink.runtime.state.ttl.TtlStateFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Walks of large maps, while the key and the namespace change, beside those on a real RocksDB. */
class MapWalksTest {
  private static final int KEYS = 3;
  private static final int NAMESPACES = 2;
  private static final int ENTRIES = 300;
  private static final int STEPS = 40_000;

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({
    "1, false, false, false",
    "2, true, false, false",
    "3, false, true, false",
    "4, true, true, true"
  })
  @SuppressWarnings({"unchecked", "rawtypes"})
  void aWalkStaysWhereItBegan(long seed, boolean reusesItsKey, boolean expires, boolean onTheHeap)
      throws Exception {
    Tuple1<Integer> reused = new Tuple1<>();
    IntFunction<Object> keys =
        number -> {
          reused.f0 = number;
          return reusesItsKey ? reused : (Object) number;
        };
    TypeSerializer<Object> serializer =
        reusesItsKey
            ? new TupleSerializer(Tuple1.class, new TypeSerializer[] {IntSerializer.INSTANCE})
            : (TypeSerializer) IntSerializer.INSTANCE;
    List<String> expected;
    List<String> seen;
    try (Backends backends = new Backends(folder)) {
      expected = new Walks(backends.rocksDb(serializer), keys, expires).run(seed);
      seen = new Walks(backends.copying(serializer, onTheHeap), keys, expires).run(seed);
    }

    for (int step = 0; step < expected.size(); step++) {
      assertThat(seen.get(step)).as("step %d", step).isEqualTo(expected.get(step));
    }
  }

  /** Several walks are open at once, and the entries that they gave are used later too. */
  private static final class Walks {
    private final CheckpointableKeyedStateBackend<Object> backend;
    private final IntFunction<Object> keys;
    private final InternalMapState<Object, Integer, Integer, Integer> map;
    private final List<Iterator<?>> open = new ArrayList<>();
    private Iterable<?> notBegun = List.of();
    private Map.Entry<Integer, Integer> kept = new AbstractMap.SimpleEntry<>(0, 0);

    @SuppressWarnings("unchecked")
    Walks(
        CheckpointableKeyedStateBackend<Object> backend, IntFunction<Object> keys, boolean expires)
        throws Exception {
      this.backend = backend;
      this.keys = keys;
      var state = new MapStateDescriptor<>("map", IntSerializer.INSTANCE, IntSerializer.INSTANCE);
      if (expires) {
        state.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofDays(1)).build());
      }
      map =
          (InternalMapState<Object, Integer, Integer, Integer>)
              TtlStateFactory.createStateAndWrapWithTtlIfEnabled(
                  IntSerializer.INSTANCE, state, backend, () -> 0);
    }

    List<String> run(long seed) throws Exception {
      try {
        for (int place = 0; place < KEYS * NAMESPACES; place++) {
          backend.setCurrentKey(keys.apply(place % KEYS));
          map.setCurrentNamespace(place / KEYS);
          for (int entry = 0; entry < ENTRIES; entry++) {
            map.put(entry, place);
          }
        }
        SplittableRandom random = new SplittableRandom(seed);
        List<String> seen = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
          seen.add(String.valueOf(step(random, step)));
        }
        return seen;
      } finally {
        backend.dispose();
      }
    }

    private Object step(SplittableRandom random, int step) throws Exception {
      switch (random.nextInt(12)) {
        case 0 -> backend.setCurrentKey(keys.apply(random.nextInt(KEYS)));
        case 1 -> map.setCurrentNamespace(random.nextInt(NAMESPACES));
        case 2, 3 -> map.put(random.nextInt(ENTRIES), step);
        case 4 -> {
          return map.get(random.nextInt(ENTRIES)) + " " + kept.getValue();
        }
        case 5 -> notBegun = List.of(map.keys(), map.values(), map.entries()).get(step % 3);
        default -> {
          return advance(random, step);
        }
      }
      return "";
    }

    @SuppressWarnings("unchecked")
    private Object advance(SplittableRandom random, int step) {
      if (open.size() < 3) {
        return open.add(notBegun.iterator());
      }
      int which = random.nextInt(open.size());
      Iterator<?> walk = open.get(which);
      if (!walk.hasNext()) {
        open.remove(which);
        return "ended";
      }
      Object next = walk.next();
      String seen =
          next instanceof Map.Entry<?, ?> entry
              ? entry.getKey() + "=" + entry.getValue()
              : next.toString();
      if (random.nextInt(20) == 0) {
        walk.remove();
      } else if (next instanceof Map.Entry<?, ?> entry && random.nextInt(10) == 0) {
        kept.setValue(step);
        kept = (Map.Entry<Integer, Integer>) entry;
      }
      return seen;
    }
  }
}
