package dev.tidemark.sinks;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The newest connectors for Flink 2, on its newest hosts. Those for Flink 1.20 are the ones that
 * the other tests here use. The manual lists both, in docs/flink-releases.md.
 */
class NewestConnectorsIT {
  private static final String JARS =
      "pipeline.jars=[target/sinks-job.jar, target/newest/*.jar, target/kafka-2/kafka-clients-*.jar, target/lib/*.jar%s]";

  @ParameterizedTest
  @ValueSource(strings = {"2.3", "2.4"})
  void kafka(String flink) {
    String example = System.getProperty("tidemark.home") + "/examples/flink-risk/";
    String jars =
        "pipeline.jars=['%s/flink-connector-kafka-*.jar', target/flink-risk.jar]"
            .formatted(Path.of("target/newest").toAbsolutePath());
    try (Job job = Job.open(example + "tidemark", "pipeline.flink-version=" + flink, jars)) {
      job.assertPassesAndReplays(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.3", "2.4"})
  void jdbc(String flink) {
    try (Job upserts = open("jdbc", flink, "")) {
      upserts.assertPassesAndReplays(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.3", "2.4"})
  void iceberg(String flink) {
    try (Job job =
        open("iceberg", flink, ", target/iceberg/*-2.1-1.11.0.jar", Job.UPSERT, Job.KEY)) {
      job.assertPassesAndReplays(2);
    }
  }

  private static Job open(String spec, String flink, String moreJars, String... settings) {
    List<String> all = new ArrayList<>(List.of(settings));
    all.addAll(List.of("pipeline.flink-version=" + flink, JARS.formatted(moreJars)));
    return Job.open(spec, all.toArray(String[]::new));
  }
}
