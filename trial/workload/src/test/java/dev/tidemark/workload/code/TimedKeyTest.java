package dev.tidemark.workload.code;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimedKeyTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 100})
  void itsTimersAreThoseOfASortedMap_whateverIsDoneToACopy(int times) {
    SplittableRandom random = new SplittableRandom(times);
    TimedKey key = new TimedKey();
    TreeMap<Long, Long> plain = new TreeMap<>();
    for (long step = 0; step < 5_000; step++) {
      long time = random.nextInt(times) == 0 ? Long.MAX_VALUE : random.nextInt(times);
      switch (random.nextInt(5)) {
        case 0 -> {
          key.deleteTimer(time);
          plain.remove(time);
        }
        case 1 -> {
          if (key.hasTimer()) {
            assertThat(key.takeFirstTimer()).isEqualTo(plain.pollFirstEntry().getKey());
          }
        }
        case 2 -> {
          TimedKey copy = new TimedKey();
          copy.copyTimersOf(key);
          TreeMap<Long, Long> copied = new TreeMap<>();
          while (copy.hasTimer()) {
            copied.put(copy.firstTimer(), copy.firstSetAt());
            copy.takeFirstTimer();
          }
          assertThat(copied).isEqualTo(plain);
        }
        default -> {
          key.setTimer(time, step);
          plain.putIfAbsent(time, step);
        }
      }
      assertThat(key.hasTimer()).isEqualTo(!plain.isEmpty());
    }
  }
}
