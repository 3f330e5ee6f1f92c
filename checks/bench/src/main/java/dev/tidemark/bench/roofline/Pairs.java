package dev.tidemark.bench.roofline;

import static dev.tidemark.bench.roofline.BareJob.field;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;

/** An interval join. A key drops its old records when it gets a new one. */
final class Pairs {
  private record Held(Object record, long time) {}

  private record Sides(Deque<Held> left, Deque<Held> right) {}

  private final ProcessJoinFunction<Object, Object, Object> function;
  private final long lower;
  private final long upper;
  private final Outlet out;
  private final Map<Object, Sides> byKey = new HashMap<>();
  long watermark = Long.MIN_VALUE;

  Pairs(Object operator, Outlet out) throws Exception {
    this.out = out;
    function = new Keyed().opened(field(operator, "userFunction"));
    lower = field(operator, "lowerBound");
    upper = field(operator, "upperBound");
  }

  void add(boolean isLeft, Object key, Object record, long time) throws Exception {
    Sides sides =
        byKey.computeIfAbsent(key, none -> new Sides(new ArrayDeque<>(2), new ArrayDeque<>(2)));
    Held own = new Held(record, time);
    drop(sides.left, upper);
    drop(sides.right, -lower);
    (isLeft ? sides.left : sides.right).add(own);
    for (Held other : isLeft ? sides.right : sides.left) {
      Held left = isLeft ? own : other;
      Held right = isLeft ? other : own;
      if (right.time >= left.time + lower && right.time <= left.time + upper) {
        function.processElement(
            left.record, right.record, null, out.at(Math.max(time, other.time)));
      }
    }
  }

  private void drop(Deque<Held> held, long reach) {
    while (!held.isEmpty() && held.element().time + reach < watermark) {
      held.remove();
    }
  }
}
