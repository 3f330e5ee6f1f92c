package dev.tidemark.flink.kafka.files;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which folders exist, and which a reader skips. A spec does not describe the machine, so this goes
 * by the paths that the sink names in its code and fields: those lead to where its reader starts.
 */
final class Folders {
  /** Enough for staging, output and markers. A sink that needs more makes names from its data. */
  private static final int MOST_GRANTED = 4;

  private static final String MARK = "(tmp|temp|temporary|in-?progress|pending|staging|staged)";
  private static final Pattern HIDDEN_FOLDER = Pattern.compile("^[._]|\\." + MARK + "$");
  private static final Pattern STAGING_FOLDER = Pattern.compile("[._]" + MARK + "$");
  private static final Pattern HIDDEN_FILE =
      Pattern.compile("^[._]|\\." + MARK + "\\b|[-_]" + MARK + "$");
  private static final Pattern IN_A_HOME = Pattern.compile("/(root|(home|Users)/[^/]+)/[^/]+");

  private final Set<Path> roots = new HashSet<>();
  private final Set<Path> made = new HashSet<>();
  private final Set<Path> known = new HashSet<>();
  private final Set<Path> asked = new HashSet<>();
  private final Set<Path> written = new HashSet<>();
  private int granted;

  /** A name with a dot may be a file's, and a hidden one a marker's. */
  void name(Path path) {
    Path folder = path;
    while (folder != null && (nameOf(folder).matches(".*[.%{].*") || hides(folder))) {
      folder = folder.getParent();
    }
    upFrom(folder).limit(1).forEach(roots::add);
    upFrom(folder).forEach(known::add);
  }

  /**
   * The sink cannot run without this, so its machine has it. But what lies in a folder that the
   * sink has made or written to is up to the sink.
   */
  void demand(Path path) {
    if (upFrom(path.getParent())
        .noneMatch(above -> made.contains(above) || written.contains(above))) {
      if (!has(path)) {
        asked.add(path);
      }
      upFrom(path).forEach(known::add);
    }
  }

  void make(Path folder) {
    made.add(folder);
    upFrom(folder).forEach(known::add);
  }

  boolean has(Path folder) {
    return known.contains(folder);
  }

  /** As {@link #has}, for the sink's own question. */
  boolean answer(Path path) {
    if (roots.contains(path)) {
      asked.add(path);
    }
    return has(path);
  }

  /** Whether the sink was told that this exists only because it names it. It may mean a file. */
  boolean wasGuessed(Path path) {
    return asked.contains(path) && !made.contains(path);
  }

  /**
   * The first few that a sink writes to are taken to exist, unless they lie in one that it made.
   */
  boolean hasParentOf(Path file) {
    Path folder = file.getParent();
    upFrom(folder).limit(1).forEach(written::add);
    if (folder == null || has(folder)) {
      return true;
    }
    if (granted == MOST_GRANTED || upFrom(folder).anyMatch(made::contains)) {
      return false;
    }
    granted++;
    upFrom(folder).forEach(known::add);
    return true;
  }

  boolean isUnfinished(Path file) {
    return HIDDEN_FILE.matcher(nameOf(file)).find()
        || upFrom(file.normalize().getParent())
            .takeWhile(folder -> !roots.contains(folder) || isStaged(folder))
            .anyMatch(Folders::hides);
  }

  /** Whether a hidden folder above this one says so by its name, or lies in another named one. */
  private boolean isStaged(Path root) {
    return upFrom(root)
        .filter(Folders::hides)
        .anyMatch(
            hidden ->
                STAGING_FOLDER.matcher(nameOf(hidden)).find()
                    || upFrom(hidden)
                        .anyMatch(above -> above.getNameCount() > 0 && roots.contains(above)));
  }

  private static boolean hides(Path folder) {
    return HIDDEN_FOLDER.matcher(nameOf(folder)).find()
        && !IN_A_HOME.matcher(folder.toString()).matches();
  }

  private static String nameOf(Path path) {
    return path.getFileName() == null ? "" : path.getFileName().toString();
  }

  private static Stream<Path> upFrom(@Nullable Path folder) {
    return Stream.iterate(folder, next -> next != null, Path::getParent);
  }
}
