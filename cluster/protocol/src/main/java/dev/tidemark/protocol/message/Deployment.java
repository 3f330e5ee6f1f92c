package dev.tidemark.protocol.message;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The commit of a pipeline that runs in production.
 *
 * @param commit its label
 * @param atMillis when it was marked, in epoch millis by the leader's clock
 * @param revision the label without its size, if it has an "@" and its submitter said; else null
 */
public record Deployment(
    String pipeline, String commit, String commitId, long atMillis, @Nullable String revision) {
  /**
   * @param isSize whether the pipeline has a size of that name
   */
  public String withoutSize(Predicate<String> isSize) {
    if (revision != null) {
      return revision;
    }
    int at = commit.lastIndexOf(Commit.BEFORE_SIZE);
    return at >= 0 && isSize.test(commit.substring(at + 1)) ? commit.substring(0, at) : commit;
  }

  /**
   * Marks a commit as deployed, in place of any other.
   *
   * @param commit its label
   * @param id drawn at random. A repeat that has it changes nothing, and so undoes no later mark
   */
  public record Request(String pipeline, String commit, @Nullable String id) {}
}
