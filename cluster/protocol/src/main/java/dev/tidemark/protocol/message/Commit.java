package dev.tidemark.protocol.message;

import java.util.List;

/**
 * A pipeline's revision, bound for good to its content and its harness version.
 *
 * @param label the first of the labels that share it
 * @param spec canonical JSON, which coordinators never look into
 */
public record Commit(
    String id, String pipeline, String label, String harness, String spec, List<Jar> jars) {

  /** The same, as another of its labels knows it. */
  public Commit under(String otherLabel) {
    return new Commit(id, pipeline, otherLabel, harness, spec, jars);
  }
}
