package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.WindowBounds;
import dev.tidemark.spec.stages.WindowProjection.Fold;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Groups a slice's records. A window that reaches beyond the slice's bounds is unsure. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Windows(
    Step.Window step, int[] key, List<Node> incoming, long from, long to, Drafts drafts) {
  /** Where a record is in more sliding windows or frames than about this, some are left out. */
  private static final int MOST_OF_A_RECORD = 8;

  Windows(Step.Window step, List<Node> incoming, long from, long to, Drafts drafts) {
    this(step, Steps.firstPlaces(step.keyWidth()), incoming, from, to, drafts);
  }

  List<Node> all() {
    if (step.frameRows() > 0) {
      return frames();
    } else if (step.frameRows() < 0 && key.length == 0) {
      return foremostOfAll();
    }
    return step.shape().shape() == Stage.Shape.SESSION ? sessions() : fixed();
  }

  /** The place of the minimum or maximum among the folds of a {@link QuerySketch#FOREMOST}. */
  int rankedFold() {
    int order = 0;
    while (step.folds().get(order).function().equals("first")) {
      order++;
    }
    return order;
  }

  /** Each has a window of its own, so that each can be put on another boundary. */
  private List<Node> foremostOfAll() {
    int place = rankedFold();
    Fold fold = step.folds().get(place);
    ToLongFunction<Node> term = each -> each.values == null ? Type.NULL : each.values[place];
    Comparator<Node> ascending =
        fold.floating()
            ? Comparator.comparingDouble(each -> Double.longBitsToDouble(term.applyAsLong(each)))
            : Comparator.comparingLong(term);
    List<Node> kept = new ArrayList<>();
    for (Node record :
        passingInOrder().stream()
            .filter(each -> term.applyAsLong(each) != Type.NULL)
            .sorted(fold.function().equals("min") ? ascending : ascending.reversed())
            .limit(step.frameRows() / QuerySketch.FOREMOST)
            .toList()) {
      Folded alone = new Folded(record, from, to, this);
      alone.add(record);
      kept.add(alone);
    }
    return kept;
  }

  private List<Node> fixed() {
    Stage.Window shape = step.shape();
    long every = Math.max(1, shape.sizeMillis() / shape.slideMillis() / MOST_OF_A_RECORD);
    WindowBounds bounds = new WindowBounds(shape);
    Long2ObjectMap<Folded> open = new Long2ObjectOpenHashMap<>();
    List<Node> windows = new ArrayList<>();
    for (Node record : incoming) {
      long owner = keyOf(record);
      int partial = 0;
      for (boolean more = bounds.first(record.time); more; more = bounds.next()) {
        boolean whole = bounds.start >= from && bounds.end <= to;
        if (whole ? (bounds.start - from) / shape.slideMillis() % every == 0 : partial++ == 0) {
          Folded window = open.get(owner + bounds.start);
          if (window == null) {
            window = new Folded(record, bounds.start, bounds.end, this);
            window.unsure = !whole;
            open.put(owner + bounds.start, window);
            windows.add(window);
          }
          window.add(record);
        }
      }
    }
    return windows;
  }

  private List<Node> sessions() {
    long gap = step.shape().sizeMillis();
    Long2ObjectMap<Folded> open = new Long2ObjectOpenHashMap<>();
    List<Node> sessions = new ArrayList<>();
    for (Node record : passingInOrder()) {
      Folded session = open.get(keyOf(record));
      if (session == null || record.time > session.end) {
        session = new Folded(record, record.time, record.time, this);
        open.put(keyOf(record), session);
        sessions.add(session);
      }
      session.end = record.time + gap;
      session.unsure = session.start - gap < from || session.end >= to;
      session.add(record);
    }
    return sessions;
  }

  /** The record that a frame belongs to is its first member. */
  private List<Node> frames() {
    boolean byRows = step.frameRows() < Integer.MAX_VALUE;
    Long2ObjectMap<List<Node>> byKey = new Long2ObjectOpenHashMap<>();
    List<Node> frames = new ArrayList<>();
    for (Node record : passingInOrder()) {
      List<Node> earlier = byKey.computeIfAbsent(keyOf(record), first -> new ArrayList<>());
      long start = record.time - step.shape().sizeMillis();
      int first =
          byRows
              ? Math.max(0, earlier.size() + 1 - step.frameRows())
              : Node.countUpTo(earlier, start - 1);
      List<Node> members = earlier.subList(first, earlier.size());
      if (earlier.size() % Math.max(1, members.size() / MOST_OF_A_RECORD) == 0) {
        Folded frame = new Folded(record, start, record.time + 1, this);
        frame.unsure = (start < from && (!byRows || first == 0)) || record.time >= to;
        frame.add(record);
        members.forEach(frame::add);
        frames.add(frame);
      }
      earlier.add(record);
    }
    return frames;
  }

  private List<Node> passingInOrder() {
    return incoming.stream()
        .filter(each -> each.fresh().passes)
        .sorted(Comparator.comparingLong(each -> each.time))
        .toList();
  }

  private long keyOf(Node record) {
    return record.keyAt(key);
  }
}
