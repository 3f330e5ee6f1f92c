package dev.tidemark.coordinator.setup;

import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.Token;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Someone who is known, and what they may do.
 *
 * @param teams for which they act. The first gets their new pipelines
 */
public record Caller(String name, List<String> teams, Set<Right> rights) {
  public static final Caller NOBODY = new Caller("nobody", Team.DEFAULT, Set.of());
  public static final Caller COORDINATOR =
      new Caller("a coordinator's certificate", Team.DEFAULT, Set.of(Right.REPLICATE));
  public static final Caller WORKER =
      new Caller("a worker's certificate", Team.DEFAULT, Set.of(Right.WORK));

  public Caller(String name, String team, Set<Right> rights) {
    this(name, List.of(team), rights);
  }

  /** The team for which they act on what that one owns. Any other than the owner is refused. */
  public String teamFor(Optional<String> owner) {
    return owner.filter(teams::contains).orElse(teams.get(0));
  }

  public Caller with(Right more) {
    return new Caller(
        name,
        teams,
        Stream.concat(rights.stream(), Stream.of(more)).collect(Collectors.toUnmodifiableSet()));
  }

  public static Caller of(Token token) {
    return new Caller(
        token.name(),
        token.teams(),
        Stream.of(Right.values())
            .filter(right -> right != Right.REPLICATE && token.rights().contains(right.toString()))
            .collect(Collectors.toUnmodifiableSet()));
  }
}
