package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Team;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The teams' weights, and who owns each pipeline. A run belongs to its pipeline's owner. */
public final class Teams {
  private final Rows rows;

  Teams(Rows rows) {
    this.rows = rows;
  }

  public String ownerOf(String pipeline) {
    return Objects.requireNonNullElse(rows.get(Key.owner(pipeline), String.class), Team.DEFAULT);
  }

  public int weightOf(String team) {
    return Objects.requireNonNullElse(rows.get(Key.team(team), Integer.class), 1);
  }

  public Set<String> names() {
    Set<String> names = keysOf(Key.teams());
    names.add(Team.DEFAULT);
    return names;
  }

  public List<Team> all() {
    Set<String> pipelines = keysOf(Key.pipelines());
    pipelines.addAll(keysOf(Key.owners()));
    Map<String, List<String>> owned =
        pipelines.stream().collect(Collectors.groupingBy(this::ownerOf));
    return names().stream()
        .map(name -> new Team(name, weightOf(name), owned.getOrDefault(name, List.of())))
        .toList();
  }

  private Set<String> keysOf(byte[] table) {
    Set<String> keys = new TreeSet<>();
    rows.scan(table, table, (key, value) -> keys.add(Key.textOf(key)));
    return keys;
  }

  static void set(Change change, Team.Request request) {
    String id = request.id();
    if (id != null && Versions.load(change).isAtLeast(new ClusterVersion(0, 8))) {
      if (change.get(Key.teamRequest(id)) != null) {
        return;
      }
      change.put(Key.teamRequest(id), new byte[0]);
    }
    String team = request.name();
    change.putJson(
        Key.team(team),
        Objects.requireNonNullElse(request.weight(), new Teams(change).weightOf(team)));
    for (String pipeline : request.pipelines()) {
      String mutants = pipeline + Team.OF_MUTANTS;
      Teams teams = new Teams(change);
      if (Versions.load(change).isAtLeast(new ClusterVersion(0, 8))
          && exists(change, mutants)
          && teams.ownerOf(mutants).equals(teams.ownerOf(pipeline))) {
        change.putJson(Key.owner(mutants), team);
      }
      change.putJson(Key.owner(pipeline), team);
    }
  }

  /** Empty for a name that is free. The name for a pipeline's mutants is kept for its owner. */
  public Optional<String> holderOf(String pipeline) {
    if (exists(rows, pipeline)) {
      return Optional.of(ownerOf(pipeline));
    }
    if (!pipeline.endsWith(Team.OF_MUTANTS)
        || !Versions.load(rows).isAtLeast(new ClusterVersion(0, 8))) {
      return Optional.empty();
    }
    String original = pipeline.substring(0, pipeline.length() - Team.OF_MUTANTS.length());
    return exists(rows, original) ? Optional.of(ownerOf(original)) : Optional.empty();
  }

  private static boolean exists(Rows rows, String pipeline) {
    return rows.get(Key.owner(pipeline)) != null || rows.get(Key.pipeline(pipeline)) != null;
  }

  /**
   * If the inner command is refused, a claim to a new pipeline is dropped with the rest of the
   * change.
   */
  static void requireOwner(Change change, Command.OfTeam command) {
    String pipeline =
        command.inner() instanceof Command.Stop stop
            ? Run.find(change, stop.run()).plan.pipeline()
            : requireNonNull(command.pipeline());
    if (!exists(change, pipeline)) {
      change.putJson(
          Key.owner(pipeline), new Teams(change).holderOf(pipeline).orElse(command.team()));
    }
    String owner = new Teams(change).ownerOf(pipeline);
    if (!owner.equals(command.team())) {
      String cure =
          command.inner() instanceof Command.Stop
              ? "Only the owner or an administrator cancels its runs."
              : "Give yours another name, or have an administrator run 'tidemark cluster team set %s --pipeline %s'."
                  .formatted(command.team(), pipeline);
      throw new ApiException(
          ApiError.Code.FORBIDDEN,
          "Pipeline '%s' belongs to team '%s', and this token to team '%s'. %s"
              .formatted(pipeline, owner, command.team(), cure));
    }
  }
}
