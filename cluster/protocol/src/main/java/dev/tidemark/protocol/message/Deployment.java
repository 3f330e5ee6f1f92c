package dev.tidemark.protocol.message;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The commit of a pipeline that runs in production.
 *
 * @param commit its label
 * @param atMillis when it was marked, in epoch millis by the leader's clock
 * @param revision the label without its size; null if it has none
 * @param sizes by label, the commit of each size at which that revision has run. It is not stored
 */
public record Deployment(
    String pipeline,
    String commit,
    String commitId,
    long atMillis,
    @Nullable String revision,
    @Nullable Map<String, String> sizes) {

  public String revisionOrLabel() {
    return Objects.requireNonNullElse(revision, commit);
  }

  public Deployment withSizes(Map<String, String> commitsByLabel) {
    return new Deployment(pipeline, commit, commitId, atMillis, revision, commitsByLabel);
  }

  /**
   * Marks a commit as deployed, in place of any other.
   *
   * @param commit its label, or its revision
   * @param id drawn at random. A repeat that has it changes nothing, and so undoes no later mark
   */
  public record Request(String pipeline, String commit, @Nullable String id) {}
}
