package dev.tidemark.verdict;

/** The cells of a verdict's coverage that say how a trial was restored. */
public final class RestoreCells {
  public static final String REGION_RESTART = "hosting/with-region-restart";
  public static final String SAVEPOINT = "hosting/with-savepoint";
  public static final String UPGRADE_FROM_PREVIOUS = "hosting/with-upgrade-from-previous";

  /** The spec has a previous release, which never ran. So a failure is the newer one's alone. */
  public static final String WITHOUT_PREVIOUS = "hosting/without-previous-release";

  public static final String RECORDS_IN_FLIGHT = "hosting/with-records-in-flight";
  public static final String DROPPED_STATE = "hosting/with-dropped-state";

  private RestoreCells() {}
}
