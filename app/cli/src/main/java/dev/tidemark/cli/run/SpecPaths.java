package dev.tidemark.cli.run;

import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The specs that some files and folders stand for, each once. */
final class SpecPaths {
  private static final String NAME = "tidemark.yaml";

  /** A folder of that name, beside one of these files, holds a build's copies of its sources. */
  private static final Map<String, List<String>> BUILD_OUTPUTS =
      Map.of(
          "target", List.of("pom.xml", "build.sbt"),
          "build", List.of("build.gradle", "build.gradle.kts"));

  private SpecPaths() {}

  static List<Path> of(List<Path> given) throws IOException {
    Map<Path, Path> specs = new LinkedHashMap<>();
    for (Path path : given) {
      List<Path> found = Files.isDirectory(path) ? under(path, new HashSet<>()) : List.of(path);
      if (found.isEmpty()) {
        throw new BadInputException("There is no " + NAME + " under " + path + ".");
      }
      for (Path spec : found) {
        specs.putIfAbsent(placeOf(spec), spec);
      }
    }
    return List.copyOf(specs.values());
  }

  /** The same by whichever links its folder is reached. */
  private static Path placeOf(Path spec) throws IOException {
    Path folder = spec.toAbsolutePath().resolveSibling("");
    return Files.exists(spec) ? folder.toRealPath().resolve(spec.getFileName()) : spec;
  }

  private static List<Path> under(Path folder, Set<Path> visited) throws IOException {
    if (!visited.add(folder.toRealPath())) {
      return List.of();
    }
    List<Path> specs = new ArrayList<>();
    try (Stream<Path> listing = Files.list(folder)) {
      for (Path child : listing.sorted().toList()) {
        if (child.endsWith(NAME)) {
          specs.add(child);
        } else if (Files.isDirectory(child)
            && !isBuildOutput(child)
            && !leadsBackUp(child, folder)) {
          specs.addAll(under(child, visited));
        }
      }
    }
    return specs;
  }

  /** What lies beside a folder is not under it, even if it has a link to its parent. */
  private static boolean leadsBackUp(Path child, Path folder) throws IOException {
    return folder.toRealPath().startsWith(child.toRealPath());
  }

  private static boolean isBuildOutput(Path folder) {
    return BUILD_OUTPUTS.getOrDefault(String.valueOf(folder.getFileName()), List.of()).stream()
        .anyMatch(file -> Files.exists(folder.resolveSibling(file)));
  }
}
