package dev.tidemark.flink.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.flink.lineage.Cell;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;

class ByteOrderedMapTest {
  @Property(tries = 20, seed = "1")
  void itAgreesWithATree_andSoDoesItsWalk(@ForAll long seed) {
    agree(seed, LongSerializer.INSTANCE, number -> number - 100L);
    agree(seed, IntSerializer.INSTANCE, number -> number - 100);
    agree(seed, StringSerializer.INSTANCE, number -> (number % 2 == 0 ? "" : "account-") + number);
  }

  private static <K> void agree(long seed, TypeSerializer<K> serializer, IntFunction<K> keys) {
    SplittableRandom random = new SplittableRandom(seed);
    ByteOrder<K> order = new ByteOrder<>(serializer);
    Map<K, Cell<Integer>> map = new ByteOrderedMap<>(order);
    Map<K, Cell<Integer>> tree = new TreeMap<>(order);
    int keyCount = 1 << random.nextInt(11);
    for (int step = 1; step <= 3_000; step++) {
      K key = keys.apply(random.nextInt(keyCount));
      Cell<Integer> cell = new Cell<>(step);
      assertThat(map.get(key)).isSameAs(tree.get(key));
      if (random.nextInt(3) > 0) {
        assertThat(map.put(key, cell)).isSameAs(tree.put(key, cell));
      } else {
        assertThat(map.remove(key)).isSameAs(tree.remove(key));
      }
      if (step % 500 == 0) {
        List<Map.Entry<K, Cell<Integer>>> all = List.copyOf(map.entrySet());
        assertThat(all).isEqualTo(List.copyOf(tree.entrySet()));
        assertThat(walk(map, tree, random.nextInt(all.size() + 1))).isEqualTo(all);
      }
    }
  }

  /** Removes the first so many on its way. */
  private static <K> List<Map.Entry<K, Cell<Integer>>> walk(
      Map<K, Cell<Integer>> map, Map<K, Cell<Integer>> tree, int removals) {
    List<Map.Entry<K, Cell<Integer>>> seen = new ArrayList<>();
    for (var walk = new SortedEntries<K, Integer>(() -> map, map::remove); walk.hasNext(); ) {
      var entry = walk.next();
      seen.add(Map.entry(entry.getKey(), entry.getValue()));
      if (seen.size() <= removals) {
        walk.remove();
        tree.remove(entry.getKey());
      }
    }
    return seen;
  }
}
