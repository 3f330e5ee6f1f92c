package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one verdict of a seed.
 *
 * @param rechecked whether another process ran the seed again
 * @param beside the reruns that disagreed with it
 * @param jdk the feature release that computed it; null if it was saved before 0.8.0
 */
public record SavedVerdict(
    Verdict verdict, boolean rechecked, List<Verdict> beside, @Nullable Integer jdk) {
  @JsonCreator
  public SavedVerdict {}

  public SavedVerdict(Verdict verdict, boolean rechecked, List<Verdict> beside) {
    this(verdict, rechecked, beside, null);
  }
}
