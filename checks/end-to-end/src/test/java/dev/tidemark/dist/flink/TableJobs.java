package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compiles jobs that need the Table API, which the tests' own class path lacks. */
final class TableJobs {
  private TableJobs() {}

  /** Makes {@code job.jar} in the folder. The class may use those of the SQL example. */
  static void compile(Path folder, String className, String text, Path... libraries)
      throws IOException {
    Path example = Examples.file("flink-sql", "target/flink-sql.jar");
    String classPath;
    try (Stream<Path> host =
        Files.walk(Path.of(System.getProperty("tidemark.home"), "flink", "2.3"))) {
      classPath =
          Stream.of(Stream.of(example), host, Stream.of(libraries))
              .flatMap(some -> some)
              .map(Path::toString)
              .filter(name -> name.endsWith(".jar") && !name.contains("/connectors/"))
              .collect(Collectors.joining(File.pathSeparator));
    }
    Path source = Files.writeString(folder.resolve(className + ".java"), text);
    String classes = folder.resolve("classes").toString();
    run("javac", "-proc:none", "-nowarn", "-cp", classPath, "-d", classes, source.toString());
    run("jar", "cf", folder.resolve("job.jar").toString(), "-C", classes, ".");
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
