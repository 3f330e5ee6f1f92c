package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.Tidemark;
import dev.tidemark.dist.flink.jobs.typed.ElementsJob;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.flink.formats.avro.typeutils.GenericRecordAvroTypeInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stand-in makes a source's elements from their type, and applies the kinds of a sink's rows. */
class ReplacedElementsIT {
  private static final String RETRACTING_JOB =
      """
      import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
      import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;

      public class Job {
        public static void main(String[] arguments) throws Exception {
          var flink = StreamExecutionEnvironment.getExecutionEnvironment();
          flink.enableCheckpointing(30_000);
          var tables = StreamTableEnvironment.create(flink);
          tables.executeSql("CREATE TABLE sales (shop INT, cents BIGINT) WITH ('connector' = 'datagen')");
          var totals = tables.sqlQuery("SELECT shop, SUM(cents) AS total FROM sales GROUP BY shop");
          tables.toRetractStream(totals, org.apache.flink.types.Row.class).print().name("totals");
          flink.execute();
        }
      }
      """;
  private static final String RETRACTING_SPEC =
      """
      pipeline: {name: totals, engine: flink, flink-version: '%s', jars: job.jar, entry-point: Job, bindings: {'sales[1]': sales}}
      workload: {events: 500, keys: 5}
      assume: {source-rewinds: [sales], sink-guarantee: [totals]}
      contract:
        compare: fault-free
        inputs: {sales: {key: shop, fields: {shop: int 1..5, cents: long 1..9}}}
        outputs: {totals: {summed: '@copies'}}
      """;

  @TempDir Path folder;

  /** The tests' own jobs are compiled without the Table API. */
  @ParameterizedTest
  @ValueSource(strings = {"1.20", "2.3"})
  void aRetractStreamLinks_andItsFinalRowsAreCompared(String release) throws Exception {
    List<String> jars;
    try (Stream<Path> files =
        Files.walk(Path.of(System.getProperty("tidemark.home"), "flink", release), 2)) {
      jars = files.map(Path::toString).filter(name -> name.endsWith(".jar")).toList();
    }
    String source = Files.writeString(folder.resolve("Job.java"), RETRACTING_JOB).toString();
    String classes = folder.resolve("classes").toString();
    tool(
        "javac", "-proc:none", "-cp", String.join(File.pathSeparator, jars), "-d", classes, source);
    tool("jar", "cf", folder.resolve("job.jar").toString(), "-C", classes, ".");

    TimeRun.of(folder, RETRACTING_SPEC.formatted(release), LongStream.of(1, 2))
        .assertEachTrialPasses();
  }

  private static void tool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private String draft(String... arguments) throws Exception {
    Path spec = folder.resolve("drafted.yaml");
    new Tidemark(folder)
        .run(
            "init",
            HostedJob.pack(folder),
            Examples.file("flink-risk", "target/flink-risk.jar"),
            HostedJob.origin(GenericRecordAvroTypeInfo.class),
            "--entry-point=" + ElementsJob.class.getName(),
            "--out",
            spec,
            "--",
            List.of(arguments))
        .expect(0);
    return Files.readString(spec).replaceAll("# CONFIRM.*", "");
  }

  private TimeRun run(String draft, String setting) throws Exception {
    return TimeRun.of(folder, draft, LongStream.rangeClosed(1, 3), "workload.events=1500", setting);
  }

  @Test
  void theFinalRowsOfAChangelogAreCompared_withOrWithoutAKey() throws Exception {
    String counted = draft();
    String keyed =
        counted
            .replace("guarantee: exactly-once", "guarantee: upsert")
            .replace("summed: \"@copies\"", "key: shop");

    assertThat(counted).contains("summed: \"@copies\"", "key: shop", "time: ts");
    for (String spec : List.of(counted, keyed)) {
      run(spec, "pipeline.arguments=[]").assertEachTrialPasses();
      assertThat(run(spec, "pipeline.arguments=[--forgets, yes]").verdicts())
          .extracting(Verdict::outcome)
          .contains(Outcome.FAIL);
    }
  }

  @Test
  void avrosRecordsAreMadeAndWrittenByTheirSchema() throws Exception {
    String draft = draft("--avro", "yes");

    assertThat(draft).contains("format: avro", "key: shop", "time: ts");
    run(draft, "contract.outputs.totals.query=SELECT shop, UNIX_MILLIS(ts) AS ts FROM sales")
        .assertEachTrialPasses();
  }
}
