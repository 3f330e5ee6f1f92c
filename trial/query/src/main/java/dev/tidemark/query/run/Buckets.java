package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows on tapes, so that those of one key are on the same tape, in the order in which they came.
 */
final class Buckets implements RowSink {
  static final int COUNT = 256;

  /** A bucket that is too large is split again, so often at most. */
  static final int MOST_DEPTH = 2;

  /** A query may have many steps that hold rows by key, so each takes a share of the room. */
  private static final int ROWS_PER_HELD_ROW = 2;

  private final Shelf shelf;
  private final Key key;
  private final int depth;
  private final @Nullable Tape[] tapes = new Tape[COUNT];

  /**
   * @param depth how often these rows have been put in buckets before
   */
  Buckets(Shelf shelf, Key key, int depth) {
    this.shelf = shelf;
    this.key = key;
    this.depth = depth;
  }

  /** Gives the rows of each key together, in a list that the action may sort. */
  static void byKey(Rows rows, Key key, Shelf shelf, Consumer<List<@Nullable Object[]>> action) {
    byKey(rows, key, shelf, List::add, action);
  }

  /**
   * @param add puts a row in its key's list
   */
  static void byKey(
      Rows rows,
      Key key,
      Shelf shelf,
      BiConsumer<List<@Nullable Object[]>, @Nullable Object[]> add,
      Consumer<List<@Nullable Object[]>> action) {
    Lists lists = new Lists(key, shelf, add);
    rows.forEach(shelf, lists);
    lists.finish(action);
  }

  /**
   * Each key's rows. They stay on the heap until they are too many, and come in one order anyway.
   */
  private static final class Lists implements RowSink {
    private final Key key;
    private final Shelf shelf;
    private final BiConsumer<List<@Nullable Object[]>, @Nullable Object[]> add;
    private KeyMap<List<@Nullable Object[]>> byKey;
    private @Nullable Buckets spilled;
    private long heldRows;

    Lists(Key key, Shelf shelf, BiConsumer<List<@Nullable Object[]>, @Nullable Object[]> add) {
      this.key = key;
      this.shelf = shelf;
      this.add = add;
      byKey = new KeyMap<>(key);
    }

    @Override
    public void accept(@Nullable Object[] row) {
      if (spilled != null) {
        spilled.accept(row);
        return;
      }
      hold(row);
      if (heldRows > shelf.mostRows / ROWS_PER_HELD_ROW) {
        Buckets buckets = new Buckets(shelf, key, 0);
        byKey.drain((first, own) -> own.forEach(buckets::accept));
        byKey = new KeyMap<>(key);
        spilled = buckets;
      }
    }

    private void hold(@Nullable Object[] row) {
      List<@Nullable Object[]> own = byKey.get(row, key);
      if (own == null) {
        own = new ArrayList<>(2);
        byKey.putMissed(row, own);
      }
      heldRows -= own.size();
      add.accept(own, row);
      heldRows += own.size();
    }

    void finish(Consumer<List<@Nullable Object[]>> action) {
      if (spilled == null) {
        Map<Integer, List<List<@Nullable Object[]>>> byBucket = new TreeMap<>();
        byKey.drain(
            (first, own) ->
                byBucket
                    .computeIfAbsent(numberOf(first, key, 0), number -> new ArrayList<>())
                    .add(own));
        byBucket.values().forEach(keys -> keys.forEach(action));
        return;
      }
      for (int number = 0; number < COUNT; number++) {
        spilled.take(number).forEach(shelf, this::hold);
        byKey.drain((first, own) -> action.accept(own));
      }
    }
  }

  static int numberOf(@Nullable Object[] row, Key key, int depth) {
    return (int) (key.hashOf(row) >>> (Integer.SIZE + Byte.SIZE * depth)) & (COUNT - 1);
  }

  @Override
  public void accept(@Nullable Object[] row) {
    int number = numberOf(row, key, depth);
    Tape tape = tapes[number];
    if (tape == null) {
      tape = new Tape(shelf);
      tapes[number] = tape;
    }
    tape.add(row);
  }

  /** Its rows can be read once. */
  Rows take(int number) {
    Tape tape = Objects.requireNonNullElseGet(tapes[number], () -> new Tape(shelf));
    tapes[number] = null;
    return (same, out) -> tape.drain(out);
  }
}
