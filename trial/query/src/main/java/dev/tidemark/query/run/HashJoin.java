package dev.tidemark.query.run;

import org.apache.calcite.rel.core.Join;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Any join, by its keys and then by its bounds, so that an interval join or an as-of join costs no
 * more than its pairs. The left rows stream past the right ones. If those are too many, both sides
 * go to buckets first.
 */
final class HashJoin implements Rows {
  /** The right rows and their values may be so many, for each row that the heap may hold. */
  private static final long OBJECTS_PER_ROW = 10;

  private final JoinTerms terms;
  private final Rows left;
  private final Rows right;
  private final Key leftKey;
  private final Key rightKey;
  private final Pairs pairs;

  HashJoin(Join join, ImmutableBitSet read, Top.@Nullable Nearest nearest, Steps steps) {
    terms = new JoinTerms(join, read);
    left = terms.left.rows(steps);
    right = terms.right.rows(steps);
    leftKey = new Key(terms.leftKey);
    rightKey = new Key(terms.rightKey);
    pairs = new Pairs(join, terms, nearest, steps);
  }

  @Override
  public void forEach(Shelf shelf, RowSink out) {
    new Pass(shelf, 0, out).join(left, right);
  }

  /** Joins all rows, or those of one bucket. */
  private final class Pass {
    private final Shelf shelf;
    private final int depth;
    private final RowSink out;
    private final KeyMap<Partners> byKey = new KeyMap<>(rightKey);
    private @Nullable Buckets spilled;
    private long heldObjects;

    Pass(Shelf shelf, int depth, RowSink out) {
      this.shelf = shelf;
      this.depth = depth;
      this.out = out;
    }

    void join(Rows lefts, Rows rights) {
      rights.forEach(shelf, this::keep);
      if (spilled == null) {
        Partners none = new Partners();
        lefts.forEach(
            shelf,
            row -> {
              Partners partners = byKey.get(row, leftKey);
              shelf.effort.spend(pairs.of(row, partners == null ? none : partners, out));
            });
        byKey.drain((first, partners) -> pairs.ofUnpaired(partners, out));
        return;
      }
      Buckets own = new Buckets(shelf, leftKey, depth);
      lefts.forEach(shelf, own);
      for (int number = 0; number < Buckets.COUNT; number++) {
        new Pass(shelf, depth + 1, out).join(own.take(number), spilled.take(number));
      }
    }

    private void keep(@Nullable Object[] row) {
      for (int column : terms.required) {
        if (row[column] == null) {
          pairs.ofUnpaired(row, out);
          return;
        }
      }
      if (spilled != null) {
        spilled.accept(row);
        return;
      }
      Partners own = byKey.get(row, rightKey);
      if (own == null) {
        own = new Partners();
        byKey.putMissed(row, own);
      }
      own.rows.add(row);
      for (Object value : row) {
        heldObjects += value == null ? 0 : 1;
      }
      if (++heldObjects > OBJECTS_PER_ROW * shelf.mostRows
          && byKey.size() > 1
          && depth < Buckets.MOST_DEPTH) {
        Buckets buckets = new Buckets(shelf, rightKey, depth);
        byKey.drain((first, partners) -> partners.rows.forEach(buckets::accept));
        spilled = buckets;
      }
    }
  }
}
