package dev.tidemark.protocol.message;

/** The sizes past which input is refused. Clients check them early; coordinators enforce them. */
public final class Limits {
  public static final long JAR_BYTES = 512L << 20;
  public static final long UNPACKED_JAR_BYTES = 4L << 30;
  public static final int JARS_PER_COMMIT = 1_000;
  public static final int CHUNKS_PER_COMMIT = 20_000;
  public static final int CHUNK_BYTES = 4 << 20;

  /** Room for the 4 MiB of a job's files, as Base64. */
  public static final int SPEC_BYTES = 7 << 20;

  public static final int REQUEST_BYTES = 8 << 20;
  public static final int TRIALS_PER_RUN = 1_000_000;
  public static final int RUNS_PER_COMMIT = 1_000;
  public static final int RESULTS_PER_REPORT = 2_000;
  public static final int VERDICT_BYTES = 512 << 10;
  public static final int NAME_CHARACTERS = 200;
  public static final int SETS_PER_RUN = 500;
  public static final int SET_CHARACTERS = 200;
  public static final int WAIT_MILLIS = 30_000;

  public static final int EXPECTED_CHUNKS = 64;

  private Limits() {}
}
