package dev.tidemark.query.run;

/**
 * Counts the rows that pass through queries' steps. A join may make thousands of each event, where
 * a job that keeps sorted state does not.
 */
public final class Effort {
  private static final int ROWS_PER_STEP = 1 << 16;

  private final long mostRows;
  private final Runnable onStep;
  private long rows;
  private long nextStep;

  /**
   * @param onStep tells a watchdog that the work is getting on
   */
  public Effort(long mostRows, Runnable onStep) {
    this.mostRows = mostRows;
    this.onStep = onStep;
    nextStep = Math.min(mostRows, ROWS_PER_STEP);
  }

  /**
   * @throws IllegalStateException from the first row beyond the most
   */
  void spend(int more) {
    rows += more;
    if (rows > nextStep) {
      if (rows > mostRows) {
        throw new IllegalStateException(
            "it takes more than %d rows' work. Give its joins a key or a narrower bound, or lower workload.events"
                .formatted(mostRows));
      }
      nextStep = Math.min(mostRows, rows + ROWS_PER_STEP);
      onStep.run();
    }
  }

  /** The same rows, each of which costs so much. */
  static Rows counted(Rows rows, int cost) {
    return (shelf, out) ->
        rows.forEach(
            shelf,
            row -> {
              shelf.effort.spend(cost);
              out.accept(row);
            });
  }
}
