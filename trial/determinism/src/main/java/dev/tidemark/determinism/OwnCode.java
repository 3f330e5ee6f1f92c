package dev.tidemark.determinism;

import dev.tidemark.determinism.rewrite.KnownLibraries;
import dev.tidemark.determinism.runtime.PipelineLoader;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a job's own classes from its libraries'. All are its own that are of the entry point's
 * organisation, or of no {@linkplain KnownLibraries known library}.
 *
 * @param prefix such as {@code com.example.}; empty if every class is taken for the job's own
 */
public record OwnCode(String prefix) {
  static final OwnCode ALL = new OwnCode("");

  private static final Pattern ORGANISATION =
      Pattern.compile(
          "(\\w+\\.(github|gitlab|apache|co|ac|com)\\.(?=\\w+\\.)|\\w+\\.(?=\\w+\\.))?\\w+\\.");

  /** These only carry their caller's work to a pool. */
  private static final List<String> CONCURRENCY =
      List.of(
          ".concurrent.", ".coroutines.", "reactor.core.", "io.reactivex.", "scala.collection.");

  public static OwnCode of(String entryPoint) {
    Matcher organisation = ORGANISATION.matcher(entryPoint);
    return new OwnCode(organisation.lookingAt() ? organisation.group() : entryPoint);
  }

  /** A connector is no library here: its threads read and write the job's records. */
  boolean isLibrary(Class<?> type) {
    String name = type.getName();
    return type.getClassLoader() instanceof PipelineLoader
        && !name.startsWith("org.apache.flink.")
        && !isOwn(name);
  }

  /** Whether the job's team wrote the class. */
  public boolean isOwn(String className) {
    return KnownLibraries.isJobsOwn(className, prefix);
  }

  boolean isOwn(Class<?> type) {
    return type.getClassLoader() instanceof PipelineLoader
        && !type.isArray()
        && isOwn(type.getName());
  }

  boolean onlyCarriesWork(Class<?> type) {
    return isLibrary(type)
        && (Executor.class.isAssignableFrom(type)
            || CONCURRENCY.stream().anyMatch(type.getName()::contains));
  }
}
