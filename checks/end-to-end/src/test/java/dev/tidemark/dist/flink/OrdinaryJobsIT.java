package dev.tidemark.dist.flink;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.dist.Tidemark;
import dev.tidemark.dist.flink.jobs.OrdersJob;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrdinaryJobsIT {
  private static final String SPEC =
      """
      pipeline: {name: orders, engine: flink, jars: ['%s', '%s'], entry-point: %s, parallelism: 2}
      workload: {events: 1500, keys: 10, span: 20m, inputs: {orders: {partitions: 3}}}
      contract:
        inputs:
          orders: {key: trader, time: at, fields: {qty: long -50..50}, watermarks: {disorder: 5s, idleness: 2m}}
        %s
        outputs: {totals: {%s}}
      """;
  private static final String FORST = "pipeline.configuration.state.backend.type=forst";

  private static final String COMPARE = "compare: fault-free";
  private static final String SUMMED =
      "summed: qty, fields: {at: ignored}, query: 'SELECT trader, SUM(qty) AS qty FROM orders GROUP BY trader'";

  private static final String MODELLED =
      "model: {class: %s, emits: {trader: string, qty: long}}"
          .formatted(OrdersJob.Model.class.getName());
  private static final String TOTALS = "fields: {trader: trader, qty: qty, at: ignored}";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"tumbling: 10s", "sliding: 10s, slide: 5s", "session: 10s"})
  void aWindowOfTheClockHoldsExactlyWhatArrivedInIt(String window) throws Exception {
    String stage = "window: {processing-time: true, " + window + "}, fields: {qty: sum(qty)}";
    String does = "does=" + window.split(":", -1)[0];

    staged(stage, does).assertEachTrialPasses();
    assertFails(staged(stage, does, "mistake=skips-sales"));
  }

  @Test
  void overlappingCallsAreHeldToTheirModel() throws Exception {
    staged(MODELLED, "does=position", FORST).assertEachTrialPasses();
    assertFails(staged(MODELLED, "does=position", "mistake=shared-field"));
    assertFails(staged(MODELLED, "does=position", "mistake=no-wait"));
    staged(MODELLED, "does=position", "mistake=no-wait", FORST.replace("forst", "rocksdb"))
        .assertEachTrialPasses();
  }

  /** No trader is quiet for 18 minutes within the spec's span. */
  @ParameterizedTest
  @ValueSource(strings = {"PT10S", "PT18M"})
  void aPositionThatExpiresFailsAModelThatNeverForgets(String lifetime) throws Exception {
    assertFails(staged(MODELLED, "does=position", "mistake=" + lifetime, FORST));
  }

  @Test
  void stateThatATrialKeepsFromExpiringHasNotExpired() throws Exception {
    TimeRun run =
        TimeRun.of(
            folder,
            yaml("stages: {total: {key: trader, " + MODELLED + "}}", TOTALS),
            LongStream.range(0, 8),
            "does=position",
            "mistake=PT19M",
            "assume.harmless-expiry=[another after 24h]",
            FORST);
    assertThat(run.shortfall()).contains("hazard harmless-expiry position");
  }

  @ParameterizedTest
  @CsvSource({"batches, no-wait", "async-window, skips-sales"})
  void totalsThatTheClockCutsAddUp(String job, String mistake) throws Exception {
    summed("does=" + job, FORST).assertEachTrialPasses();
    assertFails(summed("does=" + job, "mistake=" + mistake));
  }

  /** Only a runner's JVM keeps files and threads from the machine. */
  @Test
  void theMainMethodRunsItsErrandsAndAnExecutorMustBeTrusted() throws Exception {
    Path spec = Files.writeString(folder.resolve("errands.yaml"), yaml(COMPARE, SUMMED));
    List<String> replay =
        List.of(
            "replay",
            spec.toString(),
            "--seed=2",
            "--set=pipeline.options={does: pool, errand: all}",
            "--set=faults.pinned=[{kind: new-job-id, checkpoint: 3}]");
    Tidemark tidemark = new Tidemark(folder);

    assertThat(tidemark.run(replay).expect(2).out())
        .contains("harmless-pools: [OrdersJob.inAPool]");
    assertThat(
            tidemark.run(replay, "--set=assume.harmless-pools=OrdersJob.inAPool").expect(0).out())
        .contains("the file /etc/orders.conf", "a server");
  }

  @Test
  void aSpecChoosesAmongTheJobsOfOneMainMethod() throws Exception {
    assertThatThrownBy(() -> summed("does=tumbling", "errand=job", "pipeline.job=3"))
        .hasMessageContaining("fewer jobs");
    assertThatThrownBy(() -> summed("does=tumbling", "errand=job"))
        .hasMessageContaining("second job");
    summed("does=tumbling", "errand=job", "pipeline.job=2").assertEachTrialPasses();
  }

  @Test
  void aJobThatKeepsItsOrderByOneTaskIsNotComparedWithAWiderRun() throws Exception {
    run(
            COMPARE,
            "",
            "does=leader",
            "errand=one-task",
            "workload.inputs.orders.partitions=1",
            "faults.pinned=[{kind: rescale, checkpoint: 3}]")
        .assertEachTrialPasses();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "errand=none",
        "errand=one-task",
        "contract.inputs.orders.watermarks={disorder: 5s}"
      })
  void aSpecOfOneTaskIsNotBlamedForTheOrderOfTwo(String setting) throws Exception {
    assertThat(widened("does=leader", setting).verdicts())
        .noneMatch(verdict -> verdict.outcome() == Outcome.FAIL)
        .anySatisfy(verdict -> assertThat(verdict.reason()).contains("runs without faults"));
  }

  @Test
  void aSpecOfOneTaskIsBlamedForLostState() throws Exception {
    widened("does=sum", "mistake=none").assertEachTrialPasses();
    assertFails(widened("does=sum", "mistake=no-state"));
  }

  @Test
  void kafkasClientMayBeInAnyPackage() throws Exception {
    Path shaded = folder.resolve("shaded.jar");
    Path whole =
        HostedJob.packInto(
            Files.copy(
                Examples.file("flink-risk", "target/flink-risk.jar"), folder.resolve("whole.jar")));
    try (ZipFile in = new ZipFile(whole.toFile());
        ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(shaded))) {
      out.setLevel(0);
      for (ZipEntry entry : Collections.list(in.entries())) {
        out.putNextEntry(new ZipEntry(relocated(entry.getName())));
        out.write(
            relocated(new String(in.getInputStream(entry).readAllBytes(), ISO_8859_1))
                .getBytes(ISO_8859_1));
      }
    }
    summed("does=tumbling", "pipeline.jars=" + shaded).assertEachTrialPasses();
  }

  /** The names keep their lengths, so a class file stays whole. */
  private static String relocated(String text) {
    return text.replace("org/apache/kafka/", "com/shaded/kafka/")
        .replace("org.apache.kafka.", "com.shaded.kafka.");
  }

  private TimeRun staged(String stage, String... settings) throws Exception {
    return run("stages: {total: {key: trader, " + stage + "}}", TOTALS, settings);
  }

  private TimeRun widened(String does, String setting) throws Exception {
    return run(
        COMPARE,
        "",
        does,
        setting,
        "pipeline.parallelism=1",
        "workload.inputs.orders.partitions=1",
        "faults.pinned=[{kind: rescale, checkpoint: 3}]");
  }

  private TimeRun summed(String... settings) throws Exception {
    return run(COMPARE, SUMMED, settings);
  }

  /** The first seed takes no shortcuts, and the second keeps state as ForSt does. */
  private TimeRun run(String basis, String output, String... settings) throws Exception {
    return TimeRun.of(
        folder,
        yaml(basis, output),
        LongStream.concat(
            LongStream.of(0), LongStream.range(3, 3 + Integer.getInteger("seeds", 1))),
        settings);
  }

  private String yaml(String basis, String output) throws Exception {
    return SPEC.formatted(
        HostedJob.pack(folder),
        Examples.file("flink-risk", "target/flink-risk.jar"),
        OrdersJob.class.getName(),
        basis,
        output);
  }

  private static void assertFails(TimeRun run) {
    assertThat(run.verdicts())
        .anyMatch(
            verdict ->
                verdict.outcome() == Outcome.FAIL && verdict.ending() == Ending.Kind.FINISHED);
  }
}
