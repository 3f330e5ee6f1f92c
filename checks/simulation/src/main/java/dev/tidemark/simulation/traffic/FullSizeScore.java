package dev.tidemark.simulation.traffic;

import java.util.stream.DoubleStream;

/** What a {@link FullSize} playback spent on new runners and copies, and how its runs ended. */
public record FullSizeScore(Played played) {
  /** Of the time that the slots were busy, the part that neither a seed nor a start needed. */
  public double repeatedShare() {
    return played.starts().repeatedShare();
  }

  public double lastEndSeconds() {
    return ends().max().orElseThrow();
  }

  /** The longest that a run took from 99% saved to its verdict. */
  public double tailSeconds() {
    return played.seen().values().stream().mapToDouble(Seen::tailMillis).max().orElseThrow()
        / 1_000;
  }

  /** The time that was left over the time that was shown, at the median of the looks at a tail. */
  public double tailOverShown() {
    double[] sorted =
        played.seen().values().stream().flatMapToDouble(Seen::tailOverShown).sorted().toArray();
    return sorted.length == 0 ? 1 : sorted[sorted.length / 2];
  }

  private DoubleStream ends() {
    return played.seen().entrySet().stream()
        .mapToDouble(each -> (each.getKey().atMillis() + each.getValue().millis()) / 1_000);
  }

  @Override
  public String toString() {
    return """
        %s
          new runners a slot: %.2f, which took %.1f%% of the slots' time, and repeated seeds %.1f%%
            %s
          runs ended after %.0f s on average, and the last after %.0f s
          from 99%% saved to the verdict: at most %.0f s, and %.1f times what was shown"""
        .formatted(
            played.scenario(),
            played.runnersPerSlot(),
            100 * played.starts().lostShare(),
            100 * repeatedShare(),
            played.starts().causes(played.scenario().cores()),
            ends().average().orElseThrow(),
            lastEndSeconds(),
            tailSeconds(),
            tailOverShown());
  }
}
