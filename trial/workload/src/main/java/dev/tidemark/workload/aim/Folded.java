package dev.tidemark.workload.aim;

import static dev.tidemark.spec.expression.Type.NULL;
import static java.lang.Double.longBitsToDouble;

import dev.tidemark.spec.expression.Program;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.WindowProjection.Fold;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record of a {@link Step.Window}. A member counts for as long as it has its key and time. */
final class Folded extends Node {
  final long start;
  final List<Node> members = new ArrayList<>(1);
  long end;

  private final Step.Window step;
  private final int[] keyPlaces;
  private final long key;
  private final long[] keyValues;

  private final Windows all;

  Folded(Node first, long start, long end, Windows all) {
    this.all = all;
    step = all.step();
    this.start = start;
    this.end = end;
    keyPlaces = all.key();
    key = first.keyAt(keyPlaces);
    keyValues = Arrays.copyOf(first.values == null ? new long[0] : first.values, step.keyWidth());
  }

  void add(Node member) {
    members.add(member);
    member.readers.add(this);
    changed();
  }

  boolean holds(Node record) {
    return record.keyAt(keyPlaces) == key && spans(record);
  }

  /** The records of its time that have other keys. A frame of so many rows has room for none. */
  List<Node> strangers() {
    all.drafts().work += all.incoming().size() / 8;
    boolean byRows = step.frameRows() > 0 && step.frameRows() < Integer.MAX_VALUE;
    return byRows
        ? List.of()
        : all.incoming().stream().filter(record -> spans(record) && !holds(record)).toList();
  }

  private boolean spans(Node record) {
    boolean session = step.shape().shape() == Stage.Shape.SESSION && step.frameRows() == 0;
    long length = session ? step.shape().sizeMillis() : 1;
    return record.fresh().time >= start && record.time + length <= end;
  }

  @Override
  List<Node> sources() {
    return counted().stream().filter(this::holds).toList();
  }

  /** Also those that another outranks. */
  List<Node> held() {
    return members.stream().filter(this::holds).toList();
  }

  private List<Node> counted() {
    if (step.frameRows() != QuerySketch.FOREMOST) {
      return members;
    }
    int order = all.rankedFold();
    Node foremost = members.get(0);
    long best = NULL;
    for (Node member : members) {
      long[] terms = member.fresh().values;
      if (terms != null && member.passes && holds(member)) {
        long next = fold(step.folds().get(order), best, terms[step.keyWidth() + order]);
        foremost = next == best ? foremost : member;
        best = next;
      }
    }
    return List.of(foremost);
  }

  @Override
  @Nullable Leaf carrier() {
    return null;
  }

  /** If filters have let no member through, its values are those that it would have had. */
  @Override
  void compute() {
    all.drafts().work += members.size() / 4;
    time = end - 1;
    passes = false;
    for (Node member : members) {
      passes |= holds(member) && member.passes;
    }
    int first = step.keyWidth() + 4;
    List<Fold> folds = step.folds();
    long[] made = Arrays.copyOf(keyValues, first + folds.size() + 1);
    Arrays.fill(made, first, made.length, NULL);
    made[first - 4] = start;
    made[first - 3] = end;
    made[first - 2] = time;
    made[made.length - 1] = end - step.shape().sizeMillis();
    values = null;
    for (Node member : counted()) {
      long[] terms = member.values;
      if (member.passes != passes || !holds(member)) {
        continue;
      } else if (terms == null) {
        return;
      }
      made[first - 1]++;
      for (int i = 0; i < folds.size(); i++) {
        made[first + i] = fold(folds.get(i), made[first + i], terms[step.keyWidth() + i]);
      }
    }
    values = made;
  }

  private static long fold(Fold fold, long total, long term) {
    if (total == NULL || term == NULL) {
      return total == NULL ? term : total;
    }
    boolean less =
        fold.floating() ? longBitsToDouble(term) < longBitsToDouble(total) : term < total;
    return switch (fold.function()) {
      case "sum" ->
          fold.floating()
              ? Type.bits(longBitsToDouble(total) + longBitsToDouble(term))
              : Program.exact(Math.addExact(total, term));
      case "min" -> less ? term : total;
      case "max" -> less ? total : term;
      case "first" -> total;
      default -> term;
    };
  }
}
