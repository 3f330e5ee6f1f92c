package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a pass proved: the code that it reached, and the mistakes that it would let through. */
@SuppressWarnings("NullAway.Init")
class StrengthIT {
  private static final List<String> PRICES =
      List.of(
          Tidemark.HOME.resolve("examples/flink-json/tidemark.yaml").toString(),
          "--set=workload.events=2000",
          "--set=workload.keys=20",
          "--trials=4",
          "--seed=1");
  private static final String ROW_MAKER = "--classes=com.example.prices.ToAverage";
  private static final List<String> WEAKENED =
      List.of(
          "--set=contract.outputs.averages.fields.average=ignored",
          "--set=contract.outputs.averages.tolerance=0");

  private Tidemark tidemark;

  @BeforeEach
  void enter(@TempDir Path folder) throws IOException {
    tidemark = new Tidemark(folder);
  }

  @Test
  void aWrongFormulaSurvivesASpecThatIgnoresItsField() throws Exception {
    Path jvms = Files.createDirectory(tidemark.folder.resolveSibling("jvms"));
    String logEachJvm = "--runner-option=-Xlog:gc:file=" + jvms.resolve("%p");
    JsonNode weak =
        tidemark
            .run("strength", PRICES, ROW_MAKER, WEAKENED, "--runners=1", logEachJvm, "--json")
            .expect(0)
            .json();
    assertThat(weak.get("survivors")).hasSize(1);
    assertThat(weak.at("/survivors/0/source").asText())
        .isEqualTo("row.average = total.f0 / total.f1;");
    assertThat(weak.at("/survivors/0/cure").asText()).contains("a formula for average of averages");
    assertThat(jvms.toFile().list())
        .as("a JVM for each mutant, and for the job")
        .hasSizeGreaterThan(weak.get("killed").asInt() + 1);
  }

  @Test
  void aJobWhoseRunWouldBeInconclusiveGetsNoScore() throws Exception {
    String never = "--set=faults.pinned=[{kind: kill, at: 900d}]";

    assertThat(tidemark.run("strength", PRICES, ROW_MAKER, never, "--runners=1").expect(2).err())
        .contains("never struck");
  }

  @Test
  void aClusterKillsItUnderTheWholeSpecAndSavesNoVerdictOfThePipeline() throws Exception {
    tidemark.startSmallCluster();
    try {
      List<String> cluster = List.of("--cluster=c/client.yaml", "--json");
      JsonNode strong =
          tidemark.run("strength", PRICES, ROW_MAKER, "--runners=1", cluster).expect(0).json();
      assertThat(strong.get("survivors")).isEmpty();
      assertThat(strong.get("killed").asInt()).isPositive();
      assertThat(tidemark.run("run", PRICES, cluster).expect(0).json().get("reused").asInt())
          .isZero();
    } finally {
      tidemark.run("cluster", "down", "--dir=c");
    }
  }

  @Test
  void aPassSaysWhatItProvedAndWhatItNeverRan() throws Exception {
    Tidemark.Result run =
        tidemark.run("run", PRICES, WEAKENED, "--runners=1", "--coverage=out/jacoco.xml").expect(0);
    assertThat(run.out())
        .contains(
            "averages: values, loss", "NOT PROVED  averages: average, emitted could be wrong");
    assertThat(run.err())
        .contains("never ran:  return Tuple2.of(one.f0 + other.f0", "branches never taken")
        .doesNotContain("ToAverage.java", "flink.execute");
    assertThat(tidemark.folder.resolve("out/jacoco.xml"))
        .content()
        .contains("<sourcefile name=\"Turnover.java\">");
  }

  @Test
  void aReportMarksTheOperatorAtFault() throws Exception {
    tidemark
        .run(
            "run",
            PRICES,
            "--set=pipeline.options.bug=total-not-saved",
            "--runners=1",
            "--html=r.html")
        .expect(1);
    assertThat(tidemark.folder.resolve("r.html"))
        .content()
        .contains("at fault</span>TumblingEventTimeWindows");
  }
}
