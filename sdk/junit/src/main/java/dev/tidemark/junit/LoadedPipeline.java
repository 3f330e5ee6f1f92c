package dev.tidemark.junit;

import java.io.File;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionConfigurationException;

/** A pipeline in the release's harness. Only the JDK's types cross between the two loaders. */
final class LoadedPipeline implements AutoCloseable {
  private static final String TRIALS = "dev.tidemark.cli.embed.EmbeddedTrials";

  private final Object trials;

  LoadedPipeline(TidemarkTest test) {
    List<Path> classPath = test.packaged() ? List.of() : classPath();
    trials =
        reflect(
            () ->
                Release.loader()
                    .loadClass(TRIALS)
                    .getConstructor(Path.class, List.class, List.class)
                    .newInstance(Path.of(test.spec()), List.of(test.set()), classPath));
  }

  void runSeed(long seed) {
    reflect(() -> trials.getClass().getMethod("runSeed", long.class).invoke(trials, seed));
  }

  void runCase(Path file) {
    reflect(() -> trials.getClass().getMethod("runCase", Path.class).invoke(trials, file));
  }

  String scope() {
    return (String) reflect(() -> trials.getClass().getMethod("scope").invoke(trials));
  }

  void requireTested(long firstSeed, int count) {
    reflect(
        () ->
            trials
                .getClass()
                .getMethod("requireTested", long.class, int.class)
                .invoke(trials, firstSeed, count));
  }

  @Override
  public void close() {
    reflect(() -> trials.getClass().getMethod("close").invoke(trials));
  }

  /** Surefire, Gradle and the IDEs all keep this property true, however they launch the JVM. */
  private static List<Path> classPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(entry -> !entry.isEmpty())
        .map(Path::of)
        .filter(path -> Files.isDirectory(path) || isJar(path))
        .toList();
  }

  private static boolean isJar(Path path) {
    return path.toString().endsWith(".jar") && Files.isRegularFile(path);
  }

  private interface Call {
    Object run() throws ReflectiveOperationException;
  }

  private static Object reflect(Call call) {
    try {
      return call.run();
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      if (e.getCause() instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new ExtensionConfigurationException(
          "This tidemark-junit does not fit the release in "
              + System.getProperty(Release.HOME_PROPERTY)
              + ". Use the same version of both.",
          e);
    }
  }
}
