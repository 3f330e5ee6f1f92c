package dev.tidemark.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One warm JVM with a {@link RunnerMain}. If it dies or hangs, the next job gets a new one. */
final class Runner implements AutoCloseable {
  private static final int SECONDS_FOR_A_SEED = 120;

  private final List<String> command;
  private final Path log;
  private @Nullable Process process;

  Runner(List<String> command, Path log) {
    this.command = command;
    this.log = log;
  }

  /** The job's verdicts, as a JSON array. */
  JsonNode run(Job job) throws IOException {
    if (process == null) {
      process = new ProcessBuilder(command).redirectError(Redirect.appendTo(log.toFile())).start();
    }
    CompletableFuture<Void> watchdog =
        CompletableFuture.runAsync(
            process::destroyForcibly,
            CompletableFuture.delayedExecutor(
                (long) SECONDS_FOR_A_SEED * job.seeds().size(), TimeUnit.SECONDS));
    Writer questions = process.outputWriter(UTF_8);
    questions.write(Json.MAPPER.writeValueAsString(job) + "\n");
    questions.flush();
    String answer = process.inputReader(UTF_8).readLine();
    watchdog.cancel(false);
    if (answer != null) {
      return Json.MAPPER.readTree(answer);
    }
    close();
    return Json.MAPPER.valueToTree(
        RunnerMain.withoutVerdicts(job, "died", "The JVM ended or hung. See " + log));
  }

  /** A JVM that is asked to end runs its hooks, which delete its files. */
  @Override
  public void close() {
    if (process != null) {
      process.destroy();
      process.onExit().join();
      process = null;
    }
  }
}
