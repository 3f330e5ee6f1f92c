package dev.tidemark.worker.supervision;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tidemark.determinism.patch.PatchFiles;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.trial.Harness;
import dev.tidemark.worker.runner.Lines;
import dev.tidemark.worker.runner.Reply;
import dev.tidemark.worker.runner.Request;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.slf4j.LoggerFactory;

/**
 * One runner process, seen from outside. However the process ends, {@link #ask} returns: with
 * {@link Reply.Dying} if the trial may be the cause, or by throwing if the machine is.
 */
public final class Runner implements AutoCloseable {
  /** The exit codes of SIGHUP, SIGINT, SIGKILL and SIGTERM, which come from outside the trial. */
  private static final Set<Integer> KILLED = Set.of(129, 130, 137, 143);

  /** A JVM that is too stuck to say where it is gets this many ticks, about 5 s, to try. */
  private static final int LAST_WORDS_TICKS = 20;

  private static final long MIN_FREE_BYTES = 16L << 20;

  private static final int DELETE_TRIES = 20;

  final RunnerLog log;

  private final RunnerProcess process;
  private final Path folder;
  private final Launcher launcher;
  private final Heap heap;
  private final Limits limits;
  private final List<Object> surroundings;
  private final PatchFiles patch;
  private final List<Object> patchIdentity;
  private final Lines<Reply, Request> lines;
  private final OutputTail output;
  private final Thread outputCopier;

  /** Empty marks the end of the stream. Pulses are not queued, so it never fills. */
  private final BlockingQueue<Optional<Reply>> replies = new ArrayBlockingQueue<>(8);

  private final BlockingQueue<Reply.Pulse> pulses = new ArrayBlockingQueue<>(8);
  private ScratchMeter meter;
  private boolean ready;
  private volatile long steps;
  private volatile boolean closed;

  Runner(Process child, Path folder, Launcher launcher, Heap heap, PatchFiles patch) {
    process = new RunnerProcess(child, launcher.confinement().isolation() != null);
    log = new RunnerLog(process);
    this.folder = folder;
    this.launcher = launcher;
    this.heap = heap;
    meter = meterOf(child.pid());
    surroundings = launcher.confinement().identity();
    this.patch = patch;
    patchIdentity = patch.identity();
    limits = new Limits(heap.mebibytes(), launcher.stallSeconds());
    lines = new Lines<>(child.getInputStream(), Reply.class, child.getOutputStream());
    output =
        new OutputTail(
            Objects.requireNonNullElseGet(launcher.output(), OutputStream::nullOutputStream));
    startDaemon(child.pid() + "-replies", this::readReplies);
    outputCopier = startDaemon(child.pid() + "-output", () -> copyOutput(child));
  }

  /** Sends a request and waits for its answer. One thread at a time may ask. */
  Reply ask(Request request) throws IOException, InterruptedException {
    steps = 0;
    if (!ready) {
      awaitReady();
    }
    requireRoom();
    Optional<String> excess = meter.excess();
    if (excess.isPresent()) {
      return new Reply.Dying(excess.get(), null);
    }
    pulses.clear();
    send(request);
    Reply reply = awaitAnswer();
    if (!patch.identity().equals(patchIdentity)) {
      throw new StalePatchException();
    }
    return reply;
  }

  /** Returns at once. The next request ends the warm-up. */
  void warmUp(Request.WarmUp jobs) {
    log.warmsUp();
    send(jobs);
  }

  /** Any thread may call this. It does nothing unless the runner is warming up. */
  void pauseWarmUp(boolean holds) {
    send(new Request.Pause(holds));
  }

  /** Any thread may call this. It does nothing unless a trial of that seed is under way. */
  void cancel(long seed) {
    send(new Request.Cancel(seed));
  }

  long steps() {
    return steps;
  }

  Limits limits() {
    return limits;
  }

  boolean isLean() {
    return heap.isLean();
  }

  long pid() {
    return process.jvm().pid();
  }

  long residentMebibytes() {
    return Usage.residentMebibytes(process.jvm());
  }

  boolean isAlive() {
    return !closed && process.isAlive() && seesTheWorkersFolders();
  }

  /** Whether this side has ended it. */
  boolean wasKilled() {
    return closed;
  }

  private boolean seesTheWorkersFolders() {
    return surroundings.equals(launcher.confinement().identity());
  }

  /** If it is isolated, it sees no jars but those that it was given. */
  void give(List<String> jars) throws IOException {
    Isolation isolation = launcher.confinement().isolation();
    if (isolation != null) {
      isolation.give(folder, jars);
    }
  }

  /** Brings the files that it wrote into that folder out of its own file system, if it has one. */
  void handOver(Path wanted) throws IOException {
    Path inside = folder.resolve(wanted.getRoot().relativize(wanted));
    for (Path file : Files.isDirectory(inside) ? Folders.list(inside) : List.<Path>of()) {
      if (file.toRealPath().startsWith(folder.toRealPath())) {
        Files.move(
            file.toRealPath(),
            wanted.resolve(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  /** Throws if the scratch disk is full or failing, which would look like a fault of the trial. */
  void checkDisk() throws MachineException {
    try {
      Files.delete(Files.write(Files.createTempFile(folder, "probe", ""), new byte[4096]));
      if (!seesTheWorkersFolders()) {
        throw new IOException("the worker's folders were replaced");
      }
      if (folder.toFile().getUsableSpace() < MIN_FREE_BYTES) {
        throw new IOException("it is full");
      }
    } catch (IOException failure) {
      throw new MachineException("cannot use the disk of " + folder + ": " + failure.getMessage());
    }
  }

  /** A runner that has grown no larger than a lean one has nothing to give back. */
  private void requireRoom() throws CrowdedException {
    if (!heap.isLean()
        && residentMebibytes() > Limits.DEFAULT.residentMebibytes()
        && !launcher.isDebugged()
        && launcher.memory().isCrowded()) {
      throw new CrowdedException();
    }
  }

  private void awaitReady() throws IOException, InterruptedException {
    Reply first = awaitAnswer();
    if (!(first instanceof Reply.Ready hello)) {
      throw new MachineException("a runner did not start: " + ((Reply.Dying) first).reason());
    }
    if (!hello.harnessVersion().equals(Harness.version())) {
      throw new MachineException(
          "Tidemark's files now hold harness %s, but this process began on %s; restart it"
              .formatted(hello.harnessVersion(), Harness.version()));
    }
    process.jvmHasStarted();
    meter = meterOf(pid());
    ready = true;
  }

  private ScratchMeter meterOf(long pid) {
    return new ScratchMeter(folder, pid, launcher.confinement().scratchMebibytes());
  }

  private Reply awaitAnswer() throws IOException, InterruptedException {
    Watchdog watchdog = new Watchdog(limits);
    while (true) {
      Optional<Reply> reply = replies.poll(Reply.PULSE_MILLIS, MILLISECONDS);
      if (reply != null) {
        return unlessItFilledTheDisk(reply.isPresent() ? reply.get() : explainEnd());
      }
      for (Reply.Pulse pulse = pulses.poll(); pulse != null; pulse = pulses.poll()) {
        watchdog.observe(pulse);
      }
      steps = watchdog.signsOfLife();
      requireRoom();
      Optional<String> excess = meter.excess();
      if (excess.isPresent()) {
        return stop(excess.get());
      }
      Optional<Watchdog.Alarm> alarm =
          watchdog.tick(Usage.cpuMillis(process.jvm()), residentMebibytes());
      if (alarm.isPresent() && !launcher.isDebugged()) {
        if (alarm.get().cause() == Watchdog.Cause.MACHINE) {
          throw new MachineException(alarm.get().reason());
        }
        Reply last = stop(alarm.get().reason());
        return alarm.get().cause() == Watchdog.Cause.MEMORY && last instanceof Reply.Dying dying
            ? dying.forLackOfMemory()
            : last;
      }
    }
  }

  /** A small disk may fill between two looks. */
  private Reply unlessItFilledTheDisk(Reply reply) {
    return reply instanceof Reply.DiskFailed
        ? meter.excess().<Reply>map(why -> new Reply.Dying(why, null)).orElse(reply)
        : reply;
  }

  private Reply stop(String reason) throws InterruptedException {
    send(new Request.Stop(reason));
    Optional<Reply> reply = null;
    for (int tick = 0; reply == null && tick < LAST_WORDS_TICKS; tick++) {
      reply = replies.poll(Reply.PULSE_MILLIS, MILLISECONDS);
    }
    // The trial may have finished at the last moment, but the request to stop is still on its way.
    kill();
    return reply != null && reply.isPresent() ? reply.get() : new Reply.Dying(reason, null);
  }

  private Reply explainEnd() throws MachineException, InterruptedException {
    if (!process.awaitEnd()) {
      throw new MachineException("a runner's replies could not be read");
    }
    outputCopier.join(1000);
    int code = process.exitCode();
    if (closed || KILLED.contains(code)) {
      throw new MachineException("a runner was killed from outside (exit code " + code + ")");
    }
    return new Reply.Dying(
        ("the JVM ended with exit code " + code + "\n" + output.text()).strip(), null);
  }

  private void send(Request request) {
    try {
      lines.send(request);
    } catch (IOException gone) {
      // The end of its replies will follow, and be explained then.
    }
  }

  private void readReplies() {
    try {
      for (Reply reply = lines.receive(); reply != null; reply = lines.receive()) {
        boolean unused =
            reply instanceof Reply.Pulse pulse
                ? pulses.offer(pulse)
                : replies.offer(Optional.of(reply));
      }
    } catch (IOException cutShort) {
      // The same as the end of the stream.
    } finally {
      replies.offer(Optional.empty());
    }
  }

  private void copyOutput(Process child) {
    try (InputStream stream = child.getErrorStream()) {
      stream.transferTo(output);
    } catch (IOException cutShort) {
      // Output is kept only as far as it can be.
    }
  }

  private static Thread startDaemon(String name, Runnable body) {
    Thread thread = new Thread(body, "runner-" + name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  /** Any thread may call this. Whoever is waiting in {@link #ask} gets a MachineException. */
  void kill() {
    log.ends();
    closed = true;
    process.kill();
  }

  @Override
  public void close() {
    kill();
    try {
      process.awaitEnd();
      outputCopier.join(1000);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    deleteFolder(DELETE_TRIES);
  }

  /** Its PostgreSQL may be removing its own files just then. */
  private void deleteFolder(int tries) {
    try {
      Folders.delete(Isolation.jarsOf(folder));
      Folders.delete(folder);
    } catch (IOException | UncheckedIOException failure) {
      if (tries > 1) {
        deleteFolder(tries - 1);
      } else {
        LoggerFactory.getLogger(Runner.class)
            .warn("Could not remove {}: {}", folder, failure.toString());
      }
    }
  }
}
