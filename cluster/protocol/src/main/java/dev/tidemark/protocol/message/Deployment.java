package dev.tidemark.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * The commit of a pipeline that runs in production.
 *
 * @param commit its label
 * @param atMillis when it was marked, in epoch millis by the leader's clock
 * @param unsized true if the label has an "@" of its own, and no size; else null
 */
public record Deployment(
    String pipeline, String commit, String commitId, long atMillis, @Nullable Boolean unsized) {
  public String withoutSize() {
    return unsized == null ? Commit.revisionOf(commit) : commit;
  }

  /**
   * Marks a commit as deployed, in place of any other.
   *
   * @param commit its label
   * @param id drawn at random. A repeat that has it changes nothing, and so undoes no later mark
   */
  public record Request(String pipeline, String commit, @Nullable String id) {}
}
