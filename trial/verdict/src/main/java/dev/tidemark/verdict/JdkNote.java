package dev.tidemark.verdict;

import java.util.List;
import java.util.Optional;

/** The line among a commit's notes that names the JDK of the first runner to load it. */
public final class JdkNote {
  private static final String START = "Loaded on JDK ";

  private JdkNote() {}

  public static String of(int feature) {
    return START + feature + ".";
  }

  /** What to tell of a replay that differs, if it ran on another JDK than the notes name. */
  public static Optional<String> difference(List<String> notes, int feature) {
    return notes.stream()
        .filter(note -> note.startsWith(START) && !note.equals(of(feature)))
        .findFirst()
        .map(
            note ->
                "This is JDK %d, but the commit's first worker had JDK %s Their locale formats and zone rules differ, so set JAVA_HOME to that one."
                    .formatted(feature, note.substring(START.length())));
  }
}
