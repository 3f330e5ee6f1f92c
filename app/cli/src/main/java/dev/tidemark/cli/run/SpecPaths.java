package dev.tidemark.cli.run;

import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
      List<Path> found = Files.isDirectory(path) ? under(path) : List.of(path);
      if (found.isEmpty()) {
        throw new BadInputException("There is no " + NAME + " under " + path + ".");
      }
      found.forEach(spec -> specs.putIfAbsent(spec.toAbsolutePath().normalize(), spec));
    }
    return List.copyOf(specs.values());
  }

  private static List<Path> under(Path folder) throws IOException {
    List<Path> specs = new ArrayList<>();
    try (Stream<Path> listing = Files.list(folder)) {
      for (Path child : listing.sorted().toList()) {
        if (child.endsWith(NAME)) {
          specs.add(child);
        } else if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS) && !isBuildOutput(child)) {
          specs.addAll(under(child));
        }
      }
    }
    return specs;
  }

  private static boolean isBuildOutput(Path folder) {
    return BUILD_OUTPUTS.getOrDefault(String.valueOf(folder.getFileName()), List.of()).stream()
        .anyMatch(file -> Files.exists(folder.resolveSibling(file)));
  }
}
