package dev.tidemark.faultsuite.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One coordinator or worker of the packaged product, as a process that can be failed. */
public final class Node {
  private final String id;
  private final Path log;
  private final Disk disk;
  private final List<String> command;
  private volatile @Nullable Process process;
  private long logStartBytes;

  public Node(String id, Path folder, Object... words) throws IOException {
    this.id = id;
    disk = new Disk(folder);
    log = folder.resolve("log");
    command = new ArrayList<>(Shell.text(words));
    command.addAll(Shell.text("--data", disk.data(), "--stop-with-input"));
  }

  public String id() {
    return id;
  }

  public Disk disk() {
    return disk;
  }

  /** Takes effect at the next start. */
  public synchronized void runFrom(Path launcher) {
    command.set(0, launcher.toString());
  }

  /** Asks it to end, as a supervisor does, and waits for that. */
  public synchronized void stop() throws IOException, InterruptedException {
    signal("TERM");
    if (!awaitExit(30)) {
      throw new IllegalStateException(id + " does not end when it is asked to");
    }
    process = null;
  }

  /** Does nothing if it runs. */
  public synchronized void start() throws IOException {
    if (!alive()) {
      logStartBytes = Files.exists(log) ? Files.size(log) : 0;
      process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
              .start();
    }
  }

  public boolean alive() {
    Process current = process;
    return current != null && current.isAlive();
  }

  public double cpuSeconds() {
    return Optional.ofNullable(process)
            .flatMap(current -> current.info().totalCpuDuration())
            .orElseThrow()
            .toMillis()
        / 1e3;
  }

  /** Whether it has ended without being killed. */
  public boolean quit() {
    Process current = process;
    return current != null && !current.isAlive();
  }

  public synchronized void kill() throws InterruptedException {
    Process current = process;
    process = null;
    if (current != null) {
      current.destroyForcibly().waitFor();
    }
  }

  public boolean awaitExit(int seconds) throws InterruptedException {
    Process current = process;
    return current == null || current.waitFor(seconds, TimeUnit.SECONDS);
  }

  /** Freezes the process and its children, as when a machine stalls. */
  public void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  private void signal(String name) throws IOException, InterruptedException {
    Process current = process;
    if (current != null && current.isAlive()) {
      String ids =
          Stream.concat(Stream.of(current.toHandle()), current.descendants())
              .map(each -> Long.toString(each.pid()))
              .collect(Collectors.joining(" "));
      Shell.run("sh", "-c", "kill -" + name + " " + ids);
    }
  }

  /** What it has logged since it was last started, and its exit code: a signal logs nothing. */
  public synchronized String lastWords() throws IOException {
    try (var in = Files.newInputStream(log)) {
      in.skipNBytes(logStartBytes);
      String words = new String(in.readAllBytes(), UTF_8);
      Process current = process;
      return current == null || current.isAlive()
          ? words
          : words + "It exited with " + current.exitValue() + ".";
    }
  }

  @Override
  public String toString() {
    return id;
  }
}
