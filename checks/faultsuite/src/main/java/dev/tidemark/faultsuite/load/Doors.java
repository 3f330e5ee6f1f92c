package dev.tidemark.faultsuite.load;

import static dev.tidemark.coordinator.setup.ClusterSetup.ADMIN;
import static dev.tidemark.coordinator.setup.ClusterSetup.CLIENT;
import static dev.tidemark.coordinator.setup.ClusterSetup.READER;
import static dev.tidemark.coordinator.setup.ClusterSetup.WORKER;

import dev.tidemark.faultsuite.history.History;
import dev.tidemark.faultsuite.history.Promise;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.http.Transport;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Every coordinator opens each route only to those with its right, and enforces each limit. */
public record Doors(History history, Path folder, List<String> urls) {
  private static final long QUICK_MICROS = 3_000_000;
  private static final String DIGEST = Digests.of(new byte[0]);

  private record Door(Call call, Set<String> openTo) {}

  /** No body is sound and no name exists, so a call that is let in changes nothing. */
  private static final List<Door> DOORS =
      List.of(
          new Door(Call.get("/v1/runs"), Set.of(READER, CLIENT, ADMIN)),
          new Door(Call.get("/v1/runs/r0-0/verdicts"), Set.of(READER, CLIENT, ADMIN)),
          new Door(Call.get("/v1/runs/r0-0/problems"), Set.of(READER, CLIENT, ADMIN)),
          new Door(Call.get("/cluster"), Set.of(READER, CLIENT, ADMIN)),
          new Door(Call.get("/metrics"), Set.of(READER, CLIENT, ADMIN)),
          new Door(Call.get("/v1/chunks/" + DIGEST), Set.of(READER, CLIENT, ADMIN, WORKER)),
          new Door(Call.put("/v1/chunks/" + DIGEST, new byte[1]), Set.of(CLIENT, ADMIN)),
          new Door(Call.get("/v1/commits/none/index"), Set.of(READER, CLIENT, ADMIN, WORKER)),
          new Door(Call.get("/v1/harnesses"), Set.of(READER, CLIENT, ADMIN, WORKER)),
          new Door(Call.get("/v1/harnesses/none"), Set.of(READER, CLIENT, ADMIN, WORKER)),
          post("/v1/harnesses", ADMIN),
          post("/v1/chunks/expected", CLIENT),
          post("/v1/runs", CLIENT),
          post("/v1/runs/r0-0/cancel", CLIENT, ADMIN),
          post("/v1/leases", WORKER),
          post("/v1/reports", WORKER),
          post("/v1/heartbeats", WORKER),
          post("/v1/chunks/sources", WORKER),
          post("/v1/inquests", WORKER),
          post("/v1/members", ADMIN),
          post("/v1/members/nobody/remove", ADMIN),
          post("/v1/members/nobody/replace", ADMIN),
          post("/v1/members/nobody/gone"),
          post("/v1/members/nobody/may-stop", ADMIN),
          new Door(Call.get("/v1/backup"), Set.of(ADMIN)),
          post("/v1/replica/demands"),
          post("/v1/replica/lacking"),
          new Door(Call.put("/v1/replica/chunks/" + DIGEST, new byte[1]), Set.of()));

  private static Door post(String path, String... openTo) {
    return new Door(Call.post(path, Map.of()), Set.of(openTo));
  }

  public void check() throws IOException {
    for (String name : List.of(READER, CLIENT, ADMIN, WORKER)) {
      ClusterFile file = ClusterFile.read(folder.resolve(name));
      knock(name, file, file.token());
    }
    ClusterFile client = ClusterFile.read(folder.resolve(CLIENT)).withCoordinators(urls);
    knock("nobody", client, null);
    knock("an unknown token", client, DIGEST);
    try (Failover failover = new Failover(client, Duration.ofSeconds(10))) {
      Jar.Chunk largest = new Jar.Chunk(DIGEST, Limits.CHUNK_BYTES);
      int tooMany = (int) (Limits.JAR_BYTES / Limits.CHUNK_BYTES) + 1;
      Jar small = jar(1, List.of(largest));
      Map.of(
              "trials", submit("{}", small, Limits.TRIALS_PER_RUN + 1),
              "spec", submit(" ".repeat(Limits.SPEC_BYTES + 1), small, 1),
              "big.jar", submit("{}", jar(1, Collections.nCopies(tooMany, largest)), 1),
              "unpacked", submit("{}", jar(Limits.UNPACKED_JAR_BYTES + 1, List.of(largest)), 1),
              "chunk", Call.put("/v1/chunks/" + DIGEST, new byte[Limits.CHUNK_BYTES + 1]),
              "request", Call.put("/v1/chunks/" + DIGEST, new byte[3 * Limits.REQUEST_BYTES]))
          .forEach((cause, call) -> overstep(failover, cause, call));
    }
  }

  private void knock(String who, ClusterFile file, @Nullable String token) throws IOException {
    try (Transport transport =
        new Transport(Tls.context(file.identity(), List.of(file.authority())), token, url -> {})) {
      for (String url : urls) {
        for (Door door : DOORS) {
          int status = transport.send(url, door.call(), (code, body) -> code);
          boolean letIn = status != 401 && status != 403;
          history.examined(
              Promise.RECOVERS,
              "a credential opens its own routes and no others",
              letIn == door.openTo().contains(who) && status != 500
                  ? null
                  : "%s got %d from %s%s".formatted(who, status, url, door.call().path()));
        }
      }
    }
  }

  private static Jar jar(long unpackedBytes, List<Jar.Chunk> chunks) {
    return new Jar("big.jar", DIGEST, unpackedBytes, chunks);
  }

  private static Call submit(String spec, Jar jar, int trials) {
    return Call.post(
        "/v1/runs",
        new Submission(
            "limits",
            null,
            StubPipeline.HARNESS,
            spec,
            List.of(jar),
            RunOptions.of(trials, 0L, 0),
            0));
  }

  private void overstep(Failover failover, String cause, Call call) {
    long startMicros = history.nowMicros();
    String problem = "it was accepted";
    try {
      failover.call(call);
    } catch (ApiException e) {
      long tookMicros = history.nowMicros() - startMicros;
      boolean clear =
          (e.code() == ApiError.Code.BAD_INPUT || e.code() == ApiError.Code.TOO_LARGE)
              && String.valueOf(e.getMessage()).matches(".*" + cause + ".*(limit|at most).*");
      problem = clear && tookMicros < QUICK_MICROS ? null : e + " after " + tookMicros + " µs";
    }
    history.examined(
        Promise.RECOVERS,
        "input past a limit is refused quickly and clearly",
        problem == null ? null : cause + ": " + problem);
  }
}
