package dev.tidemark.flink.state;

import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.verdict.StateSize;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Weighs each operator's keyed state at two checkpoints of a trial: half-way through its records,
 * and after its end. What is left then, no window or timer will ever clear.
 */
public final class StateScales {
  /** A first point that a fault has put off for longer leaves too few records to show a trend. */
  private static final double LATEST_SHARE = 0.8;

  /** A checkpoint's number may come again after a restart. */
  private record Round(int restarts, long checkpoint) {}

  private static final class Weighing {
    final Map<String, Long> bytesByState = new LinkedHashMap<>();
    double share;
    int tasks;
  }

  private static final class Operator {
    final Map<Round, Weighing> open = new HashMap<>();
    final Set<String> expiring = new HashSet<>();
    @Nullable Weighing halfWay;
    @Nullable Weighing end;
  }

  private final Map<Expiries.Owner, Operator> operators =
      new TreeMap<>(Comparator.comparing(Expiries.Owner::id));

  /**
   * @param expiring the states that have a time to live. Flink's clean-up of them is not simulated
   */
  void snapshotTaken(
      Expiries.Owner owner,
      TaskHost host,
      long checkpoint,
      Set<String> expiring,
      Supplier<Map<String, Long>> bytesByState) {
    Operator operator = operators.computeIfAbsent(owner, first -> new Operator());
    boolean ended = host.inputEnded();
    if (ended ? operator.end != null : operator.halfWay != null || host.shareOfRecords() < 0.5) {
      return;
    }
    operator.expiring.addAll(expiring);
    Round round = new Round(host.restarts(), ended ? -checkpoint : checkpoint);
    Weighing weighing = operator.open.computeIfAbsent(round, first -> new Weighing());
    weighing.share = host.shareOfRecords();
    bytesByState
        .get()
        .forEach((name, bytes) -> weighing.bytesByState.merge(name, bytes, Long::sum));
    if (++weighing.tasks == host.parallelism()) {
      if (ended) {
        operator.end = weighing;
      } else {
        operator.halfWay = weighing;
      }
    }
  }

  public List<String> cells() {
    List<StateSize> sizes = new ArrayList<>();
    Map<String, Integer> namesakes = new HashMap<>();
    operators.forEach(
        (owner, operator) -> {
          int nth = namesakes.merge(owner.name(), 1, Integer::sum);
          String name = nth == 1 ? owner.name() : owner.name() + " #" + nth;
          Weighing first = operator.halfWay;
          Weighing last = operator.end;
          if (first == null || last == null) {
            return;
          }
          last.bytesByState.forEach(
              (state, end) -> {
                long before = first.bytesByState.getOrDefault(state, 0L);
                boolean grows =
                    !operator.expiring.contains(state) && keptItsPace(before, first.share, end);
                sizes.add(new StateSize(name, state, before, end, grows));
              });
        });
    return sizes.stream()
        .sorted(StateSize.MOST_TELLING_FIRST)
        .limit(StateSize.MOST)
        .flatMap(size -> size.cells().stream())
        .toList();
  }

  private static boolean keptItsPace(long before, double share, long end) {
    return before > 0
        && share <= LATEST_SHARE
        && (double) (end - before) / (1 - share) >= (double) before / share / 2;
  }
}
