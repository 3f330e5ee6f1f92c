package dev.tidemark.flink.jdbc.postgres;

import static dev.tidemark.flink.jdbc.postgres.TestDatabase.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.StoreException;
import dev.tidemark.sim.spi.EngineFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a job could learn from the server follows the seed, or is refused by name. */
class ReplayTest {
  private static final String EVERYTHING =
      """
      CREATE EXTENSION "uuid-ossp";
      CREATE TABLE t (id serial, a uuid DEFAULT gen_random_uuid(), b uuid DEFAULT uuid_generate_v4(),
        chance float8 DEFAULT random(), rank bigint)""";

  private static List<String> rowsOf(long seed) throws SQLException {
    TestDatabase database = new TestDatabase(EVERYTHING, seed, Map.of());
    Connection connection = database.connect();
    run(connection, "INSERT INTO t (rank) SELECT 0 FROM generate_series(1, 500)");
    for (int round = 0; round < 5; round++) {
      run(connection, "UPDATE t SET chance = random() WHERE chance < 0.5");
    }
    run(
        connection,
        "UPDATE t SET rank = n FROM (SELECT id, row_number() OVER () n FROM t) s WHERE s.id = t.id");
    // It is left for the next execution to clear away.
    connection.setAutoCommit(false);
    run(connection, "UPDATE t SET rank = 0");
    run(connection, "PREPARE TRANSACTION 'left'");
    return database.world.rows();
  }

  @Test
  void chanceSequencesAndTheOrderOfAScanFollowTheSeed() throws SQLException {
    List<String> first = rowsOf(1);

    assertThat(rowsOf(2)).doesNotContainAnyElementsOf(first);
    assertThat(rowsOf(1)).hasSize(500).isEqualTo(first);
  }

  @Test
  void everyClockIsTheSimulators() throws SQLException {
    TestDatabase database =
        new TestDatabase(
            """
            CREATE TABLE t (id int, a timestamptz DEFAULT CURRENT_TIMESTAMP, b timestamptz, c timestamptz, d timestamptz, e text);
            CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.d = current_timestamp(0); RETURN NEW; END $$;
            CREATE TRIGGER touch BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION touch()""");
    Connection connection = database.connect();
    connection.setAutoCommit(false);
    database.world.epochMillis = 1_700_000_000_600L;
    run(connection, "UPDATE t SET id = 0");
    database.world.epochMillis += 5;

    run(
        connection,
        "INSERT INTO t (id, b, c, e) VALUES (1, pg_catalog.now(), clock_timestamp(), 'current_date ' || extract(year FROM CURRENT_DATE))");
    connection.commit();

    assertThat(database.world.rows())
        .containsExactly(
            "{\"id\":1,\"a\":1700000000600,\"b\":1700000000600,\"c\":1700000000605,\"d\":1700000001000,\"e\":\"current_date 2023\"}");
  }

  @Test
  void noTwoTransactionsShareATime() throws SQLException {
    TestDatabase database = TestDatabase.withColumns("id int, at timestamptz DEFAULT now() UNIQUE");
    Connection connection = database.connect();
    run(connection, "INSERT INTO t VALUES (1)");
    run(connection, "INSERT INTO t VALUES (2)");
    assertThat(database.world.rows()).hasSize(2);
  }

  @Test
  void aConnectionBreaksInSilenceOrAsAServerIsStopped() throws SQLException {
    TestDatabase database = TestDatabase.withColumns("id int");
    for (String state : new String[] {"57P01", "08006"}) {
      Connection connection = database.connect();
      database.world.nextCall =
          request -> {
            throw new StoreException(StoreException.Reason.REFUSED, "away");
          };
      assertThatThrownBy(() -> run(connection, "INSERT INTO t VALUES (1)"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
      assertThat(connection.isClosed()).isTrue();
      database.world.epochMillis++;
    }
  }

  @Test
  void theRestIsRefusedByName() throws SQLException {
    TestDatabase database = TestDatabase.withColumns("v text");
    String[][] cases = {
      {"INSERT INTO t VALUES (timeofday())", "function timeofday"},
      {"INSERT INTO t VALUES (uuidv7())", "function uuidv7"},
      {"INSERT INTO t VALUES (txid_current())", "function txid_current"},
      {"INSERT INTO t VALUES (age(timestamp '2020-01-01'))", "function age"},
      {"INSERT INTO t VALUES (pg_sleep(1))", "function pg_sleep"},
      {"INSERT INTO t SELECT pid FROM pg_stat_activity", "function pg_stat_get_activity"},
      {"INSERT INTO t VALUES ('Now'::timestamp)", "'Now'"},
      {"INSERT INTO t VALUES ('now()'::timestamp)", "'now()'"},
      {"INSERT INTO t VALUES ('08:00 today'::timestamp)", "'08:00 today'"},
      {"INSERT INTO t VALUES (?::timestamp)", "parameter 'today 08:00'"},
      {"INSERT INTO t SELECT oid FROM pg_class WHERE relname = 't'", "the catalog"},
      {"UPDATE t SET v = xmin", "xmin"},
      {"SELECT * FROM public.t", "a query of an output's table"},
      {"INSERT INTO other VALUES (1)", "not one of pipeline.tables"},
      {"INSERT INTO t SELECT v FROM other", "what pipeline.tables lacks"},
      {"INSERT INTO t VALUES (IFNULL(1, 2))", "lacks (function ifnull"},
      {"CALL other()", "a procedure that"},
      {"CREATE TABLE IF NOT EXISTS other (n int)", "Add it to pipeline.tables"},
      {"TRUNCATE t", "truncate. Define tables"},
      {"ROLLBACK TO SAVEPOINT a", "rollback to"},
      {"SET client_min_messages = error", "setting client_min_messages"}
    };
    for (String[] each : cases) {
      Object[] parameters = each[0].contains("?") ? new Object[] {"today 08:00"} : new Object[0];
      assertThatThrownBy(() -> run(database.connect(), each[0], parameters), each[0])
          .isInstanceOf(EngineFailure.class)
          .hasMessageContaining(each[1]);
    }
    run(database.connect(), "INSERT INTO t VALUES (? || ' xmin') RETURNING xmax = 0", "now");
    assertThat(database.world.rows()).containsExactly("{\"v\":\"now xmin\"}");
  }

  @Test
  void aSinkMaySetUpItsConnection_andItsTimeOutCountsNoRealTime() throws SQLException {
    TestDatabase database = TestDatabase.withColumns("statement_timeout int");
    Connection connection = database.connect();

    run(connection, "CREATE TABLE IF NOT EXISTS t (n int); SET statement_timeout = '1ms'");
    run(connection, "INSERT INTO t SELECT count(*) FROM generate_series(1, 200000)");
    run(connection, "UPDATE t SET statement_timeout = statement_timeout");

    assertThat(database.world.rows()).containsExactly("{\"statement_timeout\":200000}");
  }

  @Test
  void whatMakesACommitLessDurableIsASettingToBeAssumed() throws SQLException {
    TestDatabase database = new TestDatabase("CREATE UNLOGGED TABLE t (n int)");
    Connection connection = database.connect();
    run(connection, "SET synchronous_commit TO on");
    assertThat(database.store.settings).containsOnlyKeys("unlogged");

    run(connection, "SET LOCAL synchronous_commit = 'off'");
    run(connection, "SET synchronous_commit = on");

    assertThat(database.store.settings).containsEntry("synchronous_commit", "off");
  }

  @Test
  void aDefinitionThatIsWrongNamesItsPlace() {
    assertThatThrownBy(() -> TestDatabase.withColumns("id datetime"))
        .hasMessage("pipeline.tables.t: type \"datetime\" does not exist");
    assertThatThrownBy(() -> new TestDatabase("CREATE TABLE a (n int); CREATE TABLE b (n int)"))
        .hasMessageContaining("exactly one table");
  }
}
