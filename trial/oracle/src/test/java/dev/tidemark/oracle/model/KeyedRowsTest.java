package dev.tidemark.oracle.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.MemoryScratch;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class KeyedRowsTest {
  private record Key(long first, long second) {}

  @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
  void rowsAreThoseOfAMapUnderAnyBudget(@ForAll long seed) {
    Random random = new Random(seed);
    KeyedRows rows = new KeyedRows(2, 3, new Spill(new MemoryScratch(), random.nextInt(200)));
    Map<Key, Long> model = new HashMap<>();
    int keys = 1 + random.nextInt(40);
    for (int step = 0; step < 3_000; step++) {
      Key key = new Key(random.nextInt(keys), 60_000L * random.nextInt(keys));
      int row = rows.find(key.first, key.second);
      assertThat(row != KeyedRows.NONE).isEqualTo(model.containsKey(key));
      if (row == KeyedRows.NONE) {
        row = rows.insert(key.first, key.second);
        assertThat(rows.get(row, 2)).isZero();
        rows.set(row, 2, step + 1L);
        model.put(key, step + 1L);
      } else if (random.nextBoolean()) {
        assertThat(rows.get(row, 2)).isEqualTo(model.remove(key));
        rows.delete(row);
      }
    }

    Map<Key, Long> left = new HashMap<>();
    rows.forEach(row -> left.put(new Key(rows.get(row, 0), rows.get(row, 1)), rows.get(row, 2)));
    assertThat(left).isEqualTo(model);
  }

  @Test
  void whenOneRowInFiftyStays_thePagesAreStillHalfFull() {
    KeyedRows rows = new KeyedRows(1, 1, new Spill(new MemoryScratch(), 10_000));
    int highest = 0;
    for (int key = 0; key < 100_000; key++) {
      highest = Math.max(highest, rows.insert(key));
      if (key >= 500 && key % 50 != 0) {
        rows.delete(rows.find(key - 500));
      }
    }

    assertThat(highest).isLessThan(2 * rows.size() + 64);
  }
}
