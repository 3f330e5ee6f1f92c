package dev.tidemark.trial;

import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.ZipFile;

/**
 * Chooses the Flink that hosts a job. There is one for each major version. Unless the spec names a
 * version, it is the one that has more of the classes which the job and its connectors name.
 */
final class FlinkReleases {
  /** Newest first, which wins a tie. */
  private static final List<String> HOSTED = List.of("2.3", "1.20");

  /** Their folders hold only Flink's own jars, for a job with SQL. The nearest host runs them. */
  private static final List<String> PLANNERS = List.of("2.1", "2.2");

  private static final int MOST_REMEMBERED = 64;

  private final Path hosts;
  private final NamedFlinkClasses classes = new NamedFlinkClasses();

  /** Few commits change what a job uses of Flink. */
  private final Map<Set<String>, String> releaseByClasses = new HashMap<>();

  /** Takes the folder that has one of jars for each release. */
  FlinkReleases(Path hosts) {
    this.hosts = hosts;
  }

  /** The host's jars. */
  List<Path> choose(PipelineSpec pipeline, List<Path> jars) throws IOException {
    boolean usesTables =
        pipeline.isScript() || classes.nameTableEnvironment(jars, pipeline.entryPoint());
    String wanted = pipeline.flinkVersion();
    if (wanted != null) {
      List<Path> host = classPath(nearest(wanted), usesTables);
      for (String minor : PLANNERS) {
        if (usesTables && (wanted + ".").startsWith(minor + ".")) {
          return replaced(host, jarsIn(hosts.resolve(minor)));
        }
      }
      return host;
    }
    Set<String> named = classes.in(jars, pipeline.entryPoint());
    String release = releaseByClasses.get(named);
    if (release == null) {
      release = fitting(named, usesTables);
      if (releaseByClasses.size() == MOST_REMEMBERED) {
        releaseByClasses.clear();
      }
      releaseByClasses.put(named, release);
    }
    return classPath(release, usesTables);
  }

  private List<Path> classPath(String release, boolean usesTables) throws IOException {
    Path host = hosts.resolve(release);
    List<Path> planner = usesTables ? jarsIn(host.resolve("table")) : List.of();
    return Stream.concat(jarsIn(host).stream(), planner.stream()).toList();
  }

  private static List<Path> replaced(List<Path> host, List<Path> others) {
    Map<String, Path> byArtifact = new HashMap<>();
    others.forEach(jar -> byArtifact.put(artifact(jar), jar));
    return host.stream().map(jar -> byArtifact.getOrDefault(artifact(jar), jar)).toList();
  }

  private static String artifact(Path jar) {
    return jar.getFileName().toString().replaceFirst("-[\\d.]+jar$", "");
  }

  private String fitting(Set<String> named, boolean usesTables) throws IOException {
    String best = HOSTED.get(0);
    int fewest = Integer.MAX_VALUE;
    for (String release : HOSTED) {
      int missing = missingFrom(classPath(release, usesTables), named);
      if (missing < fewest) {
        best = release;
        fewest = missing;
      }
    }
    return best;
  }

  private static List<Path> jarsIn(Path host) throws IOException {
    try (Stream<Path> files = Files.list(host)) {
      return files.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
    }
  }

  private static String nearest(String wanted) {
    return HOSTED.stream()
        .filter(release -> wanted.matches(release.charAt(0) + "(\\.\\d+){0,2}"))
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    "pipeline.flink-version is \"%s\", but it must be a release of Flink 1 or 2, such as %s."
                        .formatted(wanted, String.join(" or ", HOSTED))));
  }

  private static int missingFrom(List<Path> host, Set<String> named) throws IOException {
    Set<String> missing = new HashSet<>(named);
    for (Path jar : host) {
      try (ZipFile zip = new ZipFile(jar.toFile())) {
        missing.removeIf(name -> zip.getEntry(name) != null);
      }
    }
    return missing.size();
  }
}
