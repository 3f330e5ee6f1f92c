package dev.tidemark.flink.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** What the simulated driver and the real one make of a parameter, a failure and a broken line. */
class PostgresDriverFidelityTest {
  private static final String UPSERT =
      "INSERT INTO totals (card, total) VALUES (1, 5) ON CONFLICT (card) DO UPDATE SET ";
  private static final Instant NOON = Instant.parse("2024-03-01T12:00:00Z");
  private static final String ID = "123e4567-e89b-12d3-a456-426614174000";

  private static RealPostgres postgres;
  private static Connection reader;

  private final VisibleRows world = new VisibleRows();

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    postgres = new RealPostgres(folder);
    reader = DriverManager.getConnection(postgres.url());
  }

  @AfterAll
  static void stop() throws Exception {
    if (postgres != null) {
      reader.close();
      postgres.close();
    }
  }

  static Stream<Arguments> parameters() {
    return Stream.of(
        arguments("numeric(12,2)", "? / ?", List.of(12345L, 7L)),
        arguments("numeric(12,2)", "? / ?", List.of(new BigDecimal("12345"), 7L)),
        arguments("numeric(12,2)", "?::numeric / 100", List.of(12345L)),
        arguments("numeric(12,2)", "CAST(? AS decimal) / ?", List.of(12345L, 7L)),
        arguments("timestamptz", "to_timestamp(? / 1000.0)", List.of(NOON.toEpochMilli() + 7)),
        arguments("bigint", "? * 100", List.of(new BigDecimal("475.70"))),
        arguments("bigint", "? * 1000", List.of(3_000_000L)),
        arguments("bigint", "? * 1000", List.of(3_000_000)),
        arguments("bigint", "?", List.of(2.5)),
        arguments("bigint", "?", List.of(new BigDecimal("2.5"))),
        arguments("bigint", "?", List.of("12")),
        arguments("bigint", "?::bigint", List.of("12")),
        arguments("int", "?", List.of(1L << 40)),
        arguments("text", "?", List.of(12L)),
        arguments("text", "?", List.of(true)),
        arguments("text", "?", List.of(new byte[] {'a', 'J'})),
        arguments("boolean", "?", List.of(1)),
        arguments("boolean", "?", List.of(true)),
        arguments("uuid", "?", List.of(ID)),
        arguments("uuid", "?", List.of(UUID.fromString(ID))),
        arguments("jsonb", "?", List.of("{}")),
        arguments("timestamptz", "?", List.of(NOON)),
        arguments("timestamptz", "?", List.of(NOON.atZone(ZoneOffset.UTC))),
        arguments("timestamptz", "?", List.of(NOON.toString())),
        arguments("timestamptz", "?", List.of(NOON.toEpochMilli())),
        arguments("timestamptz", "CAST(? AS timestamptz)", List.of(NOON.toString())),
        arguments("timestamptz", "?", List.of(Timestamp.from(NOON))),
        arguments("timestamptz", "?", List.of(NOON.atOffset(ZoneOffset.UTC))));
  }

  @ParameterizedTest
  @MethodSource("parameters")
  void aParameterHasTheTypeThatWasBound(String column, String value, List<Object> bound)
      throws Exception {
    String insert = "INSERT INTO totals (card, total) VALUES (1, " + value + ")";
    for (String sql :
        List.of(insert, insert + " ON CONFLICT (card) DO UPDATE SET total = EXCLUDED.total")) {
      Connection simulated = create(column);
      try (Connection real = DriverManager.getConnection(postgres.url())) {
        String expected = reply(() -> run(real, sql, bound));

        assertThat(reply(() -> run(simulated, sql, bound))).as(sql).isEqualTo(expected);
        if (expected.equals("1")) {
          assertThat(world.rows()).as(sql).isEqualTo(rows(column));
        }
      }
    }
  }

  @SuppressWarnings("JavaUtilDate")
  static Stream<Arguments> timesWithATarget() {
    Date date = Date.from(NOON);
    return Stream.of(
        arguments("timestamptz", date, Types.TIMESTAMP),
        arguments("date", date, Types.DATE),
        arguments("time", date, Types.TIME),
        arguments("timestamptz", date, Types.TIMESTAMP_WITH_TIMEZONE),
        arguments("timestamptz", NOON, Types.TIMESTAMP),
        arguments("timestamptz", NOON, Types.TIMESTAMP_WITH_TIMEZONE),
        arguments("time", NOON, Types.TIME),
        arguments("timestamptz", NOON, Types.OTHER),
        arguments("timestamptz", NOON.atZone(ZoneOffset.UTC), Types.TIMESTAMP),
        arguments("timestamptz", NOON.atZone(ZoneOffset.UTC), Types.TIMESTAMP_WITH_TIMEZONE),
        arguments("timestamptz", NOON.toString(), Types.TIMESTAMP_WITH_TIMEZONE),
        arguments("timestamptz", Timestamp.from(NOON), Types.TIMESTAMP),
        arguments("timestamptz", Timestamp.from(NOON), Types.TIMESTAMP_WITH_TIMEZONE),
        arguments("timestamptz", NOON.atOffset(ZoneOffset.UTC), Types.TIMESTAMP_WITH_TIMEZONE));
  }

  @ParameterizedTest
  @MethodSource("timesWithATarget")
  void aTimeIsConvertedToItsTargetOrRefused(String column, Object time, int target)
      throws Exception {
    Connection simulated = create(column);
    try (Connection real = DriverManager.getConnection(postgres.url())) {
      assertThat(reply(() -> insert(simulated, time, target)))
          .isEqualTo(reply(() -> insert(real, time, target)));
    }
    if (column.equals("timestamptz")) {
      assertThat(world.rows()).isEqualTo(rows(column));
    }
  }

  @Test
  void aDuplicateKeyComesInTheDriversOwnClasses() throws Exception {
    compare(
        connection ->
            List.of(
                reply(() -> insert(connection, 1)),
                reply(() -> insert(connection, 1)),
                reply(
                    () -> {
                      PreparedStatement batch =
                          connection.prepareStatement("INSERT INTO totals VALUES (1, 1)");
                      batch.addBatch();
                      return batch.executeBatch();
                    })));
  }

  @Test
  void aBrokenConnectionStaysClosed_andItsTransactionIsGone() throws Exception {
    compare(
        connection -> {
          connection.setAutoCommit(false);
          PreparedStatement early = connection.prepareStatement("INSERT INTO totals VALUES (3, 1)");
          insert(connection, 1);
          cutOff(connection);
          assertThatThrownBy(() -> insert(connection, 2)).isInstanceOf(PSQLException.class);
          return List.of(
              reply(early::executeUpdate),
              reply(() -> insert(connection, 2)),
              reply(() -> connection.isValid(1)),
              reply(connection::isClosed),
              reply(
                  () -> {
                    connection.commit();
                    return "committed";
                  }),
              reply(
                  () -> {
                    connection.rollback();
                    return "rolled back";
                  }));
        });
    assertThat(world.rows()).isEmpty();
  }

  /** A fence in a condition, one that meets a null, and one in a CASE, which counts its row. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXCLUDED.total WHERE EXCLUDED.total >= totals.total",
        "EXCLUDED.total WHERE EXCLUDED.total >= COALESCE(totals.total, 0)",
        "CASE WHEN EXCLUDED.total < totals.total THEN totals.total ELSE EXCLUDED.total END"
      })
  void aFencedUpsertLeavesTheSameRow(String update) throws Exception {
    String upsert =
        "INSERT INTO totals (card, total) VALUES (1, %s) ON CONFLICT (card) DO UPDATE SET total = ";
    compare(
        connection -> {
          List<String> replies = new ArrayList<>();
          for (String total : List.of("NULL", "5", "4", "5")) {
            replies.add(reply(() -> run(connection, upsert.formatted(total) + update, List.of())));
          }
          return replies;
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE totals SET totals.total = 2",
        "UPDATE totals t SET card = 1, t.total = 2",
        "UPDATE totals SET total = totals.total + 1 WHERE totals.card = 1",
        UPSERT + "totals.total = EXCLUDED.total",
        UPSERT + "total = total + EXCLUDED.total",
        UPSERT + "total = 7 WHERE total < EXCLUDED.total",
        UPSERT + "total = totals.total + EXCLUDED.total",
        "INSERT INTO totals VALUES (1, 5) ON CONFLICT (card) DO UPDATE SET total = EXCLUDED.total"
      })
  void anAssignedColumnIsBare_andOneThatAnUpsertReadsIsNot(String sql) throws Exception {
    compare(
        connection -> {
          insert(connection, 1);
          return List.of(reply(() -> run(connection, sql, List.of())));
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?, 7), (?, 8) ON CONFLICT (card) DO NOTHING",
        "(3, ?), (3, ?), (1, 9) ON CONFLICT (card) DO NOTHING",
        "(?, (3 + 4)), (?, 8) ON CONFLICT (card) DO UPDATE SET total = EXCLUDED.total",
        "(?, 7), (4, 8) ON CONFLICT (card) DO UPDATE SET total = totals.total + ?",
        "(3, ?), (3, ?) ON CONFLICT (card) DO UPDATE SET total = EXCLUDED.total",
        "(1, ?), (1, ?) ON CONFLICT (card) DO UPDATE SET total = 5 WHERE totals.total < 5",
        "(1, ?), (1, ?) ON CONFLICT (card) DO UPDATE SET total = 5 WHERE EXCLUDED.total = 2",
        "(?, 7), (?) ON CONFLICT (card) DO NOTHING",
        "(?, 7), (4, 8) ON CONFLICT (card) DO NOTHING"
      })
  void anUpsertTakesSeveralRowsInTurn_butUpdatesNoneTwice(String rest) throws Exception {
    String sql = "INSERT INTO totals (card, total) VALUES " + rest;
    compare(
        connection -> {
          insert(connection, 1);
          return List.of(reply(() -> run(connection, sql, List.of(1, 2))));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ON CONFLICT (card) DO NOTHING"})
  void eachRowOfValuesHasItsTypes(String clause) throws Exception {
    String sql = "INSERT INTO totals VALUES (1, ?), (2, ?)" + clause;
    compare(connection -> List.of(reply(() -> run(connection, sql, List.of(1, "2")))));
  }

  /** With H2's own 100,000 digits, each quotient takes seconds. */
  @ParameterizedTest
  @ValueSource(strings = {"?::numeric / 3", "CAST(? AS decimal) / 3"})
  void aQuotientOfABareNumericHasFewDigits(String quotient) throws Exception {
    run(create("numeric"), "INSERT INTO totals VALUES (1, " + quotient + ")", List.of(1L));

    assertThat(world.rows().get(0)).contains(":0.3333333333333333").hasSizeLessThan(100);
  }

  @Test
  void aBareNumericIsDivided_inColumnsThatH2TakesForKeywords() throws Exception {
    Connection simulated = createTable("key int PRIMARY KEY, value numeric, minute int");
    String upsert =
        "INSERT INTO totals (key, value, minute) VALUES (1, 5, 2) ON CONFLICT (key) DO UPDATE SET value = totals.value / EXCLUDED.minute";

    try (Connection real = DriverManager.getConnection(postgres.url())) {
      for (Connection each : List.of(simulated, real)) {
        run(each, upsert, List.of());
        run(each, upsert, List.of());
        assertThat(run(each, "UPDATE totals SET minute = 3 WHERE value = 2.5", List.of())).isOne();
      }
    }
  }

  @Test
  void aTableWithNoKeyKeepsEveryInsert_butNoneThatWasRolledBack() throws Exception {
    Script script =
        connection -> {
          insert(connection, 1);
          insert(connection, 1);
          connection.setAutoCommit(false);
          insert(connection, 1);
          connection.rollback();
          return List.of(reply(() -> run(connection, "UPDATE totals SET total = 2", List.of())));
        };
    Connection simulated = createTable("card int, total int");

    try (Connection real = DriverManager.getConnection(postgres.url())) {
      assertThat(script.run(simulated)).isEqualTo(script.run(real)).containsExactly("2");
    }
  }

  private interface Script {
    List<String> run(Connection connection) throws Exception;
  }

  private void compare(Script script) throws Exception {
    Connection simulated = create("int");
    try (Connection real = DriverManager.getConnection(postgres.url())) {
      assertThat(script.run(simulated)).isEqualTo(script.run(real));
    }
    assertThat(world.rows()).isEqualTo(rows("int"));
  }

  private void cutOff(Connection connection) throws SQLException {
    if (connection instanceof PGConnection real) {
      run(reader, "SELECT pg_terminate_backend(" + real.getBackendPID() + ", 60000)");
    } else {
      world.refusesNext = true;
    }
  }

  /** Makes the table in both, and connects to the simulated one. */
  private Connection create(String column) throws SQLException {
    return createTable("card int PRIMARY KEY, total " + column);
  }

  private Connection createTable(String columns) throws SQLException {
    String table = "CREATE TABLE totals (" + columns + ")";
    run(reader, "DROP TABLE IF EXISTS totals; " + table);
    Database database = new Database(Dialect.POSTGRESQL, Map.of("totals", table), all -> Set.of());
    return new Session(world.task(), database).connection();
  }

  private static int insert(Connection connection, int card) throws SQLException {
    return run(connection, "INSERT INTO totals VALUES (?, 1)", List.of(card));
  }

  private static int insert(Connection connection, Object total, int target) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO totals VALUES (1, ?)")) {
      insert.setObject(1, total, target);
      return insert.executeUpdate();
    }
  }

  private static void run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static int run(Connection connection, String sql, List<Object> bound)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < bound.size(); i++) {
        statement.setObject(i + 1, bound.get(i));
      }
      return statement.executeUpdate();
    }
  }

  private static String reply(Callable<Object> call) throws Exception {
    try {
      return String.valueOf(call.call());
    } catch (SQLException e) {
      return describe(e)
          + (e.getNextException() == null ? "" : ", then " + describe(e.getNextException()));
    }
  }

  private static String describe(SQLException e) {
    return e.getClass().getSimpleName() + " " + e.getSQLState();
  }

  private static List<String> rows(String column) throws SQLException {
    String total =
        column.equals("timestamptz") ? "(extract(epoch FROM total) * 1000)::bigint" : "total";
    List<String> rows = new ArrayList<>();
    try (Statement query = reader.createStatement();
        ResultSet all =
            query.executeQuery(
                "SELECT row_to_json(t) FROM (SELECT card, " + total + " AS total FROM totals) t")) {
      while (all.next()) {
        rows.add(all.getString(1));
      }
    }
    return rows;
  }
}
