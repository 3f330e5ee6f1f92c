package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeFilesIT {
  @TempDir Path folder;

  @Test
  void aRunTakesAsManyBytesOfFilesAsTheSpecDoes() throws Exception {
    byte[] model = new byte[4 << 20];
    new SplittableRandom(1).nextBytes(model);
    Path file = Files.write(folder.resolve("model.bin"), model);

    Tidemark.Result result =
        new Tidemark(folder)
            .run(
                "run",
                Tidemark.HOME.resolve("examples/flink-json/tidemark.yaml"),
                "--set=pipeline.files={model.bin: '" + file + "'}",
                "--set=workload.events=2000",
                "--set=workload.keys=50",
                "--trials=8",
                "--seed=0",
                "--runners=1",
                "--json");

    assertThat(result.expect(0).json().path("outcome").asText()).isEqualTo("pass");
  }
}
