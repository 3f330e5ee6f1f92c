package dev.tidemark.determinism.load;

import dev.tidemark.determinism.runtime.Control;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Loads and links, on spare cores, the classes that an earlier runner needed. That is a fifth of
 * what a new runner's one thread would do before its first verdict. They are only the JDK's, the
 * harness's and the engine's, and none is initialised, so a trial finds them as in a warm runner.
 */
public final class Preloads {
  /** The list for the JVM's own loader. */
  private static final String HARNESS = "harness";

  private static @Nullable Path folder;

  /** By its file, each list that is still to be made. */
  private static final Map<Path, ClassLoader> unlisted = new LinkedHashMap<>();

  private Preloads() {}

  /** Call it as the JVM starts. Without that, nothing is preloaded. */
  public static synchronized void keepListsIn(Path lists) {
    folder = lists;
    begin(lists.resolve(HARNESS), ClassLoader.getSystemClassLoader());
  }

  /** The loader has just been made for these jars. */
  public static synchronized void ofEngine(List<Path> jars, ClassLoader loader) {
    if (folder != null) {
      List<String> names = jars.stream().map(jar -> jar + " " + jar.toFile().length()).toList();
      String key = Integer.toHexString(names.hashCode());
      begin(folder.resolve("engine-" + key), loader);
      begin(folder.resolve(HARNESS + "-" + key), ClassLoader.getSystemClassLoader());
    }
  }

  private static void begin(Path list, ClassLoader loader) {
    if (!Files.exists(list)) {
      unlisted.put(list, loader);
      return;
    }
    Thread thread = new Thread(() -> load(list, loader), "runner-preload");
    thread.setDaemon(true);
    thread.start();
  }

  private static void load(Path list, ClassLoader loader) {
    try {
      Files.readAllLines(list).forEach(name -> link(name, loader));
    } catch (IOException damaged) {
      // Each class is then loaded when it is needed.
    }
  }

  private static void link(String name, ClassLoader loader) {
    try {
      // Of the calls that link a class, this one loads the fewest others.
      Object unused = Class.forName(name, false, loader).getConstructors();
    } catch (ClassNotFoundException | LinkageError | RuntimeException unfit) {
      // Whoever needs the class will meet the same trouble.
    }
  }

  /** Makes the lists that were missing. Call it after a trial. */
  public static synchronized void noteLoaded() {
    if (unlisted.isEmpty() || !Control.isPatched()) {
      return;
    }
    Class<?>[] loaded = ((Instrumentation) Control.instrumentation()).getAllLoadedClasses();
    List<Class<?>> all = Arrays.asList(loaded);
    // The JVM names each loader's latest class first.
    Collections.reverse(all);
    unlisted.forEach(
        (list, loader) ->
            write(
                list,
                all.stream().filter(type -> isOf(loader, type)).map(Class::getName).toList()));
    unlisted.clear();
  }

  private static boolean isOf(ClassLoader loader, Class<?> type) {
    ClassLoader its = type.getClassLoader();
    boolean isJdks = its == null || its.equals(ClassLoader.getPlatformClassLoader());
    return !type.isHidden()
        && !type.isArray()
        && (isJdks ? loader.equals(ClassLoader.getSystemClassLoader()) : loader.equals(its));
  }

  private static void write(Path list, List<String> names) {
    try {
      Path part = Files.createTempFile(Files.createDirectories(list.getParent()), "part-", null);
      Files.move(Files.write(part, names), list, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException | UncheckedIOException readOnly) {
      // Later runners start as slowly as this one.
    }
  }
}
