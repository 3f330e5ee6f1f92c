package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One revision is built on two branches, and the job reads its branch by a computed name. */
class BuildStampIT {
  private static final String KEEP = "--set=pipeline.keep=[git.properties]";

  @TempDir Path folder;

  @Test
  void aRebuildIsTheSameCommitUnlessTheJobReadsAndKeepsItsStamps() throws Exception {
    Tidemark tidemark = new Tidemark(folder);
    tidemark.startSmallCluster();
    try {
      String first = tidemark.run(gate("none", "main", "a")).expect(0).json().path("run").asText();
      assertThat(tidemark.run(gate("none", "release", "a")).expect(0).json().path("run").asText())
          .isEqualTo(first);

      assertThat(tidemark.run(gate("stamp", "main", "b")).expect(2).out())
          .contains("add 'keep: [git.properties]' under 'pipeline'");
      tidemark.run(gate("stamp", "main", "c"), KEEP).expect(0);
      assertThat(tidemark.run(gate("stamp", "release", "c"), KEEP).expect(3).err())
          .contains("git.properties differs");
      tidemark.run(gate("stamp", "release", "d"), KEEP).expect(1);
    } finally {
      tidemark.run("cluster", "down", "--dir=c").expect(0);
    }
  }

  private List<String> gate(String vice, String branch, String label) throws Exception {
    Path build = Files.createTempDirectory(folder, "build");
    Unruly.rebuild(build, Map.of("git.properties", "git.branch=" + branch));
    List<String> words = new ArrayList<>(List.of("run"));
    words.addAll(Unruly.arguments(build, vice));
    words.addAll(
        List.of(
            "--cluster=c/client.yaml", "--commit=" + label, "--seed=0", "--trials=8", "--json"));
    return words;
  }
}
