package dev.tidemark.cli.starter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlinkDeploymentTest {
  @ParameterizedTest
  @CsvSource({
    "flink:1.20.0-java17, 1.20.0",
    "registry:5000/team/orders:7-flink1.20.3@sha256:00, 1.20.3",
    "flink:1.20-java17, 1.20",
    "flink:1.19.1, 1.20",
    "orders:11.20.3, 1.20",
    "team/1.20.1/orders, 1.20"
  })
  void thePatchIsThatOfTheImage(String image, String release, @TempDir Path folder)
      throws IOException {
    String yaml = "kind: FlinkDeployment\nspec: {flinkVersion: v1_20, image: '%s'}";
    Deployment job = new Deployment(folder);

    FlinkDeployment.addTo(job, Files.writeString(folder.resolve("d.yaml"), yaml.formatted(image)));

    assertThat(job.flinkVersion).isEqualTo(release);
  }
}
