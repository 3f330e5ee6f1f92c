package dev.tidemark.protocol.message;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A machine's worker of a kept release is named {@code NAME@VERSION}, after its main one. The name
 * is all that tells the two apart, since every release passes it on.
 */
public final class SideWorkers {
  private static final Pattern VERSIONED = Pattern.compile(".+@[0-9]+\\.[0-9]+\\.[0-9]+\\+[0-9]+");

  private SideWorkers() {}

  public static String name(String main, String harness) {
    return main + "@" + harness;
  }

  /** The name of the worker that started this one, if one did. */
  public static Optional<String> mainOf(String id, String harness) {
    String suffix = name("", harness);
    return id.endsWith(suffix)
        ? Optional.of(id.substring(0, id.length() - suffix.length()))
        : Optional.empty();
  }

  /**
   * Whether a side worker started this one, as those of release 0.5.0 do. The machine's main worker
   * already sees to its version, and the two would pass for two machines.
   */
  public static boolean isSurplus(String id, String harness) {
    return mainOf(id, harness).filter(VERSIONED.asMatchPredicate()).isPresent();
  }
}
