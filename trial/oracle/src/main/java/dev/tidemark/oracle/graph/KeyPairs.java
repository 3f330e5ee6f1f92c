package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.oracle.model.Spill;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The job's own keys at one stage, each with a small number. Where the stage states a key too, the
 * two must go together one to one.
 */
final class KeyPairs {
  /** Its row among the stated keys plus one, or 0. */
  private static final int BOUND_TO = 1;

  private static final int NOTE = 2;
  private static final int FIELDS = 3;

  private final boolean isStated;
  private final int[] places;
  private final KeyedRows byJobKey;
  private final KeyedRows stated;

  /**
   * @param places where a record holds the contract's key, if that is stated
   */
  KeyPairs(int @Nullable [] places, Spill spill) {
    isStated = places != null;
    this.places = places == null ? new int[0] : places;
    byJobKey = new KeyedRows(1, FIELDS + this.places.length, spill);
    stated = new KeyedRows(1, 1, spill);
  }

  void foresee(long jobKey) {
    byJobKey.foresee(jobKey, 0);
  }

  /** A key's number, or {@link KeyedRows#NONE}. */
  int find(long jobKey) {
    return byJobKey.find(jobKey);
  }

  /** Until a key is forgotten, they count up from 0. */
  int numberOf(long jobKey) {
    return byJobKey.findOrInsert(jobKey);
  }

  /** What the stage's rule keeps of a key. It is 0 at first. */
  long note(int key) {
    return byJobKey.get(key, NOTE);
  }

  void note(int key, long note) {
    byJobKey.set(key, NOTE, note);
  }

  /** Whether a record may have this key of the job's, by all that have come before. */
  boolean fits(long jobKey, long @Nullable [] record) {
    if (!isStated || record == null) {
      return true;
    }
    int key = find(jobKey);
    return isBound(key)
        ? isKeyOf(key, record)
        : stated.find(Keys.of(record, places)) == KeyedRows.NONE;
  }

  /** The same by the key's number, and from now on the two keys go together. */
  boolean bind(int key, long[] record) {
    if (!isStated || isBound(key)) {
      return isKeyOf(key, record);
    }
    long own = Keys.of(record, places);
    if (stated.find(own) != KeyedRows.NONE) {
      return false;
    }
    byJobKey.set(key, BOUND_TO, stated.insert(own) + 1L);
    for (int part = 0; part < places.length; part++) {
      byJobKey.set(key, FIELDS + part, record[places[part]]);
    }
    return true;
  }

  private boolean isBound(int key) {
    return key != KeyedRows.NONE && byJobKey.get(key, BOUND_TO) != 0;
  }

  private boolean isKeyOf(int key, long[] record) {
    for (int part = 0; part < places.length; part++) {
      if (byJobKey.get(key, FIELDS + part) != record[places[part]]) {
        return false;
      }
    }
    return true;
  }

  /** The values of the contract's key. There are none until a record has shown them. */
  long[] fieldsOf(long jobKey) {
    int key = find(jobKey);
    if (!isBound(key)) {
      return LongArrays.EMPTY_ARRAY;
    }
    int at = byJobKey.start(key) + FIELDS;
    return Arrays.copyOfRange(byJobKey.read(key), at, at + places.length);
  }

  void forgetIf(IntPredicate isOver) {
    byJobKey.forEach(
        key -> {
          if (isOver.test(key)) {
            if (isBound(key)) {
              stated.delete((int) byJobKey.get(key, BOUND_TO) - 1);
            }
            byJobKey.delete(key);
          }
        });
  }
}
