package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitIT {
  private static final Path EXAMPLES = Tidemark.HOME.resolve("examples");
  private static final Path VISITS = EXAMPLES.resolve("flink-visits/target/flink-visits.jar");

  private Tidemark tidemark;
  private Path spec;

  @BeforeEach
  void makeAFolder(@TempDir Path parent) throws IOException {
    tidemark = new Tidemark(parent);
    spec = tidemark.folder.resolve("tidemark.yaml");
  }

  @Test
  void aDraftLoadsOnlyOnceItsFormulasAreWrittenAndAWrongOneFailsTheCheck() throws Exception {
    tidemark.run("init", VISITS, "--window").expect(0);
    String draft = Files.readString(spec);
    assertThat(draft)
        .containsPattern("session: 30s +# CONFIRM")
        .containsPattern("from: -5m +# CONFIRM")
        .containsPattern("idleness: 1m +# CONFIRM");
    assertThat(Path.of(draft.lines().findFirst().get().split("=", 2)[1])).isRegularFile();
    assertThat(tidemark.run("check", spec).expect(3).err()).contains("FILL_IN");

    String filled =
        draft
            .replace("user: FILL_IN", "user: key")
            .replaceAll("(start|end): FILL_IN", "$1: window.$1")
            .replace("clicks: FILL_IN", "clicks: count()")
            .replace("campaign: FILL_IN", "campaign: partner.campaign");
    // The job has no timestamp assigner, and the draft does not take that for intended.
    Files.writeString(spec, filled.replace("FILL_IN", "sum(cents)"));
    assertThat(tidemark.run("check", spec).expect(1).out()).contains("log-timestamp-used");

    filled = filled.replace("# timestamp: event-time", "timestamp: event-time");
    Files.writeString(spec, filled.replace("FILL_IN", "sum(cents)"));
    assertThat(tidemark.run("check", spec).expect(2).out()).contains("unconfirmed-draft: true");
    assertThat(
            tidemark.run("run", spec, "--trials=1", "--set=workload.events=2000").expect(2).out())
        .contains("unconfirmed-draft");

    filled = filled.replaceAll("# CONFIRM.*", "");
    Files.writeString(spec, filled.replace("FILL_IN", "sum(cents)"));
    assertThat(tidemark.run("check", spec).expect(0).out()).contains("is ready to run");

    Files.writeString(spec, filled.replace("FILL_IN", "sum(cents) + 1"));
    assertThat(tidemark.run("check", spec).expect(1).out())
        .contains("wrong-total")
        .doesNotContain("is ready to run");
  }

  @Test
  void aDraftOfStagesNeedsNoFormulaToCheckLateRoutesAndDuplicates() throws Exception {
    Path jar = EXAMPLES.resolve("flink-json/target/flink-json.jar");
    tidemark
        .run("init", jar, "--", "--brokers", "kafka:9092", "--guarantee", "EXACTLY_ONCE")
        .expect(0);
    String draft = Files.readString(spec).replaceAll("# CONFIRM.*", "").replace("20_000", "4_000");
    assertThat(draft).contains("stages:").doesNotContain("FILL_IN");

    Files.writeString(spec, draft);
    assertThat(tidemark.run("replay", spec, "--seed=1").expect(0).out())
        .contains(
            "totals right: not checked", "late events routed: pass", "nothing written twice: pass");

    Files.writeString(spec, draft.replace("lateness: 0s", "lateness: 10m"));
    assertThat(tidemark.run("replay", spec, "--seed=1").expect(1).out())
        .containsPattern("stage +average");

    Files.writeString(spec, draft.replace("EXACTLY_ONCE", "AT_LEAST_ONCE"));
    assertThat(tidemark.run("run", spec, "--trials=4", "--seed=0").expect(1).out())
        .contains("duplicate");
  }

  @Test
  void aSinkThatForgotItsGuaranteeFailsItsOwnDraft() throws Exception {
    Path jar = EXAMPLES.resolve("flink-json/target/flink-json.jar");
    tidemark
        .run("init", jar, "--", "--brokers", "kafka:9092", "--guarantee", "AT_LEAST_ONCE")
        .expect(0);
    tidemark.run("confirm", spec).expect(0);

    assertThat(spec)
        .content()
        .contains("guarantee: exactly-once")
        .doesNotContainPattern("(?m)^ +rows: any");
    assertThat(
            tidemark
                .run("run", spec, "--trials=4", "--seed=0", "--set=workload.events=4000")
                .expect(1)
                .out())
        .contains("duplicate");
  }

  @Test
  void sideOutputsAreToldFromResultsAndArgumentsStayText() throws Exception {
    Path jar = EXAMPLES.resolve("flink-risk/target/flink-risk.jar");
    assertThat(
            tidemark.run("init", jar, "--window", "--", "--note", "a: \"b\" # c").expect(0).out())
        .contains("NOT CHECKED: the output dead-letters", "cure: ", "heap-state-backend: true")
        .doesNotContain("no-too-late-after-restore", "utc-time-zone");

    assertThat(Files.readString(spec))
        .contains("arguments: [\"--note\", \"a: \\\"b\\\" # c\"]")
        .contains("key: account", "lateness: 30m", "late: late", "kind: as-of")
        .containsPattern("dead-letters:\n +holds: unchecked +# CONFIRM BY HAND");
  }

  @Test
  void aComparisonIsToldOfTheWatermarkThatARestoreLoses() throws Exception {
    String job = "--entry-point=dev.tidemark.jobs.LegacyJob";
    assertThat(
            tidemark.run("init", testJobs(), job, "--compare", "--", "--unguarded").expect(0).out())
        .containsSubsequence("not simulated", "a watermark that it has lost");
  }

  @Test
  void aJobGetsItsEnvironmentAndFilesAndNoSinkOfAnyKindIsLeftOut() throws Exception {
    Path jar = testJobs();
    Files.writeString(tidemark.folder.resolve("local.conf"), "--sink operators --debug yes");

    String said =
        tidemark
            .run(
                "init",
                jar,
                "--window",
                "--entry-point",
                "dev.tidemark.jobs.ConfiguredJob",
                "--env",
                "CONF=/etc/job.conf",
                "--file",
                "/etc/job.conf=local.conf")
            .expect(0)
            .out();

    assertThat(said).contains("NOT CHECKED: the output console", "built from operators");
    assertThat(Files.readString(spec))
        .contains(
            "CONF: \"/etc/job.conf\"", "\"/etc/job.conf\": local.conf", "  trades:", "console:");
  }

  @Test
  void aSpecThatExistsIsLeftAlone() throws Exception {
    Files.writeString(spec, "mine");

    assertThat(tidemark.run("init", VISITS).expect(3).err()).contains("exists", "--out");
    assertThat(spec).hasContent("mine");
  }

  @Test
  void aWrongJarOrClassIsNamedAndNothingIsWritten() throws Exception {
    assertThat(tidemark.run("init", Tidemark.SPEC).expect(3).err()).contains("FlinkDeployment");
    assertThat(tidemark.run("init", Tidemark.HOME.resolve("LICENSE")).expect(3).err())
        .contains("as a jar");
    assertThat(tidemark.run("init", VISITS, "--entry-point", "no.Such").expect(3).err())
        .contains("no.Such");
    assertThat(spec).doesNotExist();
  }

  private Path testJobs() throws IOException {
    Path jar = tidemark.folder.resolve("job.jar");
    Files.copy(EXAMPLES.resolve("flink-json/target/flink-json.jar"), jar);
    String classes = "../../engines/flink/release-1.20/target/test-classes";
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "uf", jar.toString(), "-C", classes, ".");
    return jar;
  }
}
