package dev.tidemark.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpecPathsTest {
  @TempDir Path root;

  private Path spec(String folder) throws IOException {
    return Files.createFile(Files.createDirectories(root.resolve(folder)).resolve("tidemark.yaml"));
  }

  private Path link(String name, String target) throws IOException {
    return Files.createSymbolicLink(root.resolve(name), root.resolve(target));
  }

  @Test
  void aPipelineBehindLinksIsRunOnce() throws IOException {
    Path plain = spec("all/plain");
    spec("risk");
    spec("unrelated");
    Path linked = link("all/risk", "risk");
    link("all/twice", "risk");
    link("all/up", "");
    link("risk/loop", "all");

    assertThat(SpecPaths.of(List.of(root.resolve("all"), root.resolve("risk"))))
        .containsExactly(plain, linked.resolve("tidemark.yaml"));
  }
}
