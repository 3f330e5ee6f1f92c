package dev.tidemark.flink.jdbc;

import dev.tidemark.determinism.runtime.ClientFiles;
import dev.tidemark.flink.bind.Binding;
import dev.tidemark.flink.bind.BindingProvider;
import dev.tidemark.flink.bind.BoundSource;
import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.bind.Site;
import dev.tidemark.flink.bind.SpecTables;
import dev.tidemark.flink.jdbc.mysql.MainsConnection;
import dev.tidemark.flink.jdbc.mysql.Mysql;
import dev.tidemark.flink.jdbc.mysql.Session;
import dev.tidemark.flink.jdbc.postgres.Postgres;
import dev.tidemark.flink.jdbc.tables.DriverRules;
import dev.tidemark.flink.jdbc.tables.MainsTables;
import dev.tidemark.flink.jdbc.tables.TableStore;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.formulas.Formulas;
import dev.tidemark.spec.sql.Lookup;
import dev.tidemark.verdict.GapKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.flink.api.connector.sink2.Sink;
import org.jspecify.annotations.Nullable;

/** Runs a sink as it is if the spec gives its output a table, and holds the trial's database. */
public final class JdbcBinding implements Binding, Postgres.Source {
  /** Found by the host. */
  public static final class Provider implements BindingProvider {

    @Override
    public Rank rank() {
      return Rank.NAMED_IN_SPEC;
    }

    @Override
    public Binding open(Spec spec, ClassLoader userCode, long seed) {
      return new JdbcBinding(spec, seed);
    }
  }

  private static final Pattern KAFKA_SINK =
      Pattern.compile("org\\.apache\\.flink\\.(connector|streaming\\.connectors)\\.kafka\\.");

  private final Spec spec;
  private final Map<String, String> tables;
  private final FlushTimers flushTimers;
  private final Set<String> sinks = new TreeSet<>();
  private final long seed;
  private final TableStore store;
  private @Nullable Postgres postgres;
  private @Nullable Mysql mysql;

  private JdbcBinding(Spec spec, long seed) {
    this.spec = spec;
    this.seed = seed;
    tables = SpecTables.inDatabase(spec);
    store = new TableStore(tables, spec.contract().outputs());
    SpecTables.onlyRead(spec)
        .forEach((name, sql) -> store.lookups.put("pipeline.tables." + name, sql));
    Lookup.among(spec.pipeline().files()).stream()
        .filter(Lookup::isInPostgres)
        .forEach(each -> store.lookups.put("pipeline.lookups." + each.name(), each.inPostgres()));
    store.mayDeleteFrom = this::mayDeleteFrom;
    flushTimers = new FlushTimers(seed, spec.contract().basis());
    MainsTables.offer(store);
  }

  /** The connector's rewritten code calls this before its output format takes a record. */
  public static void writesRecord(Object format) {
    RunningTask task = RunningTask.currentOrNull();
    if (task != null) {
      JdbcBinding binding = task.binding(JdbcBinding.class);
      binding.flushTimers.beforeRecord(format, binding.store.hasDeleted());
    }
  }

  /** For MySQL's driver: a connection of the running task. */
  public static Session connect(String url, Properties settings) throws SQLException {
    RunningTask task = RunningTask.current();
    Mysql database = task.binding(JdbcBinding.class).mysql();
    return new Session(task, database, DriverRules.settingsOf(url, settings));
  }

  /** The same, or one of the main method. */
  public static Connection connectPlainly(String url, Properties settings) throws SQLException {
    return ClientFiles.mounted() == null
        ? connect(url, settings).connection()
        : MainsConnection.open(DriverRules.settingsOf(url, settings));
  }

  private Mysql mysql() {
    if (mysql == null) {
      requireOneDatabase(postgres);
      Formulas formulas = Formulas.of(spec.contract());
      formulas.rows().forEach((output, row) -> store.cells.put(output, row.cells()));
      formulas.streamRows().forEach((output, row) -> store.cells.put(output, row.cells()));
      mysql = new Mysql(store);
    }
    return mysql;
  }

  @Override
  public Postgres postgres(TaskHost host) {
    if (postgres == null) {
      requireOneDatabase(mysql);
      postgres = Postgres.create(store, seed, host.epochNowMillis());
    }
    return postgres;
  }

  private void requireOneDatabase(@Nullable Object other) {
    if (tables.isEmpty() && store.lookups.isEmpty()) {
      throw new EngineFailure(
          "The job connects to a database. Under pipeline.tables, give each output that it writes there its CREATE TABLE, and each table that it reads its CREATE TABLE and an INSERT with its rows.");
    }
    if (other != null) {
      throw new EngineFailure(
          "The job connects to both PostgreSQL and MySQL. A trial has one database.");
    }
  }

  @Override
  public Optional<BoundSource<?, ?>> bindSource(Object source, Site site) {
    return Optional.empty();
  }

  @Override
  public Optional<Sink<?>> bindSink(Sink<?> sink, Site site) {
    boolean bound = bindSinkFunction(sink, site);
    store.mayHaveCommitters |= bound;
    return bound ? Optional.of(sink) : Optional.empty();
  }

  @Override
  public boolean bindSinkFunction(Object sink, Site site) {
    Optional<String> output =
        site.boundTo(sink, spec, tables.keySet())
            .or(() -> site.table().filter(tables::containsKey));
    if (output.isEmpty() || KAFKA_SINK.matcher(sink.getClass().getName()).lookingAt()) {
      return false;
    }
    site.job().outputsInTables.add(output.get());
    flushTimers.replaceIn(sink);
    sinks.add(site.name());
    return true;
  }

  @Override
  public void showEveryRowOf(Set<String> outputs) {
    store.showEveryRowOf(outputs);
  }

  @Override
  public void showFineDigits() {
    store.showsFineDigits = true;
  }

  @Override
  public void onNoRowAdded(Consumer<String> listener) {
    store.onNoRowAdded = listener;
  }

  @Override
  public void report(Hazards hazards) {
    DriverRules.RULES.report("A connection to the database", store.settings, hazards);
    for (String table : SpecTables.onlyRead(spec).keySet()) {
      hazards.untested(
          GapKind.FIXED_LOOKUP.of(
              "changes of " + table + ", and stale lookups",
              "its rows stay as the spec gives them"));
    }
    store.rereads.report(hazards);
    if (!store.lookups.isEmpty()) {
      hazards.exercised(Assumption.RELIABLE_LOOKUPS, "The job reads tables of a database.");
    }
    for (String sink : sinks) {
      hazards.exercised(
          Assumption.FENCED_STORE, "Sink \"%s\" writes to a database.".formatted(sink));
    }
  }

  @Override
  public List<String> describe() {
    return sinks.stream()
        .map(
            "Sink \"%s\": all of it is real, and its statements run. PostgreSQL and its driver are real too, and MySQL is simulated."
                ::formatted)
        .toList();
  }

  private boolean mayDeleteFrom(String output) {
    Contract.Output terms = Objects.requireNonNull(spec.contract().outputs().get(output));
    Contract.Basis basis = spec.contract().basis();
    return terms.holds() == Contract.Holds.UNCHECKED
        || spec.contract().upsertsSessions(output)
        || spec.contract().upsertsFilteredTotals(output)
        || ((basis == Contract.Basis.MODEL || basis == Contract.Basis.FAULT_FREE)
            && terms.guarantee() == Contract.Guarantee.UPSERT);
  }
}
