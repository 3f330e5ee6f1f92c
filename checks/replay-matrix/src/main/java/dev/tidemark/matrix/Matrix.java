package dev.tidemark.matrix;

import dev.tidemark.determinism.DeterministicJvm;
import dev.tidemark.verdict.Json;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs the same seeds in every cell, and keeps each cell's verdicts and log in a folder.
 *
 * @param earlier the specs that the used cells run first
 */
record Matrix(
    Path spec, List<String> sets, List<Path> earlier, long firstSeed, int trials, Path folder) {

  /** Each cell's verdicts by seed. */
  List<SortedMap<Long, Verdict>> run(List<Cell> cells, int atOnce)
      throws IOException, InterruptedException {
    Files.createDirectories(folder);
    List<Callable<SortedMap<Long, Verdict>>> work = new ArrayList<>();
    cells.forEach(cell -> work.add(() -> run(cell)));
    ExecutorService pool = Executors.newFixedThreadPool(atOnce);
    try {
      List<SortedMap<Long, Verdict>> results = new ArrayList<>();
      for (Future<SortedMap<Long, Verdict>> result : pool.invokeAll(work)) {
        results.add(result.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } finally {
      pool.shutdownNow();
    }
  }

  private SortedMap<Long, Verdict> run(Cell cell) throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(deterministicFlags(cell));
    options.addAll(cell.options());
    Path out = file(cell, "jsonl");
    List<String> arguments = new ArrayList<>();
    String history =
        Json.MAPPER.writeValueAsString(
            cell.isUsed() ? earlier.stream().map(Path::toString).toList() : List.of());
    for (Object argument : List.of(out, cell.order(), firstSeed, trials, history, spec)) {
      arguments.add(argument.toString());
    }
    arguments.addAll(sets);
    java(cell, options, arguments);

    SortedMap<Long, Verdict> verdicts = new TreeMap<>();
    for (String line : Files.readAllLines(out)) {
      Verdict verdict = Json.MAPPER.readValue(line, Verdict.class);
      verdicts.put(verdict.seed(), verdict);
    }
    return verdicts;
  }

  /** Only a JVM of the cell's own JDK can make that JDK's patch. */
  private List<String> deterministicFlags(Cell cell) throws IOException, InterruptedException {
    Path cache = folder.resolve("cache");
    if (cell.javaHome().equals(Path.of(System.getProperty("java.home")))) {
      return DeterministicJvm.flags(cache);
    }
    Path flags = file(cell, "flags");
    java(cell, List.of(), List.of(flags.toString(), cache.toString()));
    return Files.readAllLines(flags);
  }

  private void java(Cell cell, List<String> options, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(cell.javaHome().resolve("bin/java").toString());
    command.addAll(options);
    command.add("-Dtidemark.home=" + System.getProperty("tidemark.home", "."));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), CellMain.class.getName()));
    command.addAll(arguments);
    Path log = file(cell, "log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      if (process.waitFor() != 0) {
        throw new IOException("Cell " + cell.order() + " failed. Its output is in " + log);
      }
    } finally {
      process.destroyForcibly();
    }
  }

  private Path file(Cell cell, String extension) {
    return folder.resolve("cell-" + cell.order() + "." + extension);
  }
}
