package dev.tidemark.oracle.ledger;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * The last quarter or half of a million numbers that were added. They are only listed until
 * somebody asks, since under a right job nobody does.
 */
public final class Recent {
  private static final int GENERATION = 1 << 18;

  private static final class Generation {
    private final LongArrayList listed = new LongArrayList();
    private final LongOpenHashSet indexed = new LongOpenHashSet(0);

    boolean contains(long number) {
      indexed.addAll(listed);
      listed.clear();
      return indexed.contains(number);
    }
  }

  private Generation older = new Generation();
  private Generation newer = new Generation();

  public void add(long number) {
    if (newer.listed.size() + newer.indexed.size() == GENERATION) {
      Generation oldest = older;
      older = newer;
      newer = oldest;
      newer.listed.clear();
      newer.indexed.clear();
    }
    newer.listed.add(number);
  }

  public boolean contains(long number) {
    return newer.contains(number) || older.contains(number);
  }
}
