package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The packaged command as a user meets it, with a temporary folder of its own. */
public final class Tidemark {
  static final Path HOME = Path.of(System.getProperty("tidemark.home"));
  static final Path CACHE = Path.of(System.getProperty("test.cache"));
  static final String SPEC = HOME.resolve("examples/reference/tidemark.yaml").toString();
  static final List<String> SMALL =
      List.of("--set", "workload.events=20000", "--set", "workload.keys=500");

  /** A build that runs in the background ignores SIGINT, and so would all that it starts. */
  private static final String HEED_INTERRUPTS =
      "env --default-signal=INT true 2>/dev/null && exec env --default-signal=INT \"$@\"; exec \"$@\"";

  /** Only ends a hang, so it leaves room for a machine that runs all the other tests too. */
  private static final int TIMEOUT_SECONDS = 900;

  final Path folder;
  private final Path temporary;

  public record Result(int exitCode, String out, String err) {
    JsonNode json() throws IOException {
      return Json.MAPPER.readTree(out);
    }

    public Result expect(int code) {
      assertThat(exitCode).as("exit code after%n%s%s", out, err).isEqualTo(code);
      return this;
    }
  }

  record Started(Process process, Path out, Path err) {
    Result await() throws IOException, InterruptedException {
      try {
        assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .as("ended after%n%s", Files.readString(err))
            .isTrue();
      } finally {
        process.destroyForcibly();
      }
      return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
    }
  }

  /** Every path has a space in it, as on many people's machines. */
  public Tidemark(Path parent) throws IOException {
    folder = Files.createDirectories(parent.toRealPath().resolve("my folder"));
    temporary = Files.createDirectories(folder.resolve("tmp"));
  }

  /** An argument is a word, or a list of them. */
  public Result run(Object... arguments) throws IOException, InterruptedException {
    return start(arguments).await();
  }

  /** One coordinator and one worker, in the folder {@code c}. */
  void startSmallCluster() throws IOException, InterruptedException {
    List<String> size = List.of("--coordinators=1", "--workers=1", "--runners=2");
    run("cluster", "up", "--dir=c", size, "--no-warm-up").expect(0);
  }

  Started start(Object... arguments) throws IOException {
    List<String> line = new ArrayList<>(List.of("/bin/sh", "-c", HEED_INTERRUPTS, "sh"));
    line.add(HOME.resolve("bin/tidemark").toString());
    for (Object argument : arguments) {
      List<?> words = argument instanceof List<?> list ? list : List.of(argument);
      words.forEach(word -> line.add(word.toString()));
    }
    return startLine(line);
  }

  /** Runs a command that Tidemark suggested, as a shell would. */
  Result paste(String command) throws IOException, InterruptedException {
    return startPasted(command).await();
  }

  Started startPasted(String command) throws IOException {
    return startLine(List.of("/bin/sh", "-c", command));
  }

  private Started startLine(List<String> line) throws IOException {
    Path out = Files.createTempFile(folder, "out", ".txt");
    Path err = Files.createTempFile(folder, "err", ".txt");
    ProcessBuilder builder = new ProcessBuilder(line).directory(folder.toFile());
    builder.environment().put("TMPDIR", temporary.toString());
    builder.environment().put("TIDEMARK_CACHE", CACHE.toString());
    builder.environment().put("PATH", HOME.resolve("bin") + ":" + System.getenv("PATH"));
    builder.environment().remove("FORCE_COLOR");
    return new Started(
        builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start(), out, err);
  }

  /** Every process that Tidemark starts names one of its folders on its command line. */
  List<ProcessHandle> processes() {
    return ProcessHandle.allProcesses()
        .filter(process -> commandLine(process).contains(folder.toString()))
        .toList();
  }

  List<ProcessHandle> runners() {
    return processes().stream().filter(each -> commandLine(each).contains("/runner-")).toList();
  }

  List<String> leftovers() throws IOException {
    try (Stream<Path> files = Files.list(temporary)) {
      return Stream.concat(
              files.map(Path::toString), processes().stream().map(Tidemark::commandLine))
          .toList();
    }
  }

  static void signal(String name, long pid) throws IOException, InterruptedException {
    new ProcessBuilder("/bin/sh", "-c", "kill -" + name + " " + pid).start().waitFor();
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadline).as("waiting until " + what).isNegative();
      Thread.sleep(50);
    }
  }

  private static String commandLine(ProcessHandle process) {
    return process.info().commandLine().orElse("");
  }
}
