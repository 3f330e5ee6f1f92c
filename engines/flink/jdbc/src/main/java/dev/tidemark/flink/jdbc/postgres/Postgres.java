package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.jdbc.tables.Effect;
import dev.tidemark.flink.jdbc.tables.Table;
import dev.tidemark.flink.jdbc.tables.TableStore;
import dev.tidemark.flink.jdbc.tables.Transaction;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.sim.spi.TaskHost;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One execution's database on the runner's server. */
public final class Postgres {
  /** The trial's binding. */
  public interface Source {
    /** Makes the database when a task first connects. */
    Postgres postgres(TaskHost host);
  }

  private static final String DATABASE = "trial";
  private static final String OF_MAIN = "main";

  /** Has the same tables, to which nothing is written. */
  private static final String BLANK = "blank";

  /** Both are below the server's own limits, which would be taken for the machine's trouble. */
  private static final int MOST_CONNECTIONS = 256;

  private static final int MOST_PREPARED = 900;

  /** Beyond so many, the server notices that replaced tasks have gone. */
  private static final int IDLE_CONNECTIONS = 32;

  /** A server has one execution at a time. */
  private static @Nullable Postgres latest;

  private static @Nullable Postgres latestOfMain;

  final TableStore store;
  final Server server;
  final List<WatchedTable> tables;
  final Batches batches = new Batches();
  final List<Session> sessions = new ArrayList<>();
  final Map<String, Transaction> prepared = new HashMap<>();

  /** The transactions that have not ended, by the server's numbers. */
  final Map<Integer, Transaction> unended = new HashMap<>();

  /** Whether any SQL so far reads the clock. */
  boolean readsClock;

  /** The table with which each function or procedure is defined. */
  private final Map<String, Table> routines = new TreeMap<>();

  private final SplittableRandom chance;
  private final Map<String, Sql> texts = new HashMap<>();
  private final Map<String, List<Statement>> statements = new HashMap<>();
  private final Map<Map<String, String>, Backend> blanks = new HashMap<>();
  private final List<Backend> ofMain = new ArrayList<>();

  private Postgres(TableStore store, Server server, String database, long seed, long nowMillis) {
    this.store = store;
    this.server = server;
    chance = new SplittableRandom(seed);
    try {
      tables = createTables(database, nowMillis);
    } catch (EngineFailure refused) {
      server.close();
      throw refused;
    }
    for (WatchedTable each : tables) {
      String definition = Objects.requireNonNull(store.definitions.get(each.table().output));
      sqlOf(definition).routines().forEach(name -> routines.put(name, each.table()));
    }
  }

  /** Takes the place of the last execution's. */
  public static Postgres create(TableStore store, long seed, long nowMillis) {
    if (latest != null) {
      latest.close();
      latest = null;
    }
    latest = new Postgres(store, Server.acquire(), DATABASE, seed, nowMillis);
    return latest;
  }

  /** A connection to the main method's own database, which is the same in every trial. */
  static MainsSession openForMain(TableStore store, Map<String, String> settings) {
    long nowMillis = EngineProvider.SUBMITTED_AT_EPOCH_MILLIS;
    if (latestOfMain == null || latestOfMain.store != store) {
      if (latestOfMain != null) {
        latestOfMain.close();
        latestOfMain = null;
      }
      latestOfMain = new Postgres(store, Server.acquireForMain(), OF_MAIN, 0, nowMillis);
    }
    Backend backend = latestOfMain.connect(OF_MAIN, withPublicSchema(settings), nowMillis);
    latestOfMain.ofMain.add(backend);
    return new MainsSession(latestOfMain, backend);
  }

  /** The job's own schema need not be in pipeline.tables. */
  private static Map<String, String> withPublicSchema(Map<String, String> settings) {
    Map<String, String> own = new TreeMap<>(settings);
    own.computeIfPresent("search_path", (key, schemas) -> schemas + ", public");
    return own;
  }

  private List<WatchedTable> createTables(String database, long nowMillis) {
    server.createDatabase(database);
    Backend backend = connect(database, Map.of(), nowMillis);
    List<WatchedTable> created = new ArrayList<>();
    String place = "pipeline.tables";
    try {
      for (Map.Entry<String, String> each : store.definitions.entrySet()) {
        place = "pipeline.tables." + each.getKey();
        backend.query(sqlOf(each.getValue()).sent);
        String shape = backend.query("SELECT tidemark.watch(" + created.size() + ")").get(0);
        created.add(WatchedTable.of(each.getKey(), store.fieldsOf(each.getKey()), shape));
      }
      for (Map.Entry<String, String> lookup : store.lookups.entrySet()) {
        place = lookup.getKey();
        String sql = lookup.getValue();
        // A script's rows come from a CSV file, where 'today' is only a word.
        backend.query(place.startsWith("pipeline.tables") ? sqlOf(sql).sent : sql);
      }
      backend.query("SELECT tidemark.seal()");
      return created;
    } catch (SQLException e) {
      throw new EngineFailure(place + ": " + e.getMessage());
    } finally {
      backend.close();
    }
  }

  private Backend connect(String database, Map<String, String> settings, long nowMillis) {
    Backend backend = server.connect(database, settings);
    backend.command(
        "SET seed = "
            + chance.nextDouble()
            + "; "
            + Clocks.setting(1_000 * nowMillis, 1_000 * nowMillis));
    return backend;
  }

  /**
   * @param settings those of the driver's first message
   */
  Session open(RunningTask task, Map<String, String> settings) {
    if (latest != this) {
      throw new EngineFailure("The trial was abandoned.");
    }
    if (sessions.size() >= IDLE_CONNECTIONS) {
      List.copyOf(sessions).forEach(session -> session.closeIfForsaken(task.host()));
    }
    if (sessions.size() >= MOST_CONNECTIONS) {
      throw tooMany(MOST_CONNECTIONS + " connections open");
    }
    Map<String, String> own = withPublicSchema(settings);
    Session session =
        new Session(this, task, own, connect(DATABASE, own, task.host().epochNowMillis()));
    sessions.add(session);
    return session;
  }

  void prepare(TaskHost host, String id, Transaction transaction) {
    prepared.put(id, transaction);
    store.prepare(host, transaction);
    if (prepared.size() > MOST_PREPARED) {
      throw tooMany(MOST_PREPARED + " transactions prepared");
    }
  }

  void end(TaskHost host, Transaction transaction, boolean commits) {
    unended.values().remove(transaction);
    if (commits) {
      store.commit(host, transaction);
    } else {
      store.rollBack(host, transaction);
    }
  }

  private static EngineFailure tooMany(String what) {
    return new EngineFailure(
        "The job has more than %s, which is more than a trial's PostgreSQL takes.".formatted(what));
  }

  /** Whether there is a function of this name, for whatever arguments. */
  boolean knowsFunction(String name) {
    return routines.containsKey(name) || server.hasBuiltIn(name);
  }

  Sql sqlOf(String text) {
    return texts.computeIfAbsent(
        text,
        first -> {
          Sql sql = new Sql(text);
          readsClock |= Clocks.areReadBy(sql.tokens);
          store.settings.putAll(sql.durability());
          return sql;
        });
  }

  List<Statement> statementsOf(String text) {
    return statements.computeIfAbsent(
        text,
        first -> {
          List<Table> all = tables.stream().map(WatchedTable::table).toList();
          return sqlOf(text).statements().stream()
              .map(sql -> Statement.of(sql, all, routines, store.settings))
              .toList();
        });
  }

  /** The rows that an execution would propose to empty tables. Nothing comes of it. */
  List<@Nullable Object[]> proposals(
      Request.Execution execution, Map<String, String> settings, long nowMillis) {
    if (blanks.isEmpty()) {
      createTables(BLANK, nowMillis);
    }
    Backend blank = blanks.computeIfAbsent(settings, first -> connect(BLANK, first, nowMillis));
    List<Message> request = new ArrayList<>(execution.messages());
    request.add(0, Message.query("DEALLOCATE ALL; BEGIN"));
    request.add(new Message('S', new byte[0]));
    request.add(Message.query("ROLLBACK"));
    Reports reports = new Reports(tables, false);
    blank.exchange(request, notice -> {}).stream().filter(Reports::isOne).forEach(reports::add);
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Effect effect : reports.effects()) {
      if (effect.table() == execution.statement().table()) {
        rows.addAll(effect.proposed());
      }
    }
    return rows;
  }

  private void close() {
    sessions.forEach(session -> session.backend.close());
    blanks.values().forEach(Backend::close);
    ofMain.forEach(Backend::close);
    server.close();
  }
}
