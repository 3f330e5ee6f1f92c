package dev.tidemark.flink.jdbc.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mysql.cj.jdbc.exceptions.CommunicationsException;
import dev.tidemark.sim.spi.EngineFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What needs no real server: refusals, waits, and what the store is told. */
class MysqlTest {
  private TestDatabase database;

  private Connection connect(String columns) throws SQLException {
    database = new TestDatabase("CREATE TABLE t (" + columns + ")");
    return database.session(Map.of()).connection();
  }

  private static String run(Connection connection, String sql, Object... parameters) {
    return Replies.to(new RandomSql.Step(sql, List.of(List.of(parameters))), connection);
  }

  @Test
  void aBrokenConnectionThrowsTheDriversOwnClass() {
    assertThat((Throwable) Errors.broken("any")).isInstanceOf(CommunicationsException.class);
  }

  @Test
  void aBooleanMayBeSpeltAsMysqlPrintsIt() throws SQLException {
    run(
        connect("a boolean, b tinyint(1), c tinyint, d tinyint(1)"),
        "INSERT INTO t VALUES (1, ?, 1, ?)",
        true,
        1);
    assertThat(database.world.rows()).containsExactly("{\"a\":true,\"b\":true,\"c\":1,\"d\":1}");
  }

  @Test
  void aReaderGetsSixDigitsOfAFloat() throws SQLException {
    run(connect("a float, b float"), "INSERT INTO t VALUES (12345.67, 0.1)");
    assertThat(database.world.rows()).containsExactly("{\"a\":12345.7,\"b\":0.1}");
  }

  @Test
  void aTablesOptionsMayHaveSpaces() throws SQLException {
    String options =
        "ENGINE = InnoDB AUTO_INCREMENT = 7 DEFAULT CHARSET = utf8mb4 COLLATE = utf8mb4_bin ROW_FORMAT = Dynamic COMMENT = 'a'";
    assertThat(new Definition("CREATE TABLE t (id int) " + options).firstId).isEqualTo(7);
    assertThat(
            new Definition(
                    "CREATE TABLE t (id int) "
                        + options.replace("DEFAULT CHARSET", "CHARACTER SET"))
                .firstId)
        .isEqualTo(7);
    assertThat(
            new Definition("CREATE TABLE t (id int) " + options.replace("CHARSET", "CHARACTER SET"))
                .firstId)
        .isEqualTo(7);
  }

  @Test
  void noTwoStatementsShareAMicrosecond() throws SQLException {
    Connection mysql = connect("id int, paid datetime(6) UNIQUE");
    run(mysql, "INSERT INTO t VALUES (1, NOW(6))");
    assertThat(run(mysql, "INSERT INTO t VALUES (2, NOW(6))")).isEqualTo("1");
  }

  @Test
  void aColumnHoldsWhatMysqlWould() throws SQLException {
    Connection mysql = connect("id int, doc json, euros real, paid datetime(3)");

    run(
        mysql,
        "INSERT INTO t VALUES (10 / 3, ?, ?, FROM_UNIXTIME(? / 1000))",
        "{\"a\": 1}",
        1234567.89,
        1500);

    assertThat(database.world.rows())
        .containsExactly("{\"id\":3,\"doc\":{\"a\":1},\"euros\":1234567.89,\"paid\":1500}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "INSERT INTO t (rank) VALUES (1); 1064",
        "INSERT INTO t (paid) VALUES ('2023-11-15T02:00:00Z'); 1292",
        "INSERT INTO t (n) VALUES (1) AS new ON DUPLICATE KEY UPDATE n = GREATEST(n, new.n); 1052",
        "INSERT INTO t (m) VALUES (1); 1054",
        "INSERT INTO t (n) VALUES (1, 2); 1136"
      })
  void whatMysqlRefusesFailsInTheJob(String sql, String code) throws SQLException {
    assertThat(run(connect("`rank` int, n int, paid datetime"), sql)).endsWith(code);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "INSERT INTO t VALUES (UUID()); the function UUID",
        "INSERT INTO t VALUES (1 || 2); the operator ||",
        "INSERT INTO t VALUES (CAST(1 AS SIGNED)); the expression CAST",
        "INSERT INTO t VALUES (1--1); -- without a space",
        "INSERT INTO t SELECT 1; an insert without VALUES",
        "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING; ON CONFLICT",
        "INSERT INTO t VALUES (1) RETURNING n; RETURNING",
        "INSERT IGNORE INTO t VALUES (3000000000); INSERT IGNORE of what MySQL would bend",
        "REPLACE INTO t VALUES (1); REPLACE",
        "UPDATE t SET n = 1 LIMIT 1; LIMIT",
        "DELETE FROM t ORDER BY n; ORDER BY",
        "DELETE FROM t WHERE n = 'a'; mix of whole and text",
        "DELETE FROM other; not one of pipeline.tables",
        "SHOW TABLES; anything but an INSERT"
      })
  void theRestIsRefusedByName(String sql, String name) throws SQLException {
    Connection mysql = connect("n int");

    assertThatThrownBy(() -> run(mysql, sql))
        .isInstanceOf(EngineFailure.class)
        .hasMessageContaining(name);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "(n int) ENGINE=MyISAM; MyISAM",
        "(n bit); the type bit",
        "(n float(7, 2)); the type float",
        "(n int, m int AS (n + 1)); as in the definition of m",
        "(s varchar(9)) CHARSET=utf16; utf16",
        "(s varchar(9), UNIQUE (s(3))); a key of s",
        "(s text PRIMARY KEY); a key of the text column s",
        "(n int, FOREIGN KEY (n) REFERENCES other (n)); FOREIGN KEY"
      })
  void soIsTheRestOfADefinition(String definition, String name) {
    assertThatThrownBy(() -> new TestDatabase("CREATE TABLE t " + definition))
        .isInstanceOf(EngineFailure.class)
        .hasMessageStartingWith("pipeline.tables.t: ")
        .hasMessageContaining(name);
  }

  /** MySQL 8.4 lets each second statement wait. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "PRIMARY KEY; DELETE FROM t WHERE card = 1; UPDATE t SET cents = 9 WHERE cents = 0",
        "PRIMARY KEY; UPDATE t SET cents = 5 WHERE card = 1; DELETE FROM t WHERE cents = 0",
        "PRIMARY KEY; INSERT INTO t VALUES (3, 7); INSERT IGNORE INTO t VALUES (3, 8)",
        "NOT NULL; INSERT INTO t VALUES (3, 7); DELETE FROM t WHERE card = 3"
      })
  void aStatementWaitsForARowThatIsNotCommitted(String key, String first, String second)
      throws SQLException {
    Connection one = connect("card int " + key + ", cents int");
    Connection other = database.session(Map.of()).connection();
    run(one, "INSERT INTO t VALUES (1, 0), (2, 0)");
    one.setAutoCommit(false);
    run(one, first);

    assertThatThrownBy(() -> run(other, second)).hasMessageContaining("would wait");
    one.rollback();
    assertThat(run(other, second)).containsOnlyDigits();
  }

  @Test
  void itIsToldIfOneOfAStatementsRowsIsNotAdded() throws SQLException {
    Connection mysql = connect("id int PRIMARY KEY, n int");
    List<String> told = new ArrayList<>();
    database.mysql.store.onNoRowAdded = told::add;

    run(mysql, "INSERT INTO t VALUES (1, 1), (2, 1) ON DUPLICATE KEY UPDATE n = VALUES(n)");
    assertThat(told).isEmpty();
    run(mysql, "INSERT INTO t VALUES (3, 1), (3, 1) ON DUPLICATE KEY UPDATE n = VALUES(n)");
    assertThat(told).containsExactly("t");
  }
}
