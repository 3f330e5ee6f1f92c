package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidemark.verdict.Json;
import dev.tidemark.verdict.Scope;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs, newest first.
 *
 * @param next the {@code before} of the next page, or null on the last
 */
public record RunPage(List<Summary> runs, @Nullable String next) {

  /**
   * One line of a list of runs.
   *
   * @param reason the run's, or if it is inconclusive without one, that of such a trial
   * @param deployed whether its commit is the one that runs in production
   */
  public record Summary(
      String run,
      String pipeline,
      String commit,
      @Nullable String sharedWith,
      RunStatus.State state,
      RunStatus.Result outcome,
      @Nullable String reason,
      int trials,
      int passed,
      int failed,
      int inconclusive,
      Map<String, Integer> findings,
      RunStatus.Timing timing,
      List<Scope.Assumed> assumed,
      List<Scope.Gap> notChecked,
      Scope.@Nullable Size size,
      List<String> sets,
      boolean deployed,
      String team,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Provenance provenance,
      @Nullable Standing queue) {
    public Summary at(Standing standing) {
      return with("queue", standing);
    }

    public Summary withSets(List<String> flags) {
      return with("sets", flags);
    }

    private Summary with(String field, Object value) {
      ObjectNode fields = Json.MAPPER.valueToTree(this);
      fields.set(field, Json.MAPPER.valueToTree(value));
      return Json.MAPPER.convertValue(fields, Summary.class);
    }
  }
}
