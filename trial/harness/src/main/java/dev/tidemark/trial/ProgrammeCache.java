package dev.tidemark.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.determinism.ClosedCode;
import dev.tidemark.spec.JvmOptions;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.Json;
import dev.tidemark.workload.durations.Stated;
import dev.tidemark.workload.mutants.Programme;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each contract's {@link Programme} in a file of this machine, so that later commits and
 * other runners need not search. The search depends only on what a file's name is made of, so a
 * runner that cannot read or write there has the same programme.
 */
public final class ProgrammeCache {
  /** The system property that names the folder. */
  public static final String PROPERTY = "tidemark.scenes";

  /** It is read before any job runs, since a job may set properties. */
  static final ProgrammeCache OF_THIS_JVM = new ProgrammeCache(System.getProperty(PROPERTY));

  private static final String CLASS_PATH = System.getProperty("java.class.path", "");

  private final @Nullable String folder;

  ProgrammeCache(@Nullable String folder) {
    this.folder = folder;
  }

  Programme of(Commit commit, Supplier<Programme> search) {
    Optional<List<Object>> code =
        folder == null || commit.queries().callTheJob() ? Optional.empty() : codeOf(commit);
    if (folder == null || code.isEmpty()) {
      return search.get();
    }
    Path file = Path.of(folder, digestOf(commit.spec(), commit.queries(), code.get()) + ".json");
    try {
      return Json.MAPPER.readValue(file.toFile(), Programme.class);
    } catch (IOException notYetKnown) {
      Programme found = search.get();
      keep(found, file);
      return found;
    }
  }

  /** All that decides what the spec's own classes compute. It is empty if that is not known. */
  private static Optional<List<Object>> codeOf(Commit commit) {
    Spec spec = commit.spec();
    List<String> classes = new ArrayList<>(Stated.models(spec.contract()).values());
    Stream.of(spec.workload().generator(), spec.contract().logic())
        .filter(Objects::nonNull)
        .forEach(classes::add);
    if (classes.isEmpty()) {
      return Optional.of(List.of());
    }
    PipelineSpec job = spec.pipeline();
    return commit
        .sandbox()
        .runTrial(0, () -> 0, loader -> ClosedCode.filesOf(classes, loader))
        .map(files -> List.of(files, job.environment(), JvmOptions.of(job).properties()));
  }

  private static void keep(Programme programme, Path file) {
    try {
      Path part = Files.createTempFile(Files.createDirectories(file.getParent()), "part-", null);
      Json.MAPPER.writeValue(part.toFile(), programme);
      Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException readOnly) {
      // An isolated runner may write nothing that another team's job would read.
    }
  }

  private static String digestOf(Spec spec, Queries queries, List<Object> code) {
    // Two builds of Tidemark may have one version, and search differently.
    List<String> build =
        Arrays.stream(CLASS_PATH.split(File.pathSeparator, -1))
            .map(File::new)
            .map(jar -> jar.getName() + " " + jar.length() + " " + jar.lastModified())
            .toList();
    List<Object> all =
        List.of(
            Harness.version(),
            build,
            spec.contract(),
            spec.workload(),
            spec.assume(),
            spec.contract().queried().stream().map(spec.pipeline()::hasTable).toList(),
            queries.release,
            code);
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("SHA-256")
                  .digest(Json.MAPPER.writeValueAsString(all).getBytes(UTF_8)));
    } catch (IOException | NoSuchAlgorithmException e) {
      throw new IllegalStateException("a checked spec has no digest", e);
    }
  }
}
