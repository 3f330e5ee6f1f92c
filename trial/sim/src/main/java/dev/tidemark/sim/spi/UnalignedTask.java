package dev.tidemark.sim.spi;

import java.util.List;

/**
 * A task whose checkpoints are unaligned. It does not read its channels up to their barriers before
 * its snapshot. What it has skipped belongs to the snapshot, and is still delivered as usual.
 */
public interface UnalignedTask {
  /** For how long after a checkpoint has begun the task waits for its barriers as usual. */
  long alignedMillis();

  /**
   * Whether some task of the job makes watermarks and is no source. It goes idle behind a backlog,
   * which a source under backpressure does not.
   */
  boolean backlogMayStarveAnAssigner();

  /** Copies the records of a parcel, which is yet to be taken, into the checkpoint. */
  void save(long checkpoint, Inlet from, Object parcel);

  /**
   * Takes the snapshot now, as if these channels had delivered their barriers too.
   *
   * @param barrier a parcel that ends with one of them
   */
  void snapshotAhead(List<? extends Inlet> lagging, Object barrier) throws Exception;
}
