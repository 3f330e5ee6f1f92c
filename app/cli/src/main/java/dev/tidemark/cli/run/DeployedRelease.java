package dev.tidemark.cli.run;

import dev.tidemark.cli.support.Builds;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.SpecOptions;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Label;
import dev.tidemark.spec.FormerTerms;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives a spec its pipeline's deployed commit as the previous release.
 *
 * @param folder takes that commit's jars
 */
record DeployedRelease(ClusterClient client, Path folder) {
  LoadedSpec before(LoadedSpec current, @Nullable String revision, SpecOptions changes)
      throws IOException {
    PipelineSpec pipeline = current.spec().pipeline();
    if (pipeline.engine() != PipelineSpec.Engine.FLINK || pipeline.previous() != null) {
      throw new BadInputException(
          "--upgrade-from-deployed needs a Flink job whose spec has no pipeline.previous.");
    }
    client.requireUpgraded();
    Optional<Deployment> mark = client.deployed(pipeline.name());
    if (mark.isEmpty()) {
      Console.note(
          "No commit of " + pipeline.name() + " is marked as deployed, so no upgrade is tested.");
      return alone(current, "no commit of the pipeline was marked by 'tidemark deployed'");
    }
    Commit deployed = atTheSameSize(mark.get(), changes);
    Label own = changes.labelOf(revision);
    if (own != null && deployed.label().equals(own.text())) {
      return asBefore(current, deployed);
    }
    return isItself(deployed, current)
        ? alone(current, "this very build is the deployed one")
        : after(current, deployed);
  }

  /** A size may change any setting, and a step between sizes is no upgrade that anyone makes. */
  private Commit atTheSameSize(Deployment mark, SpecOptions changes) {
    String wanted = Objects.requireNonNull(changes.labelOf(mark.revisionOrLabel())).text();
    String commit = Objects.requireNonNull(mark.sizes()).get(wanted);
    return commit == null
        ? client.commit(mark.commitId()).under(mark.commit())
        : client.commit(commit).under(wanted);
  }

  private boolean isItself(Commit deployed, LoadedSpec current) throws IOException {
    PipelineSpec old = SpecJson.read(deployed.spec()).pipeline();
    List<Path> jars = classPathOf(deployed);
    return Builds.submittedAlike(old, current.spec().pipeline())
        && Builds.sameJars(jars, current.classPath(), current.spec().pipeline().stamps());
  }

  private List<Path> classPathOf(Commit commit) throws IOException {
    return new LoadedSpec(SpecJson.read(commit.spec()), fetch(commit)).classPath();
  }

  /** The gate of the deployed commit, run again, keeps the release that it followed. */
  private LoadedSpec asBefore(LoadedSpec current, Commit itself) throws IOException {
    PipelineSpec saved = SpecJson.read(itself.spec()).pipeline();
    if (saved.previous() != null) {
      List<Path> jars = fetch(itself);
      return current.after(
          saved.wholePrevious(), jars.subList(saved.ownJars(jars).size(), jars.size()));
    }
    if (saved.whyNoPrevious() == null) {
      throw new BadInputException(
          ("Commit '%s' was first submitted without --upgrade-from-deployed, and a label is bound"
                  + " to what it tested. Give this one a new label with --commit.")
              .formatted(itself.label()));
    }
    return alone(current, saved.whyNoPrevious());
  }

  private LoadedSpec after(LoadedSpec current, Commit deployed) throws IOException {
    Console.note("Upgrading from " + deployed.label() + ", the deployed commit.");
    return current.after(
        FormerTerms.releaseOf(SpecJson.read(deployed.spec()), current.spec()),
        classPathOf(deployed));
  }

  private static LoadedSpec alone(LoadedSpec current, String why) {
    Spec spec = current.spec();
    return new LoadedSpec(spec.withPipeline(spec.pipeline().afterNone(why)), current.jars());
  }

  private List<Path> fetch(Commit commit) throws IOException {
    try (JarCache cache = JarCache.forClient(folder, client)) {
      return cache.fetch(commit);
    }
  }
}
