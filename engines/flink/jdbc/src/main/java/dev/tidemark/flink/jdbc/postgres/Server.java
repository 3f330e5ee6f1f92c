package dev.tidemark.flink.jdbc.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.determinism.hooks.PostgresDriver;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * One execution's use of the runner's server, which starts when a job first needs it. Whatever an
 * earlier execution left there is dropped first: its connections, transactions, databases and role.
 */
final class Server {
  private static final String ADMIN = "tidemark";
  private static final String JOB = "job";
  private static final String MAIN = "job_main";
  private static final int START_SECONDS = 50;
  private static final int POLL_MILLIS = 10;

  /** A server is replaced long before its age would force a vacuum on it. */
  private static final long MOST_TRANSACTIONS = 100_000_000;

  /** Keeps the folder's lock from the collector. */
  @SuppressWarnings("UnusedVariable")
  private static Optional<ServerFolder> folder = Optional.empty();

  private final Path socket;
  private final Backend admin;
  private String role = JOB;

  private Server(Path socket) throws IOException {
    this.socket = socket;
    admin = Backend.connect(socket, Map.of("user", ADMIN, "database", "postgres"));
  }

  static Server acquire() {
    return acquire(JOB);
  }

  /** It has a role of its own, since a main method may run while an execution's tasks do. */
  static Server acquireForMain() {
    return acquire(MAIN);
  }

  private static Server acquire(String role) {
    return Backend.onMachine(
        () -> {
          Server server = running().orElse(null);
          server = server == null ? start() : server;
          server.role = role;
          server.clear();
          return server;
        });
  }

  private static Optional<Server> running() throws IOException, InterruptedException {
    PostgresDriver.Server known = Objects.requireNonNull(PostgresDriver.SERVER.get()).orElse(null);
    if (known == null) {
      return Optional.empty();
    }
    try {
      Server server = new Server(known.socket());
      String age = server.admin.command("SELECT pg_current_xact_id()").get(0);
      if (Long.parseLong(age) < MOST_TRANSACTIONS) {
        return Optional.of(server);
      }
      server.close();
    } catch (IOException diedBetweenTrials) {
      // No trial has been harmed.
    }
    PostgresDriver.SERVER.set(Optional.empty());
    known.process().getOutputStream().close();
    known.process().waitFor();
    return Optional.empty();
  }

  private static Server start() throws IOException, InterruptedException, URISyntaxException {
    Path programs =
        ServerFolder.programs(System.getProperty("os.name"), System.getProperty("os.arch"));
    ServerFolder home = new ServerFolder();
    folder = Optional.of(home);
    ProcessBuilder supervisor =
        new ProcessBuilder("/bin/sh", "-c", resource("supervisor.sh"))
            .directory(home.path.toFile())
            .redirectErrorStream(true);
    supervisor.environment().keySet().retainAll(List.of("PATH"));
    Process process = supervisor.start();
    boolean serves = false;
    try {
      home.fill(programs, resource("server.conf"));
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
      Server server = await(process, home.path.resolve("home/.s.PGSQL.5432"));
      server.inDatabase("template1", List.of(resource("template.sql"), "VACUUM FREEZE"));
      PostgresDriver.SERVER.set(Optional.of(new PostgresDriver.Server(process, server.socket)));
      serves = true;
      return server;
    } finally {
      if (!serves) {
        process.getOutputStream().close();
      }
    }
  }

  private static Server await(Process process, Path socket)
      throws IOException, InterruptedException {
    for (int polls = START_SECONDS * 1000 / POLL_MILLIS; ; polls--) {
      try {
        return new Server(socket);
      } catch (IOException notYet) {
        if (process.waitFor(POLL_MILLIS, TimeUnit.MILLISECONDS) || polls == 0) {
          process.getOutputStream().close();
          String said = new String(process.getInputStream().readAllBytes(), UTF_8);
          throw new IOException("it does not start: " + said.strip(), notYet);
        }
      }
    }
  }

  private static String resource(String name) throws IOException {
    try (InputStream text = Objects.requireNonNull(Server.class.getResourceAsStream(name))) {
      return new String(text.readAllBytes(), UTF_8);
    }
  }

  private void clear() throws IOException {
    String owned = "SELECT datname FROM pg_database WHERE datdba::regrole::text = '%s'";
    for (String database : admin.command(owned.formatted(role))) {
      String prepared =
          "SELECT format('ROLLBACK PREPARED %%L', gid) FROM pg_prepared_xacts WHERE database = '%s'";
      List<String> rollbacks = admin.command(prepared.formatted(database));
      if (!rollbacks.isEmpty()) {
        inDatabase(database, rollbacks);
      }
      admin.command("DROP DATABASE " + database + " (FORCE)");
    }
    admin.command("DROP ROLE IF EXISTS %1$s; CREATE ROLE %1$s LOGIN".formatted(role));
  }

  private void inDatabase(String database, List<String> commands) throws IOException {
    Backend backend = Backend.connect(socket, Map.of("user", ADMIN, "database", database));
    try {
      commands.forEach(backend::command);
    } finally {
      backend.close();
    }
  }

  void createDatabase(String name) {
    admin.command("CREATE DATABASE %s OWNER %s STRATEGY file_copy".formatted(name, role));
  }

  /** As the job, which owns its databases and may do nothing else. */
  Backend connect(String database, Map<String, String> settings) {
    Map<String, String> all = new TreeMap<>(settings);
    all.put("user", role);
    all.put("database", database);
    return Backend.onMachine(() -> Backend.connect(socket, all));
  }

  boolean hasBuiltIn(String function) {
    String query = "SELECT 1 FROM pg_proc WHERE proname = '%s'";
    return !admin.command(query.formatted(function.replace("'", "''"))).isEmpty();
  }

  void cancel(Backend waiting) {
    admin.command("SELECT pg_cancel_backend(%d)".formatted(waiting.processId()));
  }

  void close() {
    admin.close();
  }
}
