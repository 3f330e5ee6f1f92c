package dev.tidemark.dist;

import static dev.tidemark.dist.Tidemark.SMALL;
import static dev.tidemark.dist.Tidemark.SPEC;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.jar.ReleaseContents;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.trial.Harness;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A commit of an older harness version, on a cluster whose coordinators run this one. */
class KeptHarnessIT {
  private static final String CLUSTER = "--cluster=c/client.yaml";
  private static final String OTHER = Harness.version().replaceFirst("\\.\\d", ".1");

  @Test
  void itsSeedsAreReplayedAndExplainedWithTheCurrentCommandAlone(@TempDir Path folder)
      throws Exception {
    Tidemark tidemark = new Tidemark(folder);
    Path other = otherRelease(tidemark.folder.resolve("other"));
    tidemark.startSmallCluster();
    ClusterFile file = ClusterFile.read(tidemark.folder.resolve("c/reader.yaml"));
    try (ClusterClient client = new ClusterClient(file, Duration.ofMinutes(1))) {
      Tidemark.await(
          "it keeps its own", () -> client.harnesses().kept().contains(Harness.version()));
      tidemark.run("cluster", "add-harness", CLUSTER, other).expect(3);
      tidemark.run("cluster", "add-harness", "--cluster=c/admin.yaml", "c").expect(3);
      tidemark.run("cluster", "add-harness", "--cluster=c/admin.yaml", other).expect(0);
      // Only one worker will have that harness, so no second machine can confirm its failures.
      tidemark.run("cluster", "witnesses", "--cluster=c/admin.yaml", "1").expect(0);

      String submit =
          "other/bin/tidemark run '%s' %s %s --trials=2 --seed=1 --no-extra-seed --json --set pipeline.options.bug=late-dropped";
      // The worker ends with its input, which is the command's output.
      String worker =
          "other/bin/tidemark worker --cluster=c/worker.yaml --data=w --runners=2 --heap=512 --no-warm-up --stop-with-input";
      JsonNode status =
          tidemark
              .paste(
                  "(%s | tee status.json) | %s; cat status.json"
                      .formatted(submit.formatted(SPEC, CLUSTER, String.join(" ", SMALL)), worker))
              .json();
      tidemark.paste("rm -r other").expect(0);

      String run = status.get("run").asText();
      assertThat(status.get("harness").asText()).isEqualTo(OTHER);
      assertThat(status.get("failed").asInt()).isEqualTo(2);
      List<String> seed = List.of(CLUSTER, "--run", run, "--seed=1");
      assertThat(tidemark.run("replay", seed).expect(1).out()).contains("Replayed exactly");
      assertThat(tidemark.run("explain", seed, "--seconds=0").expect(0).out())
          .contains("late-misrouted");
    } finally {
      tidemark.run("cluster", "down", "--dir=c").expect(0);
    }
    Tidemark.await("nothing is left", () -> tidemark.leftovers().isEmpty());
  }

  /** This release without its Flink hosts, and with another version in the harness's class. */
  private static Path otherRelease(Path home) throws IOException {
    for (String part : List.of("bin", "lib")) {
      Path copy = Files.createDirectories(home.resolve(part));
      try (Stream<Path> files = Files.list(Tidemark.HOME.resolve(part))) {
        for (Path file : files.toList()) {
          Files.copy(file, copy.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
    Files.createDirectories(home.resolve("flink"));
    try (FileSystem jar = FileSystems.newFileSystem(home.resolve("lib/tidemark-trial.jar"))) {
      Path harness = jar.getPath(Harness.class.getName().replace('.', '/') + ".class");
      String bytes = Files.readString(harness, ISO_8859_1);
      Files.writeString(harness, bytes.replace(Harness.version(), OTHER), ISO_8859_1);
    }
    ReleaseContents.writeList(home);
    return home;
  }
}
