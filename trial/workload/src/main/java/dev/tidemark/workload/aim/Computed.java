package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Boundary;
import dev.tidemark.spec.expression.Type;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A record of a {@link Step.Compute}. */
final class Computed extends Node {
  /** Runs a step's program, for all of its records in turn. */
  static final class Runner {
    final Step.Compute step;

    private final long[] registers;
    private final Boundary[] ofDoubles;
    private final int[] places;
    private final int[] targets;

    /** For each value that it makes, a place in the incoming record, or a register's complement. */
    private final int[] origins;

    private @Nullable Computed inHand;

    Runner(Step.Compute step) {
      this.step = step;
      registers = step.program().newRegisters();
      ofDoubles =
          step.program().boundaries().stream()
              .filter(boundary -> boundary.operands() == Type.Kind.FLOATING)
              .toArray(Boundary[]::new);
      BitSet used = step.program().usedRegisters();
      IntStream.of(step.filter()).filter(register -> register >= 0).forEach(used::set);
      // Most fields only pass through a stage, and need no register for that.
      Map<Integer, Integer> idle = new HashMap<>();
      Map<Integer, Integer> loaded = new LinkedHashMap<>();
      step.loads()
          .forEach(
              (place, value) ->
                  (used.get(value.register()) ? loaded : idle).put(value.register(), place));
      places = loaded.values().stream().mapToInt(Integer::intValue).toArray();
      targets = loaded.keySet().stream().mapToInt(Integer::intValue).toArray();
      origins =
          IntStream.concat(
                  IntStream.of(step.carried()),
                  IntStream.of(step.results())
                      .map(register -> idle.getOrDefault(register, ~register)))
              .toArray();
    }

    private long[] run(Computed record, long[] incoming) {
      inHand = record;
      for (int i = 0; i < places.length; i++) {
        registers[targets[i]] = incoming[places[i]];
      }
      if (record.wrong == null) {
        step.program().run(registers);
      } else {
        step.program().runWrongly(registers, record.wrong);
      }
      return registers;
    }
  }

  /** What an event that may be late adds to a {@link #cost}. */
  static final long UNSURE_EVENT = 1 << 12;

  final Node source;

  /** The last goal that it was found to meet. */
  @Nullable Goal served;

  private final Runner runner;

  /** Its registers, once it has been asked for one out of turn. Each boundary's search does so. */
  private long @Nullable [] kept;

  private long cost;
  private int costAt = -1;
  private @Nullable Boundary wrong;

  Computed(Runner runner, Node source) {
    this.runner = runner;
    this.source = source;
    source.readers.add(this);
  }

  @Override
  List<Node> sources() {
    return List.of(source);
  }

  @Override
  void compute() {
    long[] incoming = source.fresh().values;
    time = source.time;
    passes = source.passes;
    values = null;
    kept = null;
    if (incoming == null) {
      return;
    }
    long[] registers = runner.run(this, incoming);
    Step.Compute step = runner.step;
    int[] origins = runner.origins;
    long[] made = new long[origins.length];
    for (int i = 0; i < made.length; i++) {
      made[i] = origins[i] >= 0 ? incoming[origins[i]] : registers[~origins[i]];
    }
    passes &= step.filter() < 0 || registers[step.filter()] == 1;
    values = made;
  }

  /** Whether another step would make the same record of its source. */
  boolean isTheSameBy(Runner other) {
    Node twin = new Computed(other, source).fresh();
    source.readers.remove(source.readers.size() - 1);
    return twin.passes == fresh().passes && Arrays.equals(twin.values, values);
  }

  /** The fewer events are behind it, and the more is well with them, the lower. */
  long cost(Drafts drafts) {
    if (costAt != drafts.kept) {
      costAt = drafts.kept;
      cost = 0;
      for (Node node : lineage(Node.class)) {
        cost +=
            node instanceof Leaf leaf
                ? 1 + (leaf.unsure ? UNSURE_EVENT : 0) + (drafts.mayChange(leaf) ? 0 : 1 << 8)
                : node.unsure ? 1L << 40 : 1;
      }
    }
    return cost;
  }

  long left(Boundary boundary) {
    return register(boundary.left());
  }

  long right(Boundary boundary) {
    return register(boundary.right());
  }

  /** Whether the order of a right job's floating-point operations would decide a boundary. */
  boolean isBlurred() {
    for (Boundary boundary : runner.ofDoubles) {
      if (boundary.isBlurred(left(boundary), right(boundary))) {
        return true;
      }
    }
    return false;
  }

  /** From now on it is computed as by a job that has this boundary wrong, or none. */
  void mistake(@Nullable Boundary boundary) {
    wrong = boundary;
    changed();
  }

  @SuppressWarnings("ReferenceEquality")
  private long register(int number) {
    long[] incoming = fresh().values == null ? null : source.values;
    if (incoming == null) {
      return Type.NULL;
    }
    if (runner.inHand == this) {
      return runner.registers[number];
    } else if (kept == null) {
      kept = runner.run(this, incoming).clone();
    }
    return kept[number];
  }
}
