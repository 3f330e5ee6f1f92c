package dev.tidemark.cli.support;

import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.jar.JarComparison;
import dev.tidemark.protocol.jar.SplitJar;
import dev.tidemark.protocol.jar.StampReaders;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Tells whether two commits are one build of a job, whatever their labels. */
public final class Builds {
  private Builds() {}

  /**
   * What a commit has in common with the same job's other commits.
   *
   * @param unsized its spec without the events and keys that {@code --size} sets
   */
  public static Submission.Build of(LoadedSpec submitted, LoadedSpec unsized) {
    PipelineSpec.Release previous = submitted.spec().pipeline().previous();
    Spec job = unsized.alone().spec();
    return new Submission.Build(
        Digests.of(List.of(SpecJson.write(job.withAssume(job.assume().unmarked())))),
        submitted.alone().jars().size(),
        previous == null
            ? null
            : Digests.of(List.of(Json.MAPPER.valueToTree(previous).toString())));
  }

  /** The same spec, which says so if its previous release is the very build under test. */
  public static LoadedSpec notingIfItFollowsItself(LoadedSpec loaded) {
    PipelineSpec pipeline = loaded.spec().pipeline();
    List<Path> own = loaded.classPath();
    List<Path> previous =
        loaded.jars().subList(pipeline.ownJars(loaded.jars()).size(), loaded.jars().size());
    try {
      boolean itself =
          pipeline.previous() != null
              && versions(pipeline)
                  .contains(
                      pipeline
                          .submittedAs(pipeline.consumers().get(0))
                          .asRelease(pipeline.consumers().get(0)))
              && own.stream().allMatch(Files::isRegularFile)
              && sameJars(own, previous);
      return itself
          ? new LoadedSpec(
              loaded
                  .spec()
                  .withPipeline(
                      pipeline.afterNone(
                          "pipeline.previous is this very build (if another is deployed, name that)")),
              loaded.jars())
          : loaded;
    } catch (IOException e) {
      throw new BadInputException("The jars cannot be read: " + e.getMessage(), e);
    }
  }

  public static boolean submittedAlike(PipelineSpec one, PipelineSpec other) {
    return versions(one).equals(versions(other));
  }

  private static List<PipelineSpec.Release> versions(PipelineSpec pipeline) {
    return pipeline.alone().consumers().stream().map(pipeline::asRelease).toList();
  }

  /** Whether they differ in build stamps at most. */
  public static boolean sameJars(List<Path> these, List<Path> those) throws IOException {
    boolean same = these.size() == those.size();
    for (int i = 0; same && i < these.size(); i++) {
      try (SplitJar one = SplitJar.open(these.get(i));
          SplitJar other = SplitJar.open(those.get(i))) {
        same = new JarComparison(chunksOf(one, other)).difference(one.jar(), other.jar()).isEmpty();
      }
    }
    return same;
  }

  /** By entry, a stamp in which two builds of one class path differ. */
  public static Map<String, String> changedStamps(List<Path> these, List<Path> those)
      throws IOException {
    Map<String, String> changed = new HashMap<>();
    for (int i = 0; i < these.size(); i++) {
      try (SplitJar one = SplitJar.open(these.get(i));
          SplitJar other = SplitJar.open(those.get(i))) {
        changed.putAll(
            new StampReaders(chunksOf(one, other))
                .changedKeys(List.of(one.jar()), List.of(other.jar())));
      }
    }
    return changed;
  }

  private static Function<String, byte[]> chunksOf(SplitJar one, SplitJar other) {
    Set<String> ofOne = new HashSet<>(Jar.digests(List.of(one.jar())));
    return chunk -> (ofOne.contains(chunk) ? one : other).chunk(chunk);
  }
}
