package dev.tidemark.workload.code;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SelfContainedTest {
  static final class Plain {
    static final String LIMIT = "1.5";
    static final long HOUR = Duration.ofHours(1).toMillis();

    record Pay(long time, BigDecimal amount) {}

    final Map<String, List<Pay>> pays = new HashMap<>();

    String take(String key, long time) {
      pays.computeIfAbsent(key, first -> new ArrayList<>())
          .add(new Pay(time + HOUR, new BigDecimal(LIMIT)));
      return key + pays.get(key).stream().sorted(Comparator.comparingLong(Pay::time)).toList();
    }
  }

  enum State {
    OPEN
  }

  static class WithAnEnum {
    Object state = State.OPEN;
  }

  static final class ByItsParent extends WithAnEnum {}

  static final class ByAReference {
    final Supplier<Object> states = WithAnEnum::new;
  }

  static final class WithAnEnumOfTheJdk {
    record Slot(DayOfWeek day) {}

    final Map<Object, Long> counts = new HashMap<>(Map.of(new Slot(DayOfWeek.MONDAY), 1L));
  }

  static final class WithAConstantObject {
    static final Object NONE = new Object();

    Object last = NONE;
  }

  static final class WithAMarker {
    static final BigDecimal NONE = new BigDecimal("-1");

    BigDecimal last = NONE;
  }

  static final class WithAComputedText {
    static final String NONE = String.valueOf(-1);

    String last = NONE;
  }

  static final class WithAStaticCounter {
    static long next;
  }

  static final class WithAClassAsAKey {
    final Map<Object, Long> counts = new HashMap<>(Map.of(List.of(String.class), 1L));
  }

  static final class WithAThreadLocal {
    final Object local = new ThreadLocal<String>();
  }

  @Test
  void collectionsRecordsAndConstantValuesOutliveARestart() {
    assertThat(isSelfContained(Plain.class)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        WithAnEnum.class,
        ByItsParent.class,
        ByAReference.class,
        WithAnEnumOfTheJdk.class,
        WithAConstantObject.class,
        WithAMarker.class,
        WithAComputedText.class,
        WithAStaticCounter.class,
        WithAClassAsAKey.class,
        WithAThreadLocal.class
      })
  void whatARestartResetsIsFoundWhereverItIs(Class<?> model) {
    assertThat(isSelfContained(model)).isFalse();
  }

  private static boolean isSelfContained(Class<?> model) {
    return SelfContained.is(model.getName(), model.getClassLoader());
  }
}
