package dev.tidemark.flink.jdbc.postgres;

import static dev.tidemark.flink.jdbc.postgres.TestDatabase.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.sim.spi.StoreCall;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the store is told of the rows that PostgreSQL changes. */
class RowsTest {
  @Test
  void eachTypeIsReadAsTheOracleExpects() throws SQLException {
    String[][] cases = {
      {"numeric(12, 2)", "12345.67::float4", "12345.70"},
      {"float8", "10 / 60.0", "0.16666666666666666"},
      {"real", "0.1", "0.1"},
      {"numeric", "'NaN'", "\"NaN\""},
      {"boolean", "true", "true"},
      {"text", "E'a\"\\\\\\n\\u00e9'", "\"a\\\"\\\\\\né\""},
      {"bytea", "'\\x0001ff'", "\"AAH/\""},
      {"timestamptz", "date_trunc('week', to_timestamp(1700000000), 'UTC')", "1699833600000"},
      {"timestamp(0)", "'1970-01-01 00:00:59.9'", "60000"},
      {"date", "'2024-02-29'", "\"2024-02-29\""},
      {"time", "'00:00:01.5'", "1500"},
      {"jsonb", "'{\"a\":[1.50,\"}\"]}'::text::jsonb", "{\"a\": [1.50, \"}\"]}"},
      {"json", "'\"a\"'", "\"a\""},
      {"json", "'12'", "12"},
      {"timestamptz[]", "ARRAY[to_timestamp(1), NULL]", "[1000,null]"},
      {"cents", "7", "7"},
      {"int GENERATED ALWAYS AS (c15 * 2) STORED", "DEFAULT", "14"},
      {"int GENERATED ALWAYS AS (c1 * 60) VIRTUAL", "DEFAULT", "10"},
      {"int", "NULL", "null"}
    };
    List<String> columns = new ArrayList<>();
    List<String> values = new ArrayList<>();
    List<String> fields = new ArrayList<>();
    for (String[] each : cases) {
      String name = "c" + columns.size();
      columns.add(name + " " + each[0]);
      values.add(each[1]);
      fields.add("\"" + name + "\":" + each[2]);
    }
    TestDatabase database =
        new TestDatabase(
            "CREATE DOMAIN cents AS bigint; CREATE TABLE t (" + String.join(",", columns) + ")");

    run(database.connect(), "INSERT INTO t VALUES (" + String.join(",", values) + ")");

    assertThat(database.world.rows()).containsExactly("{" + String.join(",", fields) + "}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "INSERT INTO t VALUES (2, round(1.5::float8, 2)); 42883",
        "INSERT INTO t (`id`) VALUES (2); 42601",
        "INSERT INTO t VALUES (1, -1) ON CONFLICT DO NOTHING; 23514",
        "INSERT INTO t VALUES (1, NULL) ON CONFLICT DO NOTHING; 23502",
        "UPDATE t SET n = 2 WHERE id::text = 1::bigint; 42883"
      })
  void whatTheServerRefusesFailsInTheJob(String sql, String state) throws SQLException {
    TestDatabase database =
        TestDatabase.withColumns("id int PRIMARY KEY, n int NOT NULL CHECK (n > 0)");
    Connection connection = database.connect();
    run(connection, "INSERT INTO t VALUES (1, 1)");

    assertThatThrownBy(() -> run(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(state));
    assertThat(database.world.writes).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE id = 1",
        "MERGE INTO t USING (VALUES (1)) s(id) ON t.id = s.id WHEN MATCHED THEN DELETE"
      })
  void aDeleteIsAWrite_whichARollbackTakesBack_ifAJudgeKnowsDeletes(String delete)
      throws SQLException {
    TestDatabase database = TestDatabase.withColumns("id int PRIMARY KEY");
    database.store.mayDeleteFrom = output -> true;
    Connection connection = database.connect();
    run(connection, "INSERT INTO t VALUES (1)");
    connection.setAutoCommit(false);

    assertThat(run(connection, delete)).isOne();
    assertThat(database.world.writes).isEqualTo(2);
    assertThat(run(connection, delete)).isZero();
    connection.rollback();
    database.store.mayDeleteFrom = output -> false;
    assertThatThrownBy(() -> run(connection, delete)).hasMessageContaining("deletes a row of t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ON CONFLICT DO NOTHING", "ON CONFLICT (id) DO UPDATE SET n = 2"})
  void itIsToldIfOneOfAStatementsRowsIsNotAdded(String clause) throws SQLException {
    TestDatabase database = TestDatabase.withColumns("id int PRIMARY KEY, n int");
    List<String> told = new ArrayList<>();
    database.store.onNoRowAdded = told::add;
    Connection connection = database.connect();

    run(connection, "INSERT INTO t (id, n) VALUES (1, 1), (2, 1) " + clause);
    assertThat(told).isEmpty();
    run(connection, "INSERT INTO t (id, n) VALUES (3, 1), (2, 1) " + clause);
    assertThat(told).containsExactly("t");
  }

  @Test
  void aPartitionsColumnsMayHaveAnotherOrder() throws SQLException {
    TestDatabase database =
        new TestDatabase(
            """
            CREATE SCHEMA app; CREATE TABLE app.t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
            CREATE TABLE low (note text, id int NOT NULL); ALTER TABLE app.t ATTACH PARTITION low DEFAULT""");

    run(database.connect(), "INSERT INTO app.t VALUES (1, 'a') ON CONFLICT DO NOTHING");

    assertThat(database.world.rows()).containsExactly("{\"id\":1,\"note\":\"a\"}");
  }

  @Test
  void aCallOfTheTablesOwnRoutineIsAWrite() throws SQLException {
    TestDatabase database =
        new TestDatabase(
            """
            CREATE TABLE t (id int PRIMARY KEY);
            CREATE PROCEDURE put(n int) LANGUAGE sql AS $$ INSERT INTO t VALUES (n) $$;
            CREATE FUNCTION public.keep(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN CALL put(n); END $$""");
    Connection connection = database.connect();

    run(connection, "CALL put(?)", 1);
    run(connection, "SELECT keep(?)", 2);

    assertThat(database.world.rows()).containsExactly("{\"id\":1}", "{\"id\":2}");
    assertThat(database.world.calls).containsExactly(StoreCall.OVERWRITE, StoreCall.OVERWRITE);
  }

  @Test
  void anUpdateThatKeepsTheOldRowIsNoWrite_butARepeatIs() throws SQLException {
    TestDatabase database = TestDatabase.withColumns("id int PRIMARY KEY, n int");
    Connection connection = database.connect();
    String upsert =
        "INSERT INTO t VALUES (1, ?) ON CONFLICT (id) DO UPDATE SET n = GREATEST(t.n, EXCLUDED.n)";
    run(connection, upsert, 5);

    assertThat(run(connection, upsert, 4)).isOne();
    assertThat(database.world.writes).isOne();
    run(connection, upsert, 5);
    assertThat(database.world.writes).isEqualTo(2);
  }

  @Test
  void aBatchThatIsLargerThanTheSocketsBuffersKeepsEachRowsLineage() throws SQLException {
    TestDatabase database = TestDatabase.withColumns("id int PRIMARY KEY, note text");
    PreparedStatement insert = database.connect().prepareStatement("INSERT INTO t VALUES (?, ?)");
    Batches batches = database.postgres.batches;
    List<Long> lineages = new ArrayList<>();
    for (long id = 0; id < 300; id++) {
      database.task.setLineage(id);
      lineages.add(id);
      insert.setLong(1, id);
      insert.setString(2, "x".repeat(20_000));
      insert.addBatch();
      batches.add(insert, database.task);
    }

    batches.begin(batches.take(insert, database.task));
    insert.executeBatch();

    assertThat(database.world.lineages).isEqualTo(lineages);
  }
}
