package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commits change a resource that no trial reads, and then one that decides the verdict. */
class ReuseIT {
  private static final String CLUSTER = "--cluster=c/client.yaml";

  @TempDir Path folder;

  @Test
  void aCommitGetsTheVerdictsOfOneThatDiffersInNothingThatWasRead() throws Exception {
    Tidemark tidemark = new Tidemark(folder);
    tidemark.startSmallCluster();
    try {
      JsonNode first = tidemark.run(gate("a", "main")).expect(0).json();
      JsonNode second = tidemark.run(gate("b", "main")).expect(0).json();
      assertThat(second.path("sharedWith").asText()).isEqualTo("a");
      assertThat(second.path("reused").asInt()).isEqualTo(8);
      assertThat(second.path("firstSeed")).isEqualTo(first.path("firstSeed"));
      assertThat(second.path("commitId")).isNotEqualTo(first.path("commitId"));

      JsonNode wrong = tidemark.run(gate("c", "release")).expect(1).json();
      assertThat(wrong.path("reused").asInt()).isZero();
      JsonNode stillWrong = tidemark.run(gate("d", "release")).expect(1).json();
      assertThat(stillWrong.path("sharedWith").asText()).isEqualTo("c");
      String run = "--run=" + stillWrong.path("run").asText();
      String seed = "--seed=" + stillWrong.at("/failures/0/seeds/0").asText();
      tidemark.run("replay", CLUSTER, run, seed).expect(1);

      JsonNode afresh = tidemark.run(gate("e", "main"), "--no-reuse").expect(0).json();
      assertThat(afresh.path("reused").asInt()).isZero();
    } finally {
      tidemark.run("cluster", "down", "--dir=c").expect(0);
    }
  }

  /** The job is wrong on the branch {@code release}. */
  private List<String> gate(String label, String branch) throws Exception {
    Path build = Files.createTempDirectory(folder, "build");
    Unruly.rebuild(build, Map.of("git.properties", "git.branch=" + branch, "unread.txt", label));
    List<String> words = new ArrayList<>(List.of("run"));
    words.addAll(Unruly.arguments(build, "stamp"));
    words.addAll(List.of("--set=pipeline.keep=[git.properties]", CLUSTER, "--commit=" + label));
    words.addAll(List.of("--trials=8", "--json"));
    return words;
  }
}
