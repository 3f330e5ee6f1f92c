package dev.tidemark.workload.code;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StateCopyTest {
  private record Pay(long time, BigDecimal amount) {}

  private record Window(int start, List<Pay> pays) {}

  private record Guarded(List<Integer> items) {
    Guarded {
      items = new ArrayList<>(items);
    }
  }

  /** It holds what models do, and reaches some of it in two ways. */
  private static final class Model {
    private static final Pay NONE = new Pay(0, BigDecimal.ZERO);

    final class Card {
      final Deque<Pay> recent = new ArrayDeque<>();
      final long[] sums = new long[3];
      Pay last = NONE;

      @SuppressWarnings("ReferenceEquality")
      @Override
      public String toString() {
        return recent + Arrays.toString(sums) + (last == NONE) + events;
      }
    }

    final Map<String, Card> cards = new HashMap<>();
    final Map<Integer, Card> byUse = new LinkedHashMap<>(4, 0.75f, true);
    final Map<Integer, Window> windows = new TreeMap<>(Comparator.reverseOrder());
    final Map<DayOfWeek, StringBuilder> notes = new EnumMap<>(DayOfWeek.class);
    final PriorityQueue<Pay> due = new PriorityQueue<>(Comparator.comparingLong(Pay::time));
    final Set<Pay> seen = new HashSet<>();
    int events;

    String take(int event) {
      events++;
      Pay pay = new Pay(event % 7, BigDecimal.valueOf(event % 3));
      Card card = cards.computeIfAbsent("card" + event % 20, first -> new Card());
      byUse.putIfAbsent(event % 20, card);
      card.recent.add(pay);
      card.sums[event % 3] += event;
      card.last = event % 5 == 0 ? pay : card.last;
      windows.computeIfAbsent(event % 4, at -> new Window(at, new ArrayList<>())).pays.add(pay);
      notes.computeIfAbsent(DayOfWeek.of(1 + event % 7), day -> new StringBuilder()).append(event);
      due.add(pay);
      return List.of(cards, byUse, windows, notes, seen.remove(pay) ? due.remove() : seen.add(pay))
          .toString();
    }

    List<String> takeAll(long seed, int count) {
      return new SplittableRandom(seed).ints(count, 0, 1_000).mapToObj(this::take).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10, 100})
  void aCopyAndItsOriginalEachGoOnAsOneThatWasNeverCopied(int before) {
    List<Model> models = List.of(new Model(), new Model(), new Model());
    models.forEach(model -> model.takeAll(1, before));

    Model copy = (Model) Objects.requireNonNull(StateCopy.of(models.get(0)));

    assertThat(copy.takeAll(2, 50)).isEqualTo(models.get(1).takeAll(2, 50));
    assertThat(models.get(0).takeAll(3, 50)).isEqualTo(models.get(2).takeAll(3, 50));
  }

  @Test
  @SuppressWarnings("JdkObsolete")
  void aLongChainNeedsNoDeepStack() {
    List<Integer> chain = new LinkedList<>(IntStream.range(0, 50_000).boxed().toList());

    assertThat(StateCopy.of(chain)).isNotSameAs(chain).isEqualTo(chain);
  }

  static Stream<Object> moreThanData() {
    int[] cell = {1};
    return Stream.of(
        Thread.currentThread(),
        new ThreadLocal<String>(),
        new WeakHashMap<>(Map.of("key", 1)),
        new HashSet<>(List.of(new StringBuilder("a"), new StringBuilder("b"))),
        new Guarded(List.of(1)),
        (IntSupplier) () -> cell[0]++);
  }

  @ParameterizedTest
  @MethodSource("moreThanData")
  void itGivesUpAtWhatItCannotCopyExactly(Object held) {
    assertThat(StateCopy.of(new ArrayList<>(List.of(held)))).isNull();
  }
}
