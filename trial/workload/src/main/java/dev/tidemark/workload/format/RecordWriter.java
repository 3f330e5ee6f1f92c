package dev.tidemark.workload.format;

import dev.tidemark.workload.draw.Dice;

/** Writes an input's records as one producer version does. */
public interface RecordWriter {
  /** In place of a length: the record's value is null. Only a codec says so. */
  int NO_VALUE = -1;

  /** How long a buffer {@link #write} needs. */
  int maxLength();

  /** The next records are of an event with this time. */
  default void begin(long time) {}

  /** Writes the true values, by field, and returns the length. */
  int write(long[] values, byte[] into);

  /**
   * Writes a sound record with a word in the place of one field. It is 0 long if the format has
   * types.
   */
  default int writeWithAWordFor(int slot, long[] values, byte[] into) {
    return 0;
  }

  /**
   * Spoils a record so that no reader can read it, and returns its new length. Avro and a JSON
   * object both mark their own end, so a record that is cut short anywhere is malformed.
   */
  default int damage(byte[] record, int length, long bits) {
    return length <= 1 ? 0 : 1 + (int) Dice.below(length - 1, bits);
  }
}
