package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.Releases;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a cluster, a commit is upgraded from the last one that passed. */
class LastPassedIT {
  private static final String NOT_UPGRADED = "the upgrade from the previous release:";

  @Test
  void aCommitThatPassesAloneFailsAfterTheLastPassingOne(@TempDir Path folder) throws Exception {
    Tidemark tidemark = new Tidemark(folder);
    Releases releases = new Releases(folder, "2.3");
    Path first = releases.spec("first", false);
    Path reshaped = releases.spec("reshaped", false);
    Path renamed = releases.spec("window-uid", false);
    tidemark.startSmallCluster();
    try {
      assertThat(gate(tidemark, first, "one").expect(0).out()).contains(NOT_UPGRADED);
      Tidemark.Result second = gate(tidemark, reshaped, "two").expect(0);
      assertThat(second.err()).contains("Upgrading from one");
      assertThat(second.out())
          .contains("with-savepoint", "with-upgrade-from-previous")
          .doesNotContain(NOT_UPGRADED);
      assertThat(gate(tidemark, renamed, "three").expect(1).out()).contains("(uid \"minute\")");

      // Each label is bound to what it followed, though a later commit has passed since.
      gate(tidemark, first, "one").expect(0);
      gate(tidemark, reshaped, "two").expect(0);
      assertThat(
              gate(tidemark, renamed, "four", "contract.inputs.events.fields.amount=long 1..9")
                  .expect(0)
                  .out())
          .contains("has another contract");
    } finally {
      tidemark.run("cluster", "down", "--dir=c").expect(0);
    }
  }

  private static Tidemark.Result gate(Tidemark tidemark, Path spec, String label, String... sets)
      throws Exception {
    return tidemark.run(
        "run",
        spec,
        "--cluster=c/client.yaml",
        "--upgrade-from-last-passed",
        "--commit=" + label,
        "--seed=1",
        "--trials=12",
        Arrays.stream(sets).map(set -> "--set=" + set).toList());
  }
}
