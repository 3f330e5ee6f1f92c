package dev.tidemark.worker.supervision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.jar.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Keeps a worker's runners from the network and from the machine's files and processes, with
 * Linux's namespaces. A runner's own folder is the root of its file system. It can read the
 * system's programs, the JDK and these paths there, and write to none of them.
 *
 * @param shown the release and the cache
 * @param hidden what must stay unreadable even if it lies in one of those
 * @param jars the folder of the worker's jars, of which a runner sees only those that it is given
 */
public record Isolation(List<Path> shown, List<Path> hidden, Path jars) {
  private static final int PROBE_SECONDS = 60;

  /** The words that go before a command. */
  List<String> prefix(Path root) throws IOException {
    List<String> words =
        new ArrayList<>(
            List.of(
                "unshare",
                "--map-root-user",
                "--mount",
                "--net",
                "--ipc",
                "--pid",
                "--kill-child",
                "/bin/sh",
                "-c"));
    try (InputStream script = requireNonNull(Isolation.class.getResourceAsStream("isolate.sh"))) {
      words.addAll(
          List.of(
              new String(script.readAllBytes(), UTF_8),
              "isolate",
              root.toAbsolutePath().toString(),
              Files.createDirectories(jarsOf(root)).toAbsolutePath().toString()));
    }
    List<Path> secrets = new ArrayList<>();
    for (Path path : hidden.stream().filter(Files::exists).toList()) {
      secrets.add(path.toRealPath());
    }
    // Parents come first, so what is hidden may itself hold something that is shown.
    Map<String, String> steps = new TreeMap<>();
    for (String path :
        spellings(Stream.concat(Stream.of(Launcher.JAVA_HOME), shown.stream()).toList())) {
      steps.put(path, "show");
      Path real = Path.of(path).toRealPath();
      for (Path secret : secrets) {
        if (secret.startsWith(real)) {
          steps.putIfAbsent(Path.of(path).resolve(real.relativize(secret)).toString(), "hide");
        }
      }
    }
    secrets.forEach(secret -> steps.putIfAbsent(secret.toString(), "hide"));
    spellings(List.of(jars)).forEach(path -> steps.put(path, "jars"));
    steps.forEach((path, step) -> words.addAll(List.of(step, path)));
    words.add("--");
    return words;
  }

  /**
   * What a runner sees in place of the worker's jars. It lies outside its root, out of its reach.
   */
  static Path jarsOf(Path root) {
    return root.resolveSibling("jars-of-" + root.getFileName());
  }

  /**
   * Lets a runner, which may have started, read these jars. A link shows entries that come later.
   */
  void give(Path root, List<String> wanted) throws IOException {
    for (String jar : wanted) {
      Path link = jarsOf(root).resolve(jars.toAbsolutePath().relativize(Path.of(jar)));
      if (!Files.exists(link)) {
        Files.createDirectories(link.resolveSibling(""));
        Files.createLink(link, Path.of(jar));
      }
    }
  }

  /** Each path as it is given and with its links followed, parents first. */
  private static Set<String> spellings(List<Path> paths) throws IOException {
    Set<String> all = new TreeSet<>();
    for (Path path : paths) {
      if (Files.exists(path)) {
        all.addAll(List.of(path.toAbsolutePath().toString(), path.toRealPath().toString()));
      }
    }
    return all;
  }

  /** Changes when a shown folder is deleted or made anew, which a runner would not see. */
  List<Object> identity() {
    return Stream.concat(shown.stream(), Stream.of(jars)).map(Isolation::identityOf).toList();
  }

  private static Object identityOf(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (IOException gone) {
      return path;
    }
  }

  /** Starts one JVM so, and returns why this machine does not allow that, if it does not. */
  public Optional<String> obstacle(Path scratch) throws IOException, InterruptedException {
    Path root = Files.createTempDirectory(Files.createDirectories(scratch), "probe-");
    Path said = root.resolve("said");
    ProcessBuilder builder =
        new ProcessBuilder(prefix(root)).redirectErrorStream(true).redirectOutput(said.toFile());
    builder
        .command()
        .addAll(
            List.of(
                Launcher.JAVA_HOME.resolve("bin/java").toString(),
                "-Xmx16m",
                "-XX:-UsePerfData",
                "-version"));
    builder.environment().clear();
    try {
      Process probe = builder.start();
      boolean ran = probe.waitFor(PROBE_SECONDS, TimeUnit.SECONDS) && probe.exitValue() == 0;
      probe.destroyForcibly();
      return ran ? Optional.empty() : Optional.of(Files.readString(said).strip());
    } catch (IOException noSuchProgram) {
      return Optional.of(String.valueOf(noSuchProgram.getMessage()));
    } finally {
      Folders.delete(root);
      Folders.delete(jarsOf(root));
    }
  }
}
