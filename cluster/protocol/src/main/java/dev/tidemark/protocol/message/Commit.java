package dev.tidemark.protocol.message;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A pipeline's revision, bound for good to its content and its harness version.
 *
 * @param label the first of the labels that share it
 * @param spec canonical JSON, which coordinators never look into
 */
public record Commit(
    String id, String pipeline, String label, String harness, String spec, List<Jar> jars) {

  /** In a label such as {@code 3f2a@nightly}, it ends the revision. */
  public static final String BEFORE_SIZE = "@";

  private static final Pattern VERSION_OR_DIGEST = Pattern.compile("v?\\d+([.+-].*)?|[0-9a-f]{7,}");

  /** A guess at a label without its size, for one whose submitter did not say. */
  public static String revisionOf(String label) {
    int size = label.lastIndexOf(BEFORE_SIZE);
    return size < 0 || VERSION_OR_DIGEST.matcher(label.substring(size + 1)).matches()
        ? label
        : label.substring(0, size);
  }

  /** The same, as another of its labels knows it. */
  public Commit under(String otherLabel) {
    return new Commit(id, pipeline, otherLabel, harness, spec, jars);
  }
}
