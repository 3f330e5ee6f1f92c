package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.verdict.Verdict;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The row of one (commit, seed): the first verdict, which never changes, and marks. Only {@link
 * #COPIED}, {@link #UNVOUCHED} and those that {@link TrustRule} lifts are ever taken away.
 *
 * @param verdict without its coverage
 * @param coverage a bitmap over the commit's {@link Book#cells}
 * @param worker the hash of the machine that computed it
 * @param jdk that machine's, if it is known
 */
public record Saved(
    Verdict verdict, BitSet coverage, int worker, int process, int marks, @Nullable Integer jdk) {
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

  /** Only among the stored marks: a byte for the JDK ends the row. */
  private static final int HAS_JDK = 32;

  /** It is a lender's, and no execution on this commit's own jars has agreed with it. */
  static final int COPIED = 64;

  /** A pass that trusted machines no longer bear out. See {@link Vouching}. */
  static final int UNVOUCHED = 128;

  private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES + Short.BYTES;

  Saved(Verdict verdict, BitSet coverage, int worker, int process, int marks) {
    this(verdict, coverage, worker, process, marks, null);
  }

  boolean has(int mark) {
    return (marks & mark) != 0;
  }

  Saved marked(int mark) {
    return new Saved(verdict, coverage, worker, process, marks | mark, jdk);
  }

  Saved without(int mark) {
    return new Saved(verdict, coverage, worker, process, marks & ~mark, jdk);
  }

  /** A rerun that disagrees counts as a recheck too, so that mark goes with it. */
  Saved withoutReruns() {
    return has(HAS_RERUNS) ? without(HAS_RERUNS | ALARM | RERUN_FAILED | RECHECKED) : this;
  }

  Saved withCoverage(BitSet cells) {
    return new Saved(verdict, cells, worker, process, marks, jdk);
  }

  static int workerOf(byte[] row) {
    return ByteBuffer.wrap(row).getInt(1);
  }

  static boolean hasReruns(byte[] row) {
    return (row[0] & HAS_RERUNS) != 0;
  }

  static boolean hasAlarm(byte[] row) {
    return (row[0] & ALARM) != 0;
  }

  byte[] encode() {
    byte[] cells = coverage.toByteArray();
    byte[] body = VerdictCodec.encode(verdict);
    byte[] end = jdk == null ? new byte[0] : new byte[] {jdk.byteValue()};
    return ByteBuffer.allocate(HEADER_BYTES + cells.length + body.length + end.length)
        .put((byte) (jdk == null ? marks : marks | HAS_JDK))
        .putInt(worker)
        .putInt(process)
        .putShort((short) cells.length)
        .put(cells)
        .put(body)
        .put(end)
        .array();
  }

  static Saved decode(long seed, byte[] row) {
    ByteBuffer in = ByteBuffer.wrap(row);
    int marks = Byte.toUnsignedInt(in.get());
    int worker = in.getInt();
    int process = in.getInt();
    int bodyAt = HEADER_BYTES + in.getShort();
    boolean hasJdk = (marks & HAS_JDK) != 0;
    return new Saved(
        VerdictCodec.decode(seed, Arrays.copyOfRange(row, bodyAt, row.length - (hasJdk ? 1 : 0))),
        BitSet.valueOf(Arrays.copyOfRange(row, HEADER_BYTES, bodyAt)),
        worker,
        process,
        marks & ~HAS_JDK,
        hasJdk ? Integer.valueOf(row[row.length - 1]) : null);
  }

  static @Nullable Saved load(Rows rows, long commitNumber, long seed) {
    byte[] row = rows.get(Key.then(Key.verdictsOf(commitNumber), seed));
    return row == null ? null : decode(seed, row);
  }
}
