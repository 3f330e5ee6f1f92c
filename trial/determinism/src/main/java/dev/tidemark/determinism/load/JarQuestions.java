package dev.tidemark.determinism.load;

import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * All that this JVM has asked of any {@link ClassPath}, whatever the answer was. A trial also
 * depends on what earlier trials asked, since a class is loaded only once, so they are kept for as
 * long as any jar is open.
 */
public final class JarQuestions {
  /** A job may look up a name for each record. */
  private static final int MOST_ENTRIES = 50_000;

  private static final Set<String> ENTRIES = ConcurrentHashMap.newKeySet();
  private static final Set<String> FILE_NAMES = ConcurrentHashMap.newKeySet();
  private static final Set<Path> JARS = ConcurrentHashMap.newKeySet();
  private static volatile boolean listed;

  /** Is shown each question once. */
  public interface Visitor {
    /** Whether there is an entry of this name, and what it holds. */
    void entry(String name);

    /** Which folders have a file of this name. */
    void search(String fileName);

    /** Which entries there are. */
    void listing();
  }

  private JarQuestions() {}

  static void entry(String name) {
    if (areAllKnown()) {
      ENTRIES.add(name);
    }
  }

  static void search(String fileName) {
    FILE_NAMES.add(fileName);
  }

  static void listing() {
    listed = true;
  }

  static void opened(Path jar) {
    JARS.add(jar);
  }

  /**
   * Call it only while no jar is open. A library that stays loaded is checked against the next
   * commit's jars, which asks for each of its classes again.
   */
  public static void forget() {
    ENTRIES.clear();
    FILE_NAMES.clear();
    JARS.clear();
    listed = false;
  }

  /** False once there have been too many to keep. */
  public static boolean areAllKnown() {
    return ENTRIES.size() < MOST_ENTRIES;
  }

  /** Rises with each new question. */
  public static int count() {
    return ENTRIES.size() + FILE_NAMES.size() + (listed ? 1 : 0);
  }

  /** Whether the file was on a class path. Any other, such as a recording, is read elsewhere. */
  public static boolean cover(Path file) {
    return JARS.contains(file.toAbsolutePath().normalize());
  }

  public static void showTo(Visitor visitor) {
    ENTRIES.forEach(visitor::entry);
    FILE_NAMES.forEach(visitor::search);
    if (listed) {
      visitor.listing();
    }
  }
}
