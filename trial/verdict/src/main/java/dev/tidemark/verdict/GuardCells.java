package dev.tidemark.verdict;

import java.util.List;

/** The cells of a verdict's coverage that say what its job's {@code WatermarkGuard}s did. */
public final class GuardCells {
  /** The commit's own release has a guard before each window for which a record can be late. */
  public static final String ALL_WINDOWS = "hosting/with-guard";

  /** It has a guard, but not before each of those. */
  public static final String SOME_WINDOWS = "hosting/with-guard-before-some-windows";

  /** A guard of 0.8.0 or earlier was restored. It may give up a sound watermark. */
  public static final String OUTDATED = "hosting/with-outdated-guard";

  /** A deployment lost a watermark, because the guard's timeline has no name. */
  public static final String UNNAMED = "hosting/with-unnamed-timeline";

  /** The same, and a name would need {@code tidemark.guard.drop-late}. */
  public static final String UNNAMED_WITHOUT_LATE_OUTPUT = UNNAMED + "-and-no-late-output";

  private GuardCells() {}

  public static boolean showAGuard(List<String> cells) {
    return cells.contains(ALL_WINDOWS) || cells.contains(SOME_WINDOWS);
  }

  /** The cure for a guard that has no name, with the line that a spec needs. */
  public static String howToName(boolean lacksLateOutput) {
    return "WatermarkGuard has no timeline, so it guards failovers and no deployment. Name one, on your cluster and under pipeline: `configuration: {tidemark.guard.timeline: first%s}`."
        .formatted(lacksLateOutput ? ", tidemark.guard.drop-late: true" : "");
  }
}
