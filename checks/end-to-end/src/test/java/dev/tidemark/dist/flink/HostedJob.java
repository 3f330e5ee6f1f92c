package dev.tidemark.dist.flink;

import dev.tidemark.dist.flink.jobs.ShapedJob;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.LongStream;

/** Runs the test jobs on the packaged Flink host, in this JVM. */
public final class HostedJob {
  private static final String SPEC =
      """
      pipeline:
        name: shaped
        engine: flink
        flink-version: '%s'
        jars: ['%s', '%s', '%s']
        entry-point: dev.tidemark.dist.flink.jobs.ShapedJob
        parallelism: 3
      workload:
        events: 4_000
        keys: 60
        span: 1h
        late: 3%%
        too-late: 1%%
        inputs:
          events: {partitions: 3}
          %s
      contract:
        inputs:
          events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: %s}
          %s
        window: {input: events, %s, lateness: 10m, late: late}
        %s
        outputs:
          results:
            fields: {key: key, start: window.start, end: window.end, count: count(), amount: sum(amount), time: ignored, rate: %s}
          late:
            fields: {key: key, time: time, amount: amount, count: ignored, start: ignored, end: ignored, rate: ignored}
      faults: {checkpoints: 8}
      """;

  /** The test jobs write records with no key, so their upserts are read by their values. */
  static final String READ_BY_VALUE =
      "assume={uncompacted-outputs: true, single-partition-outputs: true}";

  private static final String WATERMARKS = "{disorder: 5s, idleness: 2m}";

  private final Path folder;
  private final String release;

  HostedJob(Path folder, String release) {
    this.folder = folder;
    this.release = release;
  }

  private static Path jarOf(String example) {
    return Examples.file(example, "target/" + example + ".jar");
  }

  /** The window and the join are as a contract spells them. With no join, it is empty. */
  Harness open(String window, String join, String... sets) throws Exception {
    boolean joined = !join.isEmpty();
    Path jar = pack(folder);
    String yaml =
        SPEC.formatted(
            release,
            jar,
            // The examples lend the release's Kafka connector, and a watermark guard.
            jarOf(release.equals("1.20") ? "flink-json" : "flink-risk"),
            jarOf("flink-risk"),
            joined ? "rates: {partitions: 2, share: 10%}" : "",
            WATERMARKS,
            joined
                ? "rates: {key: key, time: time, fields: {rate: long 1..999}, watermarks: %s}"
                    .formatted(WATERMARKS)
                : "",
            window,
            joined ? "join: {input: rates, " + join + "}" : "",
            joined ? "'coalesce(partner.rate, 0)'" : "ignored");
    List<String> all = new ArrayList<>(List.of(sets));
    if (joined) {
      all.add("assume.harmless-expiry=[rates after 30d]");
    }
    LoadedSpec spec = SpecFile.load(Files.writeString(folder.resolve("tidemark.yaml"), yaml), all);
    return Harness.open(spec.spec(), spec.jars());
  }

  /** Puts the test jobs into a jar. */
  public static Path pack(Path folder) throws Exception {
    return pack(folder.resolve("job.jar"), "cf");
  }

  /** Adds them to one that has their connectors. */
  static Path packInto(Path jar) throws Exception {
    return pack(jar, "uf");
  }

  private static Path pack(Path jar, String mode) throws Exception {
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(
            System.out,
            System.err,
            mode,
            jar.toString(),
            "-C",
            origin(ShapedJob.class).toString(),
            ShapedJob.class.getPackageName().replace('.', '/'));
    return jar;
  }

  static Path origin(Class<?> type) throws Exception {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }

  /** The verdicts of the first seeds. Both state backends are among them. */
  List<Verdict> run(String window, String join, String... sets) throws Exception {
    try (Harness harness = open(window, join, sets)) {
      return LongStream.rangeClosed(0, Integer.getInteger("seeds", 12))
          .mapToObj(seed -> harness.run(seed, new Progress()))
          .toList();
    }
  }
}
