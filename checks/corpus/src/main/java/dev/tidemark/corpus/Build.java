package dev.tidemark.corpus;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.verdict.Json;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;

/**
 * A packaged Tidemark that gives its verdicts on the corpus's jobs.
 *
 * @param out gets each job's spec, its whole verdicts, and the runners' log
 */
record Build(Path home, JobJars jars, Path out) {

  /** Each JVM runs so many jobs, and is then replaced. */
  SortedMap<String, List<Entry>> run(List<Job> jobs, int runners, int jobsOfJvm)
      throws IOException, InterruptedException, ExecutionException {
    Files.createDirectories(out);
    Path log = Files.writeString(out.resolve("runners.log"), "");
    List<String> command = command();
    Queue<Job> waiting = new ConcurrentLinkedQueue<>(jobs);
    SortedMap<String, List<Entry>> entries = new ConcurrentSkipListMap<>();
    Callable<Integer> work =
        () -> {
          while (!waiting.isEmpty()) {
            try (Runner runner = new Runner(command, log)) {
              for (int done = 0; done < jobsOfJvm; done++) {
                Job job = waiting.poll();
                if (job == null) {
                  break;
                }
                entries.put(job.name(), run(job, runner));
                if (entries.size() % 50 == 0) {
                  System.err.printf("%d of %d jobs on %s%n", entries.size(), jobs.size(), home);
                }
              }
            }
          }
          return 0;
        };
    ExecutorService threads = Executors.newFixedThreadPool(runners);
    try {
      for (Future<Integer> done : threads.invokeAll(Collections.nCopies(runners, work))) {
        done.get();
      }
    } finally {
      threads.shutdownNow();
    }
    return entries;
  }

  private List<Entry> run(Job job, Runner runner) throws IOException {
    Job located = locate(job);
    JsonNode verdicts = runner.run(located);
    Json.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(file(job, ".json").toFile(), List.of(located, verdicts));
    return verdicts.valueStream().map(Entry::of).toList();
  }

  /** The job with a file for its spec, and with paths for its placeholders. */
  Job locate(Job job) throws IOException {
    UnaryOperator<String> paths = text -> jars.fillIn(text.replace("${home}", home.toString()));
    String spec = paths.apply(job.spec());
    if (spec.contains("\n")) {
      spec = Files.writeString(file(job, ".yaml"), spec).toString();
    }
    return new Job(job.name(), spec, job.sets().stream().map(paths).toList(), job.seeds());
  }

  private Path file(Job job, String suffix) throws IOException {
    Path file = out.resolve(job.name() + suffix);
    Files.createDirectories(file.getParent());
    return file;
  }

  private List<String> command() throws IOException, InterruptedException {
    Path flags = out.resolve("jvm-flags");
    ProcessBuilder asking =
        new ProcessBuilder(home.resolve("bin/tidemark").toString(), "jvm-flags")
            .redirectOutput(flags.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    asking.environment().put("JAVA_HOME", System.getProperty("java.home"));
    if (asking.start().waitFor() != 0) {
      throw new IOException(home + " gave no flags for a JVM.");
    }
    String classPath = home.resolve("lib/*") + File.pathSeparator + ownClasses();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("@" + flags, "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-XX:ReservedCodeCacheSize=240m", "-XX:MetaspaceSize=256m"));
    command.add("-Djava.io.tmpdir=" + Files.createDirectories(out.resolve("tmp")));
    command.addAll(List.of("-Dtidemark.home=" + home, "-cp", classPath));
    command.add(RunnerMain.class.getName());
    return command;
  }

  private static Path ownClasses() {
    return Path.of(
        URI.create(Build.class.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
