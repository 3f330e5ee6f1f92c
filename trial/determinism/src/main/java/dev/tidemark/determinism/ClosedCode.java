package dev.tidemark.determinism;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Finds code whose class files and settings alone decide what it computes, so that a result may be
 * kept for as long as they stay the same. Such code names only other such code and the JDK's plain
 * values.
 */
public final class ClosedCode {
  /** More than this is a library, which would cost more to read than a result is worth. */
  private static final int MOST_CLASSES = 200;

  /** What Tidemark's release and the JDK bring, and what reads no file and no other class. */
  private static final Pattern PLAIN =
      Pattern.compile(
          "dev\\.tidemark\\.api\\..*|java\\.io\\.(Serializable|PrintStream)"
              + "|java\\.nio\\.charset\\..*|java\\.(math|text|time)\\..*"
              + "|java\\.lang\\.(invoke\\.|runtime\\.)?(?!ClassLoader|Module|Process)[A-Z].*"
              + "|java\\.util\\.(concurrent\\.|concurrent\\.atomic\\.|function\\.|random\\.|regex\\.|stream\\.)?"
              + "(?!ServiceLoader|ResourceBundle)[A-Z].*");

  /** The methods by which those plain classes reach other classes and files. */
  private static final Pattern REACHES_OUT =
      Pattern.compile("forName|findClass|getResource|ClassLoader");

  private ClosedCode() {}

  /**
   * The files of these classes and of all that they lead to, by name. Empty if it is not closed.
   */
  public static Optional<SortedMap<String, byte[]>> filesOf(
      Collection<String> classNames, ClassLoader loader) {
    SortedMap<String, byte[]> files = new TreeMap<>();
    Deque<String> unread = new ArrayDeque<>(classNames);
    while (!unread.isEmpty()) {
      String name = unread.remove().replaceAll("^\\[+L|;$", "");
      if (name.startsWith("[") || PLAIN.matcher(name).matches() || files.containsKey(name)) {
        continue;
      }
      byte[] file = name.startsWith("java") ? null : ClassReferences.fileOf(name, loader);
      if (file == null
          || files.size() == MOST_CLASSES
          || REACHES_OUT.matcher(new String(file, ISO_8859_1)).find()) {
        return Optional.empty();
      }
      files.put(name, file);
      unread.addAll(ClassReferences.namedIn(file));
    }
    return Optional.of(files);
  }
}
