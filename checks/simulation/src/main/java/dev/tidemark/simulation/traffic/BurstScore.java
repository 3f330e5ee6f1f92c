package dev.tidemark.simulation.traffic;

/** How long the commits of a {@link Burst} took, beside their trials alone. */
public record BurstScore(Burst burst, Played played) {
  public double commitFactor(double share) {
    return played.quantile(share, (job, run) -> run.millis(), Job.Kind.BURST) / burst.idealMillis();
  }

  @Override
  public String toString() {
    return """
        %s
          commits, over the %.0f s of all their trials: p50 %.3f, p95 %.3f, last %.3f
          ends shown within 25%%, at first and half-way: %.0f%%, %.0f%%"""
        .formatted(
            played,
            burst.idealMillis() / 1_000,
            commitFactor(0.5),
            commitFactor(0.95),
            commitFactor(1),
            played.percentForeseen(0, Job.Kind.BURST),
            played.percentForeseen(0.5, Job.Kind.BURST));
  }
}
