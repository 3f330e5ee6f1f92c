package dev.tidemark.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Those who share tokens and pipelines. Busy teams divide the fleet's CPU time by their weights.
 *
 * @param pipelines those that it owns, with their runs
 */
public record Team(String name, int weight, List<String> pipelines) {
  /** Of the tokens in the coordinators' files, and of the pipelines that those submitted first. */
  public static final String DEFAULT = "default";

  /**
   * Of a token that reads no team's jars, once there are several teams. No team can be so named.
   */
  public static final String NONE = "(none)";

  /** Ends the name of the pipeline that holds another's mutants, and changes hands with it. */
  public static final String OF_MUTANTS = "-mutants";

  public static final int MOST_WEIGHT = 1_000;

  /** Every team, by name. */
  public record All(List<Team> teams) {}

  /**
   * Makes a team, or changes it.
   *
   * @param weight null for the one that it has, or 1
   * @param pipelines those that it takes over from other teams
   * @param id if given, a repeat changes nothing, even after a later request
   */
  public record Request(
      String name, @Nullable Integer weight, List<String> pipelines, @Nullable String id) {
    public Request {
      pipelines = pipelines == null ? List.of() : pipelines;
    }

    public Request(String name, @Nullable Integer weight, List<String> pipelines) {
      this(name, weight, pipelines, null);
    }
  }
}
