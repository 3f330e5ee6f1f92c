package dev.tidemark.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Json;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs on the libraries of the build under test, which may be an older one. It answers each line,
 * which is a job, with a line that lists the job's verdicts.
 */
final class RunnerMain {
  private RunnerMain() {}

  public static void main(String[] arguments) throws IOException {
    PrintStream answers = new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    System.setOut(System.err);
    BufferedReader jobs = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try {
      for (String line = jobs.readLine(); line != null; line = jobs.readLine()) {
        answers.println(
            Json.MAPPER.writeValueAsString(run(Json.MAPPER.readValue(line, Job.class))));
      }
    } catch (RuntimeException | Error e) {
      Thread.currentThread().getThreadGroup().uncaughtException(Thread.currentThread(), e);
      System.exit(1);
    }
    System.exit(0);
  }

  private static List<?> run(Job job) {
    try {
      LoadedSpec loaded = SpecFile.load(Path.of(job.spec()), job.sets());
      try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
        return job.seeds().stream().map(seed -> harness.run(seed, new Progress())).toList();
      }
    } catch (BadInputException e) {
      return withoutVerdicts(job, "refused", String.valueOf(e.getMessage()));
    }
  }

  static List<?> withoutVerdicts(Job job, String outcome, String reason) {
    return job.seeds().stream()
        .map(
            seed ->
                new TreeMap<>(
                    Map.of("seed", seed.toString(), "outcome", outcome, "reason", reason)))
        .toList();
  }
}
