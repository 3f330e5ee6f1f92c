package dev.tidemark.dist.flink;

import dev.tidemark.dist.flink.jobs.KeysJob;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs {@link KeysJob} in this JVM. */
record KeysTrials(Path folder, String release, int lastSeed) {
  static final String ROCKSDB = "pipeline.configuration.state.backend.type=rocksdb";
  static final String HEAP = "pipeline.configuration.state.backend.type=hashmap";

  private static final String SPEC =
      """
      pipeline:
        name: keys
        engine: flink
        flink-version: '%s'
        jars: ['%s', '%s', '%s']
        entry-point: %s
        parallelism: 3
      workload: {events: 1_000, keys: 10, span: 20m}
      contract:
        inputs:
          events: {key: key, time: time, fields: {amount: long 1..99}, watermarks: {disorder: 5s, idleness: 2m}}
        window: {tumbling: 1m, late: dropped}
        outputs:
          results:
            fields: {key: key, start: window.start, amount: sum(amount), count: ignored, time: ignored, end: ignored, rate: ignored}
      faults: {checkpoints: 6}
      """;

  KeysTrials(Path folder, String release) {
    this(folder, release, 7);
  }

  /** The first seed takes no shortcuts, and the others do. */
  List<Verdict> verdicts(String... sets) throws Exception {
    try (Harness harness = open(sets)) {
      return Examples.verdicts(harness, lastSeed).toList();
    }
  }

  Harness open(String... sets) throws Exception {
    String lender = release.equals("1.20") ? "flink-json" : "flink-risk";
    String yaml =
        SPEC.formatted(
            release,
            HostedJob.pack(folder),
            Examples.file(lender, "target/" + lender + ".jar"),
            Examples.file("flink-risk", "target/flink-risk.jar"),
            KeysJob.class.getName());
    LoadedSpec loaded =
        SpecFile.load(Files.writeString(folder.resolve("tidemark.yaml"), yaml), List.of(sets));
    return Harness.open(loaded.spec(), loaded.jars());
  }

  List<Outcome> outcomes(String... sets) throws Exception {
    return verdicts(sets).stream().map(Verdict::outcome).toList();
  }
}
