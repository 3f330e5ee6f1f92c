package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Store;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Jar;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What a team may fetch: its own pipelines' specs, jars and recordings, and the kept releases. */
public final class Ownership {
  private record Fetched(String pipeline, Set<String> chunks) {}

  private final Store rows;
  private final Queries queries;

  /** A replay asks for one commit's chunks in a row, and need not search for each. */
  private final Map<String, Fetched> lastByTeam = new ConcurrentHashMap<>();

  public Ownership(Store rows, Queries queries) {
    this.rows = rows;
    this.queries = queries;
  }

  public void requireCommit(String team, String id) {
    Commit commit = queries.commit(id);
    if (!owns(team, commit.pipeline())) {
      throw refusal("Pipeline '" + commit.pipeline() + "'", team);
    }
    lastByTeam.put(team, fetched(commit));
  }

  public void requireChunk(String team, String sha256) {
    if (!queries.usesChunk(sha256)) {
      throw new ApiException(ApiError.Code.NOT_FOUND, "No commit has chunk " + sha256);
    }
    Fetched last = lastByTeam.get(team);
    boolean known = last != null && last.chunks.contains(sha256) && owns(team, last.pipeline);
    if (!known && !isOfARelease(sha256) && !isOfACommit(team, sha256)) {
      throw refusal("Chunk " + sha256, team);
    }
  }

  private boolean isOfARelease(String sha256) {
    Harnesses harnesses = new Harnesses(rows);
    return harnesses.versions().kept().stream()
        .flatMap(version -> harnesses.find(version).stream())
        .anyMatch(kept -> Jar.digests(List.of(kept.archive())).contains(sha256));
  }

  private boolean isOfACommit(String team, String sha256) {
    Set<String> seen = new HashSet<>();
    boolean[] found = {false};
    rows.scanBack(
        Key.runs(),
        Key.then(Key.runs(), Long.MAX_VALUE - 1),
        (key, value) -> {
          Run run = Run.load(rows, Key.lastNumber(key));
          if (run != null
              && seen.add(run.plan.commit())
              && owns(team, run.plan.pipeline())
              && queries.harnessOf(run.plan.commit()).isPresent()) {
            Fetched commit = fetched(queries.commit(run.plan.commit()));
            if (commit.chunks.contains(sha256)) {
              lastByTeam.put(team, commit);
              found[0] = true;
            }
          }
          return !found[0];
        });
    return found[0];
  }

  private boolean owns(String team, String pipeline) {
    return queries.teams().ownerOf(pipeline).equals(team);
  }

  private static Fetched fetched(Commit commit) {
    return new Fetched(commit.pipeline(), Set.copyOf(Jar.digests(commit.jars())));
  }

  private static ApiException refusal(String what, String team) {
    return new ApiException(
        ApiError.Code.FORBIDDEN,
        "%s does not belong to team '%s'. Only its own team or an administrator reads a spec, a jar or a recording."
            .formatted(what, team));
  }
}
