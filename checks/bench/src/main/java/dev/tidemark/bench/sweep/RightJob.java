package dev.tidemark.bench.sweep;

import java.nio.file.Path;
import java.util.List;

/** A job that has no known mistake, so every one of its trials should pass. */
record RightJob(String name, Path spec) {

  /** The examples of a packaged Tidemark, and the jobs of {@code checks/team-jobs}. */
  static List<RightJob> all(Path home, Path teamJobs) {
    Path examples = home.resolve("examples");
    return List.of(
        new RightJob("exposure", teamJobs.resolve("avro/exposure.yaml")),
        new RightJob("breach-alerts", teamJobs.resolve("avro/breach-alerts.yaml")),
        new RightJob("desk-pnl/compare", teamJobs.resolve("sql/compare.yaml")),
        new RightJob("desk-pnl/query", teamJobs.resolve("sql/query.yaml")),
        new RightJob("shop/attribution", teamJobs.resolve("shop/attribution.yaml")),
        new RightJob("shop/best-sellers", teamJobs.resolve("shop/best-sellers.yaml")),
        new RightJob("shop/couriers", teamJobs.resolve("shop/couriers.yaml")),
        new RightJob("shop/payouts", teamJobs.resolve("shop/payouts.yaml")),
        new RightJob("shop/shipping", teamJobs.resolve("shop/shipping.yaml")),
        new RightJob("shop/velocity", teamJobs.resolve("shop/velocity.yaml")),
        new RightJob("shop/visits", teamJobs.resolve("shop/visits.yaml")),
        new RightJob("flink-desks", examples.resolve("flink-desks/tidemark.yaml")),
        new RightJob("flink-jdbc", examples.resolve("flink-jdbc/tidemark.yaml")),
        new RightJob("flink-risk", examples.resolve("flink-risk/tidemark.yaml")),
        new RightJob("flink-risk/stages", examples.resolve("flink-risk/stages.yaml")),
        new RightJob("flink-visits", examples.resolve("flink-visits/tidemark.yaml")),
        new RightJob("flink-json", examples.resolve("flink-json/tidemark.yaml")),
        new RightJob("flink-json/compare", examples.resolve("flink-json/compare.yaml")),
        new RightJob("flink-sql", examples.resolve("flink-sql/tidemark.yaml")),
        new RightJob("flink-sql/compare", examples.resolve("flink-sql/compare.yaml")),
        new RightJob("flink-sql/query", examples.resolve("flink-sql/query.yaml")),
        new RightJob("flink-changelog", examples.resolve("flink-changelog/tidemark.yaml")),
        new RightJob("reference", examples.resolve("reference/tidemark.yaml")),
        new RightJob("sessions", examples.resolve("sessions/tidemark.yaml")),
        new RightJob("sliding", examples.resolve("sliding/tidemark.yaml")));
  }
}
