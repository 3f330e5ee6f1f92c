package dev.tidemark.determinism.load;

import dev.tidemark.determinism.hooks.Statics;
import dev.tidemark.determinism.rewrite.KnownLibraries;
import dev.tidemark.determinism.rewrite.Plans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The well-known libraries in a pipeline's jars, kept loaded and compiled from commit to commit.
 *
 * <p>It notes every class file that it has looked for, found or not. Another commit may use it if
 * its jars give the same answer to each of those look-ups. Once a library class has linked to one
 * of a commit's own classes, or logging has been configured, the layer serves that commit alone. So
 * the list of libraries affects only speed.
 */
final class LibraryLayer extends Layer {
  private static final List<String> LIBRARIES =
      List.of(
          "ch.qos.logback.",
          "com.esotericsoftware.",
          "com.fasterxml.",
          "com.google.",
          "io.confluent.",
          "it.unimi.dsi.",
          "kotlin.",
          "org.apache.",
          "org.joda.",
          "org.slf4j.",
          "scala.",
          "tools.jackson.");

  static {
    registerAsParallelCapable();
  }

  /** A job's own classes are rewritten otherwise, so only jobs that agree on this share a layer. */
  final Optional<String> ownPrefix;

  private final int generation = Statics.generation();
  private final Map<String, Long> lookedUp = new HashMap<>();
  private @Nullable CommitLayer commit;
  private boolean tied;

  LibraryLayer(
      ClassLoader parent, List<String> parentFirst, boolean isOlder, Optional<String> ownPrefix) {
    super(
        parent,
        parentFirst,
        isOlder,
        name -> ownPrefix.filter(prefix -> KnownLibraries.isJobsOwn(name, prefix)).isPresent());
    this.ownPrefix = ownPrefix;
  }

  /** The prefix of a job's own classes, if that makes some of this layer's classes its own. */
  static Optional<String> amongLibraries(String ownPrefix) {
    return Optional.of(ownPrefix)
        .filter(own -> isLibrary(own) || LIBRARIES.stream().anyMatch(it -> it.startsWith(own)));
  }

  static boolean isLibrary(String className) {
    for (String prefix : LIBRARIES) {
      if (className.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  boolean isSpoiled() {
    return generation != Statics.generation();
  }

  /** Whether the classes loaded so far are those that {@code classPath} would give. */
  synchronized boolean suits(ClassPath classPath) {
    return !tied
        && !isSpoiled()
        && lookedUp.entrySet().stream()
            .allMatch(file -> classPath.fingerprint(file.getKey()) == file.getValue());
  }

  /** Starts or goes on serving a commit. Returns false if it no longer can. */
  synchronized boolean serve(CommitLayer next) {
    if (commit == next ? isSpoiled() : !suits(next.classPath())) {
      return false;
    }
    commit = next;
    return true;
  }

  /** Lets go of a closed commit. Returns whether the layer is of any further use. */
  synchronized boolean release(CommitLayer closed) {
    if (commit != closed) {
      return true;
    }
    commit = null;
    return !tied;
  }

  @Override
  boolean defines(String className) {
    return isLibrary(className);
  }

  /**
   * Logging is never reset, and may read any variable, property, resource or file of its commit.
   */
  @Override
  void beforeDefining(String className, ClassPath.Item classFile) {
    tied |= Plans.configuresLogging(className);
    if (className.equals("org.slf4j.LoggerFactory")) {
      findClassFile("META-INF/services/org.slf4j.spi.SLF4JServiceProvider");
    }
  }

  @Override
  Class<?> loadFromOtherLayer(String className) throws ClassNotFoundException {
    if (findClassFile(className.replace('.', '/') + ".class") == null
        && !className.endsWith(Statics.COMPANION_SUFFIX)) {
      throw new ClassNotFoundException(className);
    }
    Class<?> type = entryLoader().loadClass(className);
    tied = true;
    return type;
  }

  @Override
  ClassPath.@Nullable Item findClassFile(String fileName) {
    ClassPath.Item item = classPath().find(fileName);
    lookedUp.put(fileName, item == null ? ClassPath.ABSENT : item.fingerprint());
    return item;
  }

  @Override
  ClassPath classPath() {
    return entryLoader().classPath();
  }

  @Override
  Object lock() {
    return this;
  }

  @Override
  public Class<?> named(String name) throws ClassNotFoundException {
    return entryLoader().named(name);
  }

  @Override
  public CommitLayer entryLoader() {
    return Objects.requireNonNull(commit, "The sandbox is closed");
  }
}
