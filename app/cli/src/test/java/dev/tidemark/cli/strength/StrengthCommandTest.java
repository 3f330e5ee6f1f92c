package dev.tidemark.cli.strength;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.support.SpecOptions;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.strength.code.Place;
import dev.tidemark.strength.mutate.Mutant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StrengthCommandTest {
  private static final String SPEC =
      """
      pipeline: {name: a, jars: a.jar, entry-point: a.Job}
      contract: {compare: fault-free, inputs: {in: {key: k, watermarks: 0}}, outputs: {out: {}}}
      """;

  @Test
  void aChangedUidIsAnUpgradeOnlyIfTheSpecTestsOne(@TempDir Path folder) throws IOException {
    var alone = new LoadedSpec(SpecFile.parse(SPEC, folder, List.of()), List.of(Path.of("a.jar")));
    var pipeline = alone.spec().pipeline();
    LoadedSpec upgraded =
        alone.after(pipeline.asRelease(pipeline.consumers().get(0)), alone.jars());
    var uid =
        new Mutant(new Place("Job.java", 1), Mutant.Kind.UID, "", "", "a/Job", () -> new byte[0]);

    for (LoadedSpec job : List.of(alone, upgraded)) {
      LoadedSpec planted = new StrengthCommand().planted(uid, job, new SpecOptions(), folder);

      assertThat(planted.spec().pipeline().previous()).isEqualTo(job.spec().pipeline().previous());
    }
  }
}
