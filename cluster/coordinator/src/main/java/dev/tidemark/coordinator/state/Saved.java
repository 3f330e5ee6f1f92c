package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.verdict.Verdict;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The row of one (commit, seed): the first verdict, which never changes, and marks, which are only
 * ever added.
 *
 * @param verdict without its coverage
 * @param coverage a bitmap over the commit's {@link Book#cells}
 * @param worker the hash of the id of the worker that computed it
 */
public record Saved(Verdict verdict, BitSet coverage, int worker, int process, int marks) {
  /** Another process ran it again, to a conclusion. */
  static final int RECHECKED = 1;

  /** A rerun disagreed, and is saved beside it. */
  static final int HAS_RERUNS = 2;

  /** Two conclusive executions differ. */
  static final int ALARM = 4;

  /** It is not a fail, but a rerun is. */
  static final int RERUN_FAILED = 8;

  /** Its spec has a previous release, which its trial never ran. */
  static final int WITHOUT_PREVIOUS = 16;

  private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES + Short.BYTES;

  boolean has(int mark) {
    return (marks & mark) != 0;
  }

  Saved marked(int mark) {
    return new Saved(verdict, coverage, worker, process, marks | mark);
  }

  byte[] encode() {
    byte[] cells = coverage.toByteArray();
    byte[] body = VerdictCodec.encode(verdict);
    return ByteBuffer.allocate(HEADER_BYTES + cells.length + body.length)
        .put((byte) marks)
        .putInt(worker)
        .putInt(process)
        .putShort((short) cells.length)
        .put(cells)
        .put(body)
        .array();
  }

  static Saved decode(long seed, byte[] row) {
    ByteBuffer in = ByteBuffer.wrap(row);
    int marks = in.get();
    int worker = in.getInt();
    int process = in.getInt();
    int bodyAt = HEADER_BYTES + in.getShort();
    return new Saved(
        VerdictCodec.decode(seed, Arrays.copyOfRange(row, bodyAt, row.length)),
        BitSet.valueOf(Arrays.copyOfRange(row, HEADER_BYTES, bodyAt)),
        worker,
        process,
        marks);
  }

  static @Nullable Saved load(Rows rows, long commitNumber, long seed) {
    byte[] row = rows.get(Key.then(Key.verdictsOf(commitNumber), seed));
    return row == null ? null : decode(seed, row);
  }
}
