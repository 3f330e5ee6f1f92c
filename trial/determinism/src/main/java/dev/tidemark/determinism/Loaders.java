package dev.tidemark.determinism;

import dev.tidemark.determinism.load.Preloads;
import dev.tidemark.determinism.load.TrustedLoader;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The class loaders that stand between the harness and a sandbox. */
public final class Loaders {
  private static final int REMEMBERED = 8;
  private static final Deque<ExposingLoader> RECENT = new ArrayDeque<>();

  private Loaders() {}

  /**
   * A parent that shows the JDK and, of {@code source}, only names with the given prefixes. Equal
   * arguments give the same parent, as commits share their libraries only under one parent.
   */
  public static synchronized ClassLoader exposing(
      ClassLoader source, List<String> packagePrefixes) {
    for (ExposingLoader loader : RECENT) {
      if (loader.shows(source, packagePrefixes)) {
        return loader;
      }
    }
    if (RECENT.size() == REMEMBERED) {
      RECENT.removeFirst();
    }
    RECENT.addLast(new ExposingLoader(source, packagePrefixes));
    return RECENT.getLast();
  }

  /**
   * A long-lived loader for an engine's own classes. Their clocks, random numbers and hashes are
   * controlled during a trial, but only its libraries' static fields are reset: the engine vouches
   * that the others carry nothing from one trial into the next one's result.
   */
  public static URLClassLoader trusted(List<Path> jars, ClassLoader parent) {
    TrustedLoader loader = new TrustedLoader(jars, parent);
    Preloads.ofEngine(jars, loader);
    return loader;
  }
}
