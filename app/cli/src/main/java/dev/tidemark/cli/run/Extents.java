package dev.tidemark.cli.run;

import dev.tidemark.cli.support.Console;
import dev.tidemark.protocol.security.SecretFiles;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** The file that holds the {@link Extent} which each known problem had when a gate first met it. */
final class Extents {
  private record Stored(Map<String, Extent> extents) {
    Stored {
      if (extents == null || extents.values().stream().anyMatch(Objects::isNull)) {
        throw new BadInputException("'extents' must give each problem's trials, struck and most");
      }
    }
  }

  private final Path file;
  private final Map<String, Extent> byName = new TreeMap<>();
  private final Map<String, Extent> added = new TreeMap<>();

  Extents(Path knownProblems) {
    file = knownProblems.resolveSibling(knownProblems.getFileName() + ".lock");
    read();
  }

  private void read() {
    if (Files.exists(file)) {
      byName.putAll(SecretFiles.read(file, Stored.class).extents);
    }
  }

  /** A sentence on how the problem has grown since, if it has. */
  synchronized Optional<String> growthIn(Extent.Sample now, String run) {
    return Optional.ofNullable(byName.get(now.name()))
        .flatMap(first -> first.growthIn(now))
        .map(
            how ->
                "WORSE: %s. In run %s, %s. If that is no new bug, delete its entry in %s."
                    .formatted(now.name(), run, how, file));
  }

  /**
   * Notes a problem that the file lacks, and returns a sentence on that. This gate cannot excuse
   * it, since nothing says whether a second bug has joined it.
   */
  synchronized Optional<String> addIfNew(Extent.Sample sample) {
    if (sample.counts().isEmpty() || byName.containsKey(sample.name())) {
      return Optional.empty();
    }
    added.putIfAbsent(sample.name(), sample.extent());
    return Optional.of(
        "UNMEASURED: %s has no entry in %s. If this run shows only the listed problem, commit that file and run again."
            .formatted(sample.name(), file));
  }

  /** Keeps what another command has added meanwhile. */
  synchronized void save() {
    if (added.isEmpty()) {
      return;
    }
    byName.putAll(added);
    read();
    try {
      Path partial = file.resolveSibling(file.getFileName() + "." + ProcessHandle.current().pid());
      Files.writeString(
          partial,
          Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(new Stored(byName))
              + "\n");
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
      Console.note("Commit " + file + ", so that later gates notice a known problem that grows.");
    } catch (IOException failure) {
      Console.note("warning: " + file + " was not written: " + failure);
    }
  }
}
