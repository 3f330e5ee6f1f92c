package dev.tidemark.flink.jdbc.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.flink.jdbc.TestXid;
import dev.tidemark.flink.jdbc.mysql.RandomSql.Step;
import dev.tidemark.flink.jdbc.tables.DriverRules;
import dev.tidemark.sim.spi.EngineFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.stream.Stream;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends the same random requests to the simulated MySQL and, through the real driver, to a real
 * one. All that the first does not refuse must get the same reply, and leave the same rows. {@code
 * -Dscripts=N} sends more.
 */
class MysqlFidelityTest {
  private static final int SCRIPTS = Integer.getInteger("scripts", 400);
  private static final int STEPS = 25;
  private static final TimeZone ZONE = TimeZone.getDefault();

  private static final Locale LOCALE = Locale.getDefault();

  @TempDir static Path folder;
  private static RealMysql server;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    server = new RealMysql(folder);
    TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
    Locale.setDefault(Locale.forLanguageTag("tr-TR"));
  }

  @AfterAll
  static void stop() {
    TimeZone.setDefault(ZONE);
    Locale.setDefault(LOCALE);
    if (server != null) {
      server.close();
    }
  }

  private static void send(Connection real, String... commands) throws SQLException {
    for (String command : commands) {
      try (PreparedStatement statement = real.prepareStatement(command)) {
        statement.execute();
      }
    }
  }

  @Test
  void randomStatementsGetTheSameRepliesAndLeaveTheSameRows() throws Exception {
    List<String> differences = new ArrayList<>();
    List<String> taken = new ArrayList<>();
    for (int seed = 0; seed < SCRIPTS; seed++) {
      XAConnection client = server.connect("&" + settingsOf(seed));
      String difference = play(seed, client.getConnection(), taken);
      if (difference != null) {
        differences.add("seed " + seed + ": " + difference);
      }
      client.close();
    }

    assertThat(String.join("\n\n", differences)).isEmpty();
    assertThat(taken).hasSizeGreaterThan(SCRIPTS * STEPS / 4);
    assertThat(String.join("\n", taken))
        .contains(RandomSql.TYPES.stream().flatMap(List::stream).toList())
        .contains(
            Stream.concat(RandomSql.OPERATORS.stream(), RandomSql.COMPARISONS.stream())
                .map(" %s "::formatted)
                .toList())
        .contains(RandomSql.FUNCTIONS)
        .contains("IF(", "CASE", "CONCAT", "FROM_UNIXTIME", "NOW(3)", "IGNORE", "AS new", "DELETE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(1, 9, 9, 'z', 9)",
        "(9, 2, 9, 'z', 9)",
        "(9, 9, 3, 'a', 9)",
        "(9, 9, 9, 'z', 4)",
        "(9, 999, 9, 'z', 9)"
      })
  void anErrorHasTheDriversClass_andADuplicateNamesItsKey(String row) throws Exception {
    String table =
        "CREATE TABLE t (id int PRIMARY KEY, a tinyint UNIQUE, b int, c varchar(9), d int, UNIQUE KEY `uk_both` (b, c), CONSTRAINT one_d UNIQUE (d))";
    XAConnection client = server.connect("");
    Connection real = client.getConnection();
    send(real, "DROP TABLE IF EXISTS t", table);
    List<String> seen = new ArrayList<>();
    for (Connection each : List.of(real, new TestDatabase(table).session(Map.of()).connection())) {
      var first = each.prepareStatement("INSERT INTO t VALUES (1, 2, 3, 'a', 4)");
      first.executeUpdate();
      first.close();
      var second = each.prepareStatement("INSERT INTO t VALUES " + row);
      seen.add(
          (catchThrowable(first::executeUpdate) + "; " + catchThrowable(second::executeUpdate))
              .replace(" at row 1", ""));
    }
    client.close();
    assertThat(seen.get(1)).isEqualTo(seen.get(0));
  }

  private static String settingsOf(int seed) {
    List<String> flags =
        List.of("rewriteBatchedStatements", "useServerPrepStmts", "cachePrepStmts", "tcpKeepAlive");
    List<String> zones =
        List.of(
            "",
            "&serverTimezone=UTC",
            "&connectionTimeZone=Asia%2FKolkata",
            "&connectionTimeZone=SERVER",
            "&connectionTimeZone=LOCAL");
    return flags.get(seed % flags.size()) + "=true" + zones.get(seed % zones.size());
  }

  /**
   * @param taken gets each statement that was not refused and did not fail, with its table
   */
  private static String play(int seed, Connection real, List<String> taken) throws Exception {
    RandomSql random = new RandomSql(seed);
    send(real, "DROP TABLE IF EXISTS t", random.table);
    Map<String, String> settings = DriverRules.settingsOf("?" + settingsOf(seed), new Properties());
    List<Step> steps = new ArrayList<>();
    TestDatabase simulated = null;
    Connection connection = null;
    for (int tries = 0; tries < STEPS; tries++) {
      if (simulated == null) {
        // A refusal ends a trial, so it may leave anything behind.
        simulated = new TestDatabase(random.table);
        connection = simulated.session(settings).connection();
        for (int i = 0; i < steps.size(); i++) {
          simulated.world.epochMillis = millisOfStep(i);
          Replies.to(steps.get(i), connection);
        }
      }
      Step step = random.next();
      simulated.world.epochMillis = millisOfStep(steps.size());
      String reply;
      try {
        reply = Replies.to(step, connection);
      } catch (EngineFailure refused) {
        simulated = null;
        continue;
      }
      StoredTable table = simulated.table();
      List<Object[]> before = Replies.rows(table, real);
      send(real, "SET timestamp = %d / 1000 + 0.0000001".formatted(millisOfStep(steps.size())));
      steps.add(step);
      String realReply = Replies.to(step, real);
      List<Object[]> realRows = Replies.rows(table, real);
      List<Object> ours = List.of(reply, Set.copyOf(Replies.json(table, table.rows())));
      List<Object> theirs = List.of(realReply, Set.copyOf(Replies.json(table, realRows)));
      if (!ours.equals(theirs)) {
        boolean setsNullAgain =
            step.sql().toUpperCase(Locale.ROOT).contains("UPDATE")
                && table.rows().stream().anyMatch(row -> Arrays.asList(row).contains(null));
        if (setsNullAgain
            && butForChanges(reply, table, table.rows())
                .equals(butForChanges(realReply, table, realRows))) {
          return null;
        }
        Object[] rows = step.rows().stream().map(List::toArray).toArray();
        return "%s\n  %s\n  %s\n  before    %s\n  simulated %s\n  real      %s"
            .formatted(
                random.table,
                step.sql(),
                Arrays.deepToString(rows),
                Replies.json(table, before),
                ours,
                theirs);
      }
      if (!reply.contains("Exception") && !reply.contains("Truncation")) {
        taken.add(random.table + step.sql());
      }
    }
    return null;
  }

  /**
   * The one known difference. MySQL compares a row's bytes, also those behind a null, so a null
   * that is set to null may count as a change. That shows in a count and in ON UPDATE.
   */
  private static List<Object> butForChanges(String reply, StoredTable table, List<Object[]> rows)
      throws IOException {
    List<Object[]> timeless = rows.stream().map(Object[]::clone).toList();
    for (int place = 0; place < table.definition.columns.size(); place++) {
      for (Object[] row :
          table.definition.columns.get(place).onUpdate == null ? List.<Object[]>of() : timeless) {
        row[place] = null;
      }
    }
    return List.of(
        reply.replaceAll("(?<![-\\w])[1-4]\\b", "1"), Set.copyOf(Replies.json(table, timeless)));
  }

  private static long millisOfStep(int step) {
    return 1_700_000_000_000L + 300L * step;
  }

  @Test
  void aPreparedSearchThatFoundNothingHoldsItsGap() throws Exception {
    String table = "CREATE TABLE t (id int PRIMARY KEY, n int)";
    XAConnection holder = server.connect("");
    Connection other = server.connect("").getConnection();
    send(other, "CREATE DATABASE gaps", "USE gaps", table, "SET innodb_lock_wait_timeout = 1");
    send(holder.getConnection(), "USE gaps");
    TestDatabase simulated = new TestDatabase(table);

    assertThat(
            insertsThatWait(
                simulated.session(Map.of()).xaConnection(),
                simulated.session(Map.of()).connection()))
        .isEqualTo(insertsThatWait(holder, other))
        .containsExactly(12, 17);
  }

  private static List<Integer> insertsThatWait(XAConnection holder, Connection other)
      throws Exception {
    send(other, "INSERT INTO t VALUES (10, 0)", "INSERT INTO t VALUES (20, 0)");
    TestXid branch = new TestXid(30_000);
    Connection searcher = holder.getConnection();
    holder.getXAResource().start(branch, XAResource.TMNOFLAGS);
    send(searcher, "UPDATE t SET n = 1 WHERE id = 15", "INSERT INTO t VALUES (15, 1)");
    holder.getXAResource().end(branch, XAResource.TMSUCCESS);
    holder.getXAResource().prepare(branch);
    List<Integer> waiting = new ArrayList<>();
    for (int id : List.of(5, 12, 17, 25)) {
      try {
        send(other, "INSERT INTO t VALUES (" + id + ", 0)");
      } catch (SQLException | EngineFailure waits) {
        assertThat(waits.getMessage()).contains("wait");
        waiting.add(id);
      }
    }
    holder.getXAResource().rollback(branch);
    return waiting;
  }

  /** Each client has ids and rows of its own, so that none waits. */
  @Test
  void soDoTransactionsAndXaCalls() throws Exception {
    String table = "CREATE TABLE t (id int PRIMARY KEY, n int)";
    Connection reader = server.connect("").getConnection();
    // The branches that are left keep their table locked.
    send(reader, "CREATE DATABASE xa", "USE xa", table);
    TestDatabase simulated = new TestDatabase(table);
    List<Client> ours = new ArrayList<>();
    List<Client> theirs = new ArrayList<>();
    for (int number = 0; number < 3; number++) {
      ours.add(new Client(simulated.session(Map.of()).xaConnection(), number));
      theirs.add(new Client(server.connect(""), number));
      send(theirs.get(number).connection, "USE xa");
    }
    SplittableRandom random = new SplittableRandom(1);
    Set<String> seen = new HashSet<>();
    List<String> log = new ArrayList<>();
    for (int step = 0; step < 10 * SCRIPTS; step++) {
      int client = random.nextInt(ours.size());
      String action = Client.ACTIONS.get(random.nextInt(Client.ACTIONS.size()));
      int choice = random.nextInt(2);
      int row = step;
      String reply;
      try {
        reply = Replies.to(() -> ours.get(client).act(action, choice, row));
      } catch (EngineFailure refused) {
        continue;
      }
      log.add(client + " " + action + " " + choice + ": " + reply);
      assertThat(reply)
          .as("%s", log.subList(Math.max(0, log.size() - 30), log.size()))
          .isEqualTo(Replies.to(() -> theirs.get(client).act(action, choice, row)));
      seen.add(action + " " + reply);
    }

    assertThat(simulated.world.rows())
        .containsExactlyInAnyOrderElementsOf(
            Replies.json(simulated.table(), Replies.rows(simulated.table(), reader)).stream()
                .map(String::valueOf)
                .toList());
    assertThat(seen)
        .contains("commit done", "abort done", "commit in one phase done", "commit XA -4");
  }

  private record Client(XAConnection link, Connection connection, int number) {
    static final List<String> ACTIONS =
        List.of(
            "insert",
            "insert",
            "start",
            "end",
            "prepare",
            "commit",
            "commit in one phase",
            "abort",
            "recover",
            "auto-commit",
            "local commit",
            "local rollback");

    interface Action {
      void run() throws SQLException, XAException;
    }

    Client(XAConnection link, int number) throws SQLException {
      this(link, link.getConnection(), number);
    }

    static String done(Action action) throws SQLException, XAException {
      action.run();
      return "done";
    }

    Object act(String action, int choice, int row) throws SQLException, XAException {
      XAResource resource = link.getXAResource();
      Xid branch = new TestXid(1 + 2 * number + choice);
      return switch (action) {
        case "insert" ->
            Replies.to(new Step("INSERT INTO t VALUES (?, 1)", List.of(List.of(row))), connection);
        case "start" -> done(() -> resource.start(branch, XAResource.TMNOFLAGS));
        case "end" ->
            done(
                () ->
                    resource.end(branch, row % 3 == 0 ? XAResource.TMFAIL : XAResource.TMSUCCESS));
        case "prepare" -> resource.prepare(branch);
        case "commit" -> done(() -> resource.commit(branch, false));
        case "commit in one phase" -> done(() -> resource.commit(branch, true));
        case "abort" -> done(() -> resource.rollback(branch));
        case "recover" ->
            Stream.of(resource.recover(XAResource.TMSTARTRSCAN))
                .map(Xid::getFormatId)
                .sorted()
                .toList();
        case "auto-commit" -> done(() -> connection.setAutoCommit(choice == 0));
        case "local commit" -> done(connection::commit);
        default -> done(connection::rollback);
      };
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"utf8mb4_0900_ai_ci", "utf8mb4_general_ci", "utf8mb4_unicode_ci"})
  void twoCharactersAreEqualIfTheyAreThere(String name) throws SQLException {
    Collation collation = Collation.named(name);
    Map<String, String> keysByWeight = new HashMap<>();
    try (Connection real = server.connect("").getConnection();
        PreparedStatement weigh =
            real.prepareStatement(
                "SELECT HEX(WEIGHT_STRING(? COLLATE %1$s)), HEX(WEIGHT_STRING(? COLLATE %1$s))"
                    .formatted(name))) {
      for (int each = 0; each <= Character.MAX_CODE_POINT / 8; each++) {
        String key;
        try {
          key = collation.key(Character.toString(each) + "x");
        } catch (EngineFailure refused) {
          continue;
        }
        weigh.setString(1, Character.toString(each) + "x");
        weigh.setString(2, key);
        try (ResultSet weights = weigh.executeQuery()) {
          weights.next();
          assertThat(weights.getString(1)).as("U+%04X", each).isEqualTo(weights.getString(2));
          assertThat(keysByWeight.computeIfAbsent(weights.getString(1), first -> key))
              .isEqualTo(key);
        }
      }
    }
    assertThat(keysByWeight).hasSizeGreaterThan(60);
  }

  @Test
  void theReservedWordsAreTheServers() throws SQLException {
    List<String> words = new ArrayList<>();
    try (Connection real = server.connect("").getConnection();
        Statement query = real.createStatement();
        ResultSet found =
            query.executeQuery("SELECT word FROM information_schema.keywords WHERE reserved")) {
      while (found.next()) {
        words.add(found.getString(1).toLowerCase(Locale.ROOT));
      }
    }

    assertThat(Parser.RESERVED).containsExactlyInAnyOrderElementsOf(words);
  }
}
