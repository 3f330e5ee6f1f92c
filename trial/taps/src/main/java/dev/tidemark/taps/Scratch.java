package dev.tidemark.taps;

import java.nio.ByteBuffer;

/** A file for what does not fit a trial's budgets of memory. */
public interface Scratch {
  /** Writes the buffer's remaining bytes at a position, which may lie beyond the end. */
  void write(long position, ByteBuffer bytes);

  /** Fills the buffer from a position, or up to the end of the file. */
  void read(long position, ByteBuffer into);

  /** A new, empty file that lasts as long as this one. */
  Scratch another();
}
