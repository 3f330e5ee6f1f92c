package dev.tidemark.cli.support;

import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.jar.SplitJar;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.verdict.BuildStamps;
import dev.tidemark.verdict.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Tells whether two commits are one build of a job, whatever their labels. */
public final class Builds {
  private Builds() {}

  /**
   * What a commit has in common with the same job's other commits.
   *
   * @param atOneSize its spec at the numbers of events and keys that all builds are compared at
   */
  public static Submission.Build of(LoadedSpec submitted, Spec atOneSize) {
    PipelineSpec.Release previous = submitted.spec().pipeline().previous();
    Spec job = atOneSize.withPipeline(atOneSize.pipeline().alone());
    return new Submission.Build(
        Digests.of(List.of(SpecJson.write(job.withAssume(job.assume().unmarked())))),
        submitted.alone().jars().size(),
        previous == null
            ? null
            // A deployed release's terms hold the size at which it ran.
            : Digests.of(List.of(Json.MAPPER.valueToTree(previous.under(null)).toString())));
  }

  /** The same spec, which says so if its previous release is the very build under test. */
  public static LoadedSpec notingIfItFollowsItself(LoadedSpec loaded) {
    PipelineSpec pipeline = loaded.spec().pipeline();
    List<Path> own = loaded.classPath();
    List<Path> previous =
        loaded.jars().subList(pipeline.ownJars(loaded.jars()).size(), loaded.jars().size());
    boolean itself =
        pipeline.previous() != null
            && pipeline.previous().flinkVersion() == null
            && versions(pipeline)
                .contains(
                    pipeline
                        .submittedAs(pipeline.consumers().get(0))
                        .asRelease(pipeline.consumers().get(0)))
            && own.stream().allMatch(Files::isRegularFile)
            && sameJars(own, previous, pipeline.stamps());
    return itself
        ? new LoadedSpec(
            loaded
                .spec()
                .withPipeline(
                    pipeline.afterNone(
                        "pipeline.previous is this very build (if another is deployed, name that)")),
            loaded.jars())
        : loaded;
  }

  public static boolean submittedAlike(PipelineSpec one, PipelineSpec other) {
    return versions(one).equals(versions(other));
  }

  private static List<PipelineSpec.Release> versions(PipelineSpec pipeline) {
    return pipeline.alone().consumers().stream().map(pipeline::asRelease).toList();
  }

  /** Whether trials see the same in both. */
  public static boolean sameJars(List<Path> these, List<Path> those, BuildStamps stamps) {
    return these.size() == those.size()
        && IntStream.range(0, these.size())
            .allMatch(i -> digestOf(these.get(i), stamps).equals(digestOf(those.get(i), stamps)));
  }

  private static String digestOf(Path jar, BuildStamps stamps) {
    try (SplitJar split = SplitJar.open(jar, stamps)) {
      return split.jar().contentSha256();
    }
  }
}
