package dev.tidemark.worker.supervision;

import java.util.List;

/**
 * How much work a runner is expected to do, and so what it is worth spending on compiling and on
 * touching memory. The figures are in journal/runner-flags.md and small-runs.md.
 */
@SuppressWarnings("ImmutableEnumChecker") // Its lists are List.of's.
public enum Lifespan {
  /** Too little to repay the optimising compiler. The default cache is too small for a planner. */
  BRIEF(
      0,
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:ReservedCodeCacheSize=240m",
          // This compiler is so cheap that it pays from a third of the usual calls.
          "-XX:Tier3InvocationThreshold=60",
          "-XX:Tier3MinInvocationThreshold=30",
          "-XX:Tier3CompileThreshold=600",
          "-XX:Tier3BackEdgeThreshold=5000")),

  /** Ten times the default thresholds, so that what only sets a trial up is not optimised. */
  ONE_RUN(
      768,
      List.of(
          "-XX:Tier4InvocationThreshold=50000",
          "-XX:Tier4MinInvocationThreshold=6000",
          "-XX:Tier4CompileThreshold=150000",
          "-XX:Tier4BackEdgeThreshold=400000")),

  /**
   * A commit's share of one core, which is dozens of trials, at three times the default thresholds.
   * A larger young generation would gain about 1%.
   */
  LASTING(
      1600,
      List.of(
          "-XX:Tier4InvocationThreshold=15000",
          "-XX:Tier4MinInvocationThreshold=1800",
          "-XX:Tier4CompileThreshold=45000",
          "-XX:Tier4BackEdgeThreshold=120000")),

  /** The same, but a trial is waiting for it, so there is no idle time to compile in. */
  AWAITED(LASTING.mostYoungMebibytes, ONE_RUN.compilerFlags),

  /** Hundreds of trials or more, which repay optimising even what only sets a trial up. */
  SOAK(LASTING.mostYoungMebibytes, List.of());

  private final int mostYoungMebibytes;
  private final List<String> compilerFlags;

  Lifespan(int mostYoungMebibytes, List<String> compilerFlags) {
    this.mostYoungMebibytes = mostYoungMebibytes;
    this.compilerFlags = compilerFlags;
  }

  int mostYoungMebibytes() {
    return mostYoungMebibytes;
  }

  List<String> compilerFlags() {
    return compilerFlags;
  }
}
