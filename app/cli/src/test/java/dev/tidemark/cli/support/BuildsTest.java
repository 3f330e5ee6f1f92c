package dev.tidemark.cli.support;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.Submission;
import dev.tidemark.spec.LoadedSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildsTest {
  private static final String SPEC =
      """
      pipeline: {name: a, engine: flink, jars: a.jar, entry-point: a.Job}
      contract: {compare: fault-free, inputs: {in: {key: k, watermarks: 0}}, outputs: {out: {}}}
      run:
        sizes:
          pr: {workload.events: 500, workload.keys: 5, run.trials: 2}
          wide: {pipeline.parallelism: 9}
      """;

  @TempDir Path folder;

  private Submission.Build build(@Nullable String size, String... sets) throws IOException {
    Path spec = Files.writeString(folder.resolve("tidemark.yaml"), SPEC);
    new ZipOutputStream(Files.newOutputStream(folder.resolve("a.jar"))).close();
    SpecOptions options = new SpecOptions().and(List.of(sets));
    options.size = size;
    LoadedSpec loaded = options.load(spec);
    return Builds.of(loaded, options.atItsOwnSize(spec, loaded));
  }

  @Test
  void onlyTheEventsTheKeysAndThePreviousReleaseAreNoPartOfABuild() throws IOException {
    Submission.Build plain = build(null);
    Submission.Build upgraded = build("pr", "pipeline.previous={jars: a.jar, options: {v: 1}}");

    assertThat(build("pr")).isEqualTo(plain);
    assertThat(build("wide").specSha256()).isNotEqualTo(plain.specSha256());
    assertThat(upgraded)
        .isEqualTo(
            new Submission.Build(plain.specSha256(), 1, requireNonNull(upgraded.previousSha256())));
  }
}
