package dev.tidemark.corpus;

import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The jars of the repository's test jobs, which a quick build does not make. */
record JobJars(Path root, Path out) {
  private static final String JOBS = "${jobs}";
  private static final String SINKS = "${sinks}";
  private static final String SOURCE_ROOT = "checks/end-to-end/src/test/java";
  private static final String SOURCES = SOURCE_ROOT + "/dev/tidemark/dist/flink/jobs";

  String fillIn(String text) {
    return text.replace(JOBS, jar().toString())
        .replace(SINKS, sinks().toString())
        .replace("${generated}", root.resolve("checks/generator/target/lib").toString())
        .replace("${schemas}", root.resolve("checks/corpus/jobs/schemas").toString());
  }

  private Path jar() {
    return out.resolve("jobs.jar");
  }

  private Path sinks() {
    return root.resolve("checks/sinks");
  }

  /** Makes those that these jobs need, against a build's Flink. */
  void prepare(List<Job> jobs, Path home) throws IOException {
    if (jobs.stream().anyMatch(job -> job.mentions(SINKS))
        && !Files.exists(sinks().resolve("target/sinks-job.jar"))) {
      throw new IOException(
          "The jobs of checks/sinks are not built. Add --skip=/sinks-, or run ./mvnw -Dquick -Psinks -Dmaven.test.skip=false -DskipTests -pl checks/sinks -am package");
    }
    if (jobs.stream().anyMatch(job -> job.mentions(JOBS))) {
      compile(home);
    }
  }

  private void compile(Path home) throws IOException {
    String classPath =
        Stream.of("lib", "flink/2.3", "examples/flink-risk/target")
            .map(home::resolve)
            .flatMap(folder -> files(folder, ".jar").stream())
            .collect(Collectors.joining(File.pathSeparator));
    String classes = out.resolve("job-classes").toString();
    List<String> javac = new ArrayList<>(List.of("-proc:none", "-nowarn", "-g", "-parameters"));
    javac.addAll(List.of("--release", "17", "-encoding", "UTF-8", "-cp", classPath, "-d", classes));
    // For the classes that a job has outside that package.
    javac.addAll(List.of("-sourcepath", root.resolve(SOURCE_ROOT).toString()));
    javac.addAll(files(root.resolve(SOURCES), ".java"));
    run("javac", javac);
    run("jar", List.of("cf", jar().toString(), "-C", classes, "."));
  }

  private static List<String> files(Path folder, String suffix) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(Path::toString).filter(name -> name.endsWith(suffix)).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void run(String tool, List<String> arguments) throws IOException {
    StringWriter said = new StringWriter();
    PrintWriter writer = new PrintWriter(said, true);
    if (ToolProvider.findFirst(tool)
            .orElseThrow()
            .run(writer, writer, arguments.toArray(String[]::new))
        != 0) {
      throw new IOException(tool + " failed on the test jobs:\n" + said);
    }
  }
}
