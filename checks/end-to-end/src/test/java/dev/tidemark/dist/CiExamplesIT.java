package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.report.text.ShellWords;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.yaml.snakeyaml.Yaml;

/**
 * Runs the commands of {@code deploy/ci} as they stand, in a new checkout for each job. The CI
 * services are played by their variables, and the build by a copy of the reference's jar that gets
 * a new build stamp each time.
 */
class CiExamplesIT {
  private static final Path REFERENCE = Path.of(Tidemark.SPEC).getParent();

  @TempDir static Path folder;
  private static Tidemark tidemark;
  private static int jobs;

  private record Job(String service, Path checkout, Tidemark.Started shell) {
    String accepted() throws Exception {
      Tidemark.await("the run is accepted", () -> !runId().isEmpty() || !shell.process().isAlive());
      assertThat(runId()).as(Files.readString(shell.err())).isNotEmpty();
      return runId();
    }

    private String runId() throws IOException {
      return Files.readString(shell.err())
          .lines()
          .filter(line -> line.matches("Run \\S+: .*"))
          .map(line -> line.substring("Run ".length(), line.indexOf(':')))
          .findFirst()
          .orElse("");
    }

    /** The reports say the same as the exit code. */
    Job expect(int code) throws Exception {
      shell.await().expect(code);
      assertThat(checkout.resolve("tidemark.html")).content().doesNotContain("No result");
      if (service.equals("github")) {
        assertThat(checkout.resolve("summary.md"))
            .content()
            .contains("## Tidemark: " + List.of("PASS", "FAIL", "INCONCLUSIVE").get(code));
      } else {
        String xml = Files.readString(checkout.resolve("tidemark.xml"));
        assertThat(List.of(xml.contains("<failure"), xml.contains("<error")))
            .as(xml)
            .containsExactly(code == 1, code == 2);
      }
      return this;
    }
  }

  @BeforeAll
  static void start() throws Exception {
    tidemark = new Tidemark(folder);
    tidemark.run("cluster", "up", "--dir=c", "--coordinators=1", "--workers=0").expect(0);
  }

  @AfterAll
  static void stop() throws Exception {
    tidemark.run("cluster", "down", "--dir=c").expect(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"github", "gitlab"})
  void eachJobGetsTheExitCodeOfItsOwnCommit(String service) throws Exception {
    // No run can end before the worker starts. The two branches have one slug.
    Job superseded = job(service, "first", "fix/a", "none");
    superseded.accepted();
    Job otherBranch = job(service, "first", "fix-a", "none");
    otherBranch.accepted();
    Job wrong = job(service, "second", "fix/a", "unit-ignored");
    wrong.accepted();
    superseded.expect(2);

    Tidemark.Started worker =
        tidemark.start(
            "worker",
            "--cluster=c/worker.yaml",
            "--data=" + service,
            "--no-warm-up",
            "--runners=2");
    try {
      otherBranch.expect(0);
      wrong.expect(1);

      assertThat(job(service, "second", "fix/a", "unit-ignored").expect(1).accepted())
          .isEqualTo(wrong.accepted());
      job(service, "second", "main", "unit-ignored").expect(1);
      job(service, "first", "fix/a", "none").expect(0);

      Job mended = job(service, "third", "fix/a", "none").expect(0);
      assertThat(job(service, "third", "fix/a", "none").expect(0).accepted())
          .isEqualTo(mended.accepted());
      assertThat(job(service, "-nightly", "third", "main", "none").expect(0).accepted())
          .isNotEqualTo(mended.accepted());
    } finally {
      worker.process().destroy();
      worker.await();
    }
  }

  private static Job job(String service, String revision, String branch, String bug)
      throws Exception {
    return job(service, "", revision, branch, bug);
  }

  private static Job job(String service, String kind, String revision, String branch, String bug)
      throws Exception {
    Path checkout = checkOut(service, bug);
    Path client = tidemark.folder.resolve("c/client.yaml");
    List<String> words = new ArrayList<>(List.of("env"));
    words.addAll(
        service.equals("github")
            ? List.of(
                "TIDEMARK_CLIENT=" + Files.readString(client),
                "GITHUB_SHA=" + revision,
                "GITHUB_REF_NAME=" + branch,
                "GITHUB_STEP_SUMMARY=" + checkout.resolve("summary.md"),
                "RUNNER_TEMP=" + checkout)
            : List.of(
                "TIDEMARK_CLIENT=" + client,
                "CI_COMMIT_SHA=" + revision,
                "CI_COMMIT_REF_NAME=" + branch,
                "CI_COMMIT_REF_SLUG=" + branch.toLowerCase(Locale.ROOT).replaceAll("\\W", "-")));
    words.addAll(List.of("sh", "-ec", String.join("\n", commandsOf(service + kind))));
    String cd = ShellWords.join(List.of("cd", checkout.toString()));
    return new Job(
        service, checkout, tidemark.startPasted(cd + " && exec " + ShellWords.join(words)));
  }

  private static List<String> commandsOf(String service) throws IOException {
    String text = Files.readString(Tidemark.HOME.resolve("deploy/ci/" + service + ".yaml"));
    JsonNode file = Json.MAPPER.valueToTree(new Yaml().load(text));
    List<String> commands = new ArrayList<>(file.path("jobs").findValuesAsText("run"));
    file.findPath("script").forEach(line -> commands.add(line.asText()));
    return commands;
  }

  private static Path checkOut(String pipeline, String bug) throws IOException {
    Path checkout = Files.createDirectory(tidemark.folder.resolve("job-" + ++jobs));
    Files.createSymbolicLink(checkout.resolve("schemas"), REFERENCE.resolve("schemas"));
    Files.writeString(
        checkout.resolve("tidemark.yaml"),
        Files.readString(Path.of(Tidemark.SPEC))
            .replace("name: reference", "name: %s\n  options: {bug: %s}".formatted(pipeline, bug))
            .replace("events: 2_000_000", "events: 5_000")
            .replace("keys: 50_000", "keys: 100")
            .replace("trials: 20_000", "trials: 16"));
    Files.writeString(
        checkout.resolve("mvnw"),
        """
        #!/bin/sh -e
        mkdir target
        cp '%s' target
        echo 'Build-Number: %d' > stamp
        '%s/bin/jar' --update --file target/reference.jar --manifest stamp
        """
            .formatted(
                REFERENCE.resolve("target/reference.jar"), jobs, System.getProperty("java.home")));
    Files.setPosixFilePermissions(
        checkout.resolve("mvnw"), PosixFilePermissions.fromString("rwx------"));
    return checkout;
  }
}
