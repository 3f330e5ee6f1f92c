package dev.tidemark.spec;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A spec and the jars that its file names, in class-path order. The previous release's come last,
 * and the files of its {@link Logs} first.
 */
public record LoadedSpec(Spec spec, List<Path> jars) {

  /** The same after another release, which has these jars. */
  public LoadedSpec after(PipelineSpec.Release release, List<Path> itsJars) {
    return new LoadedSpec(
        spec.withPipeline(spec.pipeline().after(release.withJars(itsJars.size()))),
        Stream.concat(spec.pipeline().ownJars(jars).stream(), itsJars.stream()).toList());
  }

  /** The same with no previous release. */
  public LoadedSpec alone() {
    return new LoadedSpec(
        spec.withPipeline(spec.pipeline().alone()), spec.pipeline().ownJars(jars));
  }

  /** The jars of this release of this job, without Flink's own. */
  public List<Path> classPath() {
    PipelineSpec pipeline = spec.pipeline();
    return pipeline.jobJars(pipeline.ownJars(spec.logsOrNone().otherThanTheirs(jars)));
  }

  /** The job of this name, which is this one or one upstream of it. */
  public Optional<LoadedSpec> job(String name) {
    Logs logs = spec.logsOrNone();
    return spec.pipeline().name().equals(name)
        ? Optional.of(this)
        : IntStream.range(0, logs.jobs().size())
            .mapToObj(job -> new LoadedSpec(logs.jobs().get(job).spec(), logs.filesOf(job, jars)))
            .flatMap(upstream -> upstream.job(name).stream())
            .findFirst();
  }

  /** The same, with one more jar before the job's own. */
  public LoadedSpec withFirstJar(Path jar) {
    List<Path> all = new ArrayList<>(jars);
    all.add(spec.logsOrNone().theirs(jars).size(), jar);
    return new LoadedSpec(spec, List.copyOf(all));
  }
}
