package dev.tidemark.dist;

import static dev.tidemark.dist.Tidemark.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repository of several pipelines goes through the gate in one command. */
class ManyPipelinesIT {
  private static final List<String> GATE =
      List.of("run", "repo", "--cluster=c/client.yaml", "--json");

  private Tidemark tidemark;

  @BeforeEach
  void writeRepository(@TempDir Path folder) throws IOException {
    tidemark = new Tidemark(folder);
    write("a", "");
    write("b", "");
  }

  private void write(String name, String settings) throws IOException {
    Path example = Path.of(SPEC);
    String yaml =
        Files.readString(example)
                .replaceAll("(?ms)^run:.*", "")
                .replace("name: reference", "name: " + name)
                .replace(" target/", " " + example.resolveSibling("target") + "/")
                .replace(" schemas/", " " + example.resolveSibling("schemas") + "/")
            + """
            run:
              sizes:
                pr: {workload.events: 20000, workload.keys: 500, run.trials: 2%s}
                nightly: {workload.events: 30000, workload.keys: 500, run.trials: 3}
            """
                .formatted(settings);
    Files.writeString(
        Files.createDirectories(tidemark.folder.resolve("repo/" + name)).resolve("tidemark.yaml"),
        yaml);
  }

  private static List<String> each(JsonNode gate, String field) {
    List<String> values = new ArrayList<>();
    gate.get("runs").forEach(run -> values.add(run.path(field).asText()));
    return values;
  }

  private static String known(JsonNode run) {
    List<String> kinds = new ArrayList<>();
    run.get("findings").fieldNames().forEachRemaining(kinds::add);
    return "problems: [{pipeline: b, findings: %s, output: results, owner: b, note: Old, expires: 9999-01-01}]"
        .formatted(kinds);
  }

  @Test
  void onlyTheChangedPipelineRunsAndItsFailureOutlivesItsLabel() throws Exception {
    tidemark.startSmallCluster();
    try {
      tidemark.run(GATE, "--size=pr", "--commit=one", "--detach").expect(0);
      tidemark.run(GATE, "--size=pr", "--commit=one").expect(0);
      JsonNode nightly = tidemark.run(GATE, "--size=nightly", "--commit=one").expect(0).json();
      assertThat(each(nightly, "passed")).containsExactly("3", "3");
      assertThat(each(nightly, "reused")).containsExactly("0", "0");

      write("b", ", contract.outputs.results.fields.windowStart: window.end");
      JsonNode two = tidemark.run(GATE, "--size=pr", "--commit=two").expect(1).json();
      assertThat(each(two, "outcome")).containsExactly("pass", "fail");
      assertThat(each(two, "reused")).containsExactly("2", "0");

      JsonNode three = tidemark.run(GATE, "--size=pr", "--commit=three").expect(1).json();
      assertThat(each(three, "sharedWith")).containsExactly("one@pr", "two@pr");
      List<String> trial =
          List.of("--run", each(three, "run").get(1), "--seed", each(three, "firstSeed").get(1));
      tidemark.run("replay", "--cluster=c/client.yaml", trial).expect(1);

      String listed = known(three.at("/runs/1"));
      List<String> known = List.of("--size=pr", "--commit=three", "--known=known.yaml");
      Files.writeString(tidemark.folder.resolve("known.yaml"), listed);
      assertThat(tidemark.run(GATE, known).expect(1).err()).contains("has no entry");

      assertThat(each(tidemark.run(GATE, known).expect(4).json(), "outcome"))
          .containsExactly("pass", "fail");
      write("c", ", workload.evnts: 1");
      tidemark.run(GATE, known).expect(1);
      List<String> status = List.of("status", "--cluster=c/client.yaml", "--known=known.yaml");
      tidemark.run(GATE, "--size=pr", "--commit=four", "--trials=3").expect(1);
      assertThat(tidemark.run(status, trial.subList(0, 2)).expect(4).err())
          .as("a longer run of the same content counts")
          .contains("3 trials");
      Files.writeString(tidemark.folder.resolve("known.yaml"), listed.replace("results", "late"));
      assertThat(tidemark.run(status, trial.subList(0, 2)).expect(1).err()).contains("NEW: b has");
    } finally {
      tidemark.run("cluster", "down", "--dir=c");
    }
  }

  @Test
  void aWrongSpecIsInEveryReportAndStopsNoOther() throws Exception {
    write("c", ", workload.evnts: 1");
    List<String> reports = List.of("--junit=r.xml", "--markdown=r.md", "--html=r.html");

    assertThat(tidemark.run("run", "repo", "--size=pr", reports).expect(3).out())
        .contains("PASS  a at", "PASS  b at", "evnts", "ERROR  3 pipelines: 2 pass, 1 error");
    for (String file : List.of("r.xml", "r.md", "r.html")) {
      assertThat(Files.readString(tidemark.folder.resolve(file)))
          .contains(" a at", " b at", "repo/c/tidemark.yaml", "evnts");
    }
    assertThat(tidemark.leftovers()).isEmpty();
  }
}
