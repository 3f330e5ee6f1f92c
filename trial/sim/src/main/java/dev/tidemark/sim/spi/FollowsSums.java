package dev.tidemark.sim.spi;

import java.util.Set;

/** An {@link Engine} that can follow the records which a keyed function adds up before a window. */
public interface FollowsSums {
  /** Those of {@link Engine#mayAddUp} that have emitted a row from a timer. */
  Set<String> mayFlushSums();

  /**
   * Takes each row of these operators for all the records that changed the state which it was read
   * from. Those then arrive with the row. Call it before the job starts.
   */
  void addUp(Set<String> operators);

  SumsSeen sumsSeen();
}
