package dev.tidemark.flink.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a statement leaves in a table, where H2 by itself would leave something else. */
class TableContentsTest {
  private final VisibleRows world = new VisibleRows();

  private Connection connect(Dialect dialect, String columns) {
    Database database =
        new Database(dialect, Map.of("t", "CREATE TABLE t (" + columns + ")"), all -> Set.of());
    return new Session(world.task(), database).connection();
  }

  private static int run(Connection connection, String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return statement.executeUpdate();
    }
  }

  @Test
  void mysqlAssignsFromLeftToRight() throws SQLException {
    Connection mysql = connect(Dialect.MYSQL, "id int PRIMARY KEY, n int, cents int");
    run(mysql, "INSERT INTO t VALUES (1, 1, 100)");
    run(
        mysql,
        "INSERT INTO t VALUES (1, 2, 250) ON DUPLICATE KEY UPDATE n = GREATEST(n, VALUES(n)), cents = CASE WHEN n < VALUES(n) THEN VALUES(cents) ELSE cents END");

    assertThat(world.rows()).containsExactly("{\"id\":1,\"n\":2,\"cents\":100}");
  }

  @Test
  void mysqlsTypesHoldNoMoreThanTheRealOnes() throws SQLException {
    Connection mysql =
        connect(
            Dialect.MYSQL,
            "card varchar(9) PRIMARY KEY, f float, u int unsigned NOT NULL, at_time datetime");
    run(mysql, "INSERT INTO t VALUES ('ab', 123456789, 4000000000, '1970-01-01 00:00:59.999')");

    assertThat(world.rows())
        .containsExactly(
            "{\"card\":\"ab\",\"f\":" + 123456792f + ",\"u\":4000000000,\"at_time\":60000}");
    assertThatThrownBy(() -> run(mysql, "INSERT INTO t (card, u) VALUES ('z', -5)"))
        .isInstanceOf(SQLException.class);
    assertThatThrownBy(() -> run(mysql, "INSERT INTO t (card, u) VALUES ('AB', 0)"))
        .isInstanceOf(SQLIntegrityConstraintViolationException.class);
  }

  @Test
  void aBinaryCollationTellsCasesApart() throws SQLException {
    Connection mysql =
        connect(
            Dialect.MYSQL,
            "card varchar(9) COLLATE utf8mb4_bin, id bigint unsigned NOT NULL AUTO_INCREMENT, PRIMARY KEY (id), UNIQUE KEY by_card (card)");

    assertThat(run(mysql, "INSERT INTO t (card) VALUES ('ab'), ('AB')")).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "POSTGRESQL, ON CONFLICT DO NOTHING",
    "POSTGRESQL, ON CONFLICT (id) DO NOTHING",
    "MYSQL, ON DUPLICATE KEY UPDATE n = VALUES(n)"
  })
  void itIsToldIfOneOfAStatementsRowsIsNotAdded(Dialect dialect, String clause)
      throws SQLException {
    Database database =
        new Database(
            dialect, Map.of("t", "CREATE TABLE t (id int PRIMARY KEY, n int)"), all -> Set.of());
    List<String> told = new ArrayList<>();
    database.onNoRowAdded = told::add;
    Connection connection = new Session(world.task(), database).connection();

    run(connection, "INSERT INTO t (id, n) VALUES (1, 1), (2, 1) " + clause);
    assertThat(told).isEmpty();
    run(connection, "INSERT INTO t (id, n) VALUES (3, 1), (3, 1) " + clause);
    assertThat(told).containsExactly("t");
  }

  @Test
  void aRollbackIsUndoneInATableWithNoKey() throws SQLException {
    Connection postgres = connect(Dialect.POSTGRESQL, "id int, cents int");
    postgres.setAutoCommit(false);
    run(postgres, "INSERT INTO t VALUES (1, 100)");
    postgres.rollback();

    assertThat(run(postgres, "UPDATE t SET cents = 5 WHERE id = 1")).isZero();
  }

  @Test
  void anUpdateThatKeepsTheOldRowIsNoWrite_butARepeatIs() throws SQLException {
    Connection postgres = connect(Dialect.POSTGRESQL, "id int PRIMARY KEY, n int");
    String upsert =
        "INSERT INTO t (id, n) VALUES (1, %d) ON CONFLICT (id) DO UPDATE SET n = GREATEST(t.n, EXCLUDED.n)";
    run(postgres, upsert.formatted(5));

    assertThat(run(postgres, upsert.formatted(4))).isOne();
    assertThat(world.writes).isOne();
    run(postgres, upsert.formatted(5));
    assertThat(world.writes).isEqualTo(2);
  }
}
