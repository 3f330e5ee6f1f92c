package dev.tidemark.flink.plan;

import org.apache.flink.runtime.util.EnvironmentInformation;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.jspecify.annotations.Nullable;

/** Each minor release of Flink may give the same SQL another plan, with other state. */
final class Planners {
  private Planners() {}

  /** Says so, if the job has SQL that was planned by another release than it is deployed on. */
  static @Nullable String mismatch(@Nullable String deployed, StreamGraph graph) {
    String running = EnvironmentInformation.getVersion();
    return deployed == null
            || (running + ".").startsWith(deployed.replaceFirst("^(\\d+\\.\\d+)\\..*", "$1") + ".")
            || graph.getStreamNodes().stream().noneMatch(TableOperators::isPlanned)
        ? null
        : "The job is deployed on Flink %s, and Flink %s planned its SQL."
            .formatted(deployed, running);
  }
}
