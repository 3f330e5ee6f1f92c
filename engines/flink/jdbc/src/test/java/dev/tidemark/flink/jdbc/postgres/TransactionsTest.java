package dev.tidemark.flink.jdbc.postgres;

import static dev.tidemark.flink.jdbc.postgres.TestDatabase.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.StoreException;
import dev.tidemark.flink.jdbc.TestXid;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.Killed;
import dev.tidemark.sim.spi.StoreCall;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PSQLException;

/** The store shows what the server has committed, whatever befalls the requests. */
class TransactionsTest {
  private static final String UPSERT =
      "INSERT INTO t VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = t.n + EXCLUDED.n";

  private final TestDatabase database =
      TestDatabase.withColumns("id int PRIMARY KEY, n int CHECK (n % 7 <> 0)");
  private int branches;

  /** Each client has rows of its own, so that none waits. */
  @Test
  void afterEachRandomRequestTheStoreHasTheCommittedRows() throws Exception {
    database.store.mayDeleteFrom = output -> true;
    SplittableRandom random = new SplittableRandom(1);
    Backend reader = database.postgres.server.connect("trial", Map.of());
    XAConnection[] clients = {database.connectXa(), database.connectXa(), database.connectXa()};
    Connection[] connections = new Connection[clients.length];
    for (int step = 0; step < 1500; step++) {
      int client = random.nextInt(clients.length);
      if (connections[client] == null || connections[client].isClosed()) {
        clients[client] = database.connectXa();
        connections[client] = clients[client].getConnection();
      }
      if (random.nextInt(60) == 0) {
        boolean arrives = random.nextBoolean();
        database.world.nextCall = effect -> fail(arrives ? effect : () -> {});
      }
      try {
        act(random, clients[client], connections[client], 10 * client + random.nextInt(4));
      } catch (SQLException | XAException refused) {
        for (String id : List.copyOf(database.postgres.prepared.keySet())) {
          database.world.nextCall = Runnable::run;
          run(database.connect(), "COMMIT PREPARED '" + id + "'");
        }
      }

      assertThat(database.world.rows())
          .as("step %d", step)
          .containsExactlyInAnyOrderElementsOf(reader.query("SELECT to_json(t) FROM t"));
    }
    assertThat(database.world.calls).contains(StoreCall.values());
    reader.close();
  }

  private void act(SplittableRandom random, XAConnection client, Connection connection, int id)
      throws SQLException, XAException {
    switch (random.nextInt(9)) {
      case 0 -> connection.setAutoCommit(random.nextBoolean());
      case 1 -> connection.commit();
      case 2 -> connection.rollback();
      case 3 -> run(connection, "UPDATE t SET n = n + 1 WHERE id / 10 = ?", id / 10);
      case 4 -> run(connection, "INSERT INTO t VALUES (?, 1), (?, 2)", id + 4, id + 5);
      case 5 -> {
        try (PreparedStatement batch = connection.prepareStatement(UPSERT)) {
          for (int row = 0; row < 3; row++) {
            batch.setInt(1, id + row);
            batch.setInt(2, 1 + random.nextInt(6));
            batch.addBatch();
          }
          batch.executeBatch();
        }
      }
      case 6 -> {
        connection.setAutoCommit(true);
        Xid branch = new TestXid(++branches);
        XAResource resource = client.getXAResource();
        resource.start(branch, XAResource.TMNOFLAGS);
        run(connection, "INSERT INTO t VALUES (?, 1)", 1000 + branches);
        resource.end(branch, XAResource.TMSUCCESS);
        resource.prepare(branch);
        if (random.nextBoolean()) {
          resource.commit(branch, false);
        } else {
          resource.rollback(branch);
        }
      }
      default -> run(connection, UPSERT, id, 1 + random.nextInt(6));
    }
  }

  private static void fail(Runnable effect) {
    effect.run();
    throw new StoreException(StoreException.Reason.TIMED_OUT, "as the test asked");
  }

  @Test
  void aRefusedRequestBreaksItsConnectionForGood() throws SQLException {
    Connection connection = database.connect();
    connection.setAutoCommit(false);
    run(connection, UPSERT, 1, 1);
    database.world.nextCall = effect -> fail(() -> {});

    assertThatThrownBy(connection::commit).isInstanceOf(PSQLException.class);

    assertThat(connection.isClosed()).isTrue();
    run(database.connect(), UPSERT, 1, 2);
    assertThat(database.world.rows()).containsExactly("{\"id\":1,\"n\":2}");
  }

  @Test
  void aWriteLandsAfterItsTaskHasDiedAndClosedItsConnection() throws SQLException {
    Connection connection = database.connect();
    List<Runnable> late = new ArrayList<>();
    database.world.nextCall =
        effect -> {
          late.add(effect);
          throw new Killed();
        };
    assertThatThrownBy(() -> run(connection, UPSERT, 1, 1)).isInstanceOf(Killed.class);
    connection.close();
    run(database.connect(), UPSERT, 1, 2);

    late.get(0).run();

    assertThat(database.world.rows()).containsExactly("{\"id\":1,\"n\":3}");
  }

  @Test
  void anOpenTransactionEndsWithItsProcess_andAPreparedOneDoesNot() throws Exception {
    Connection open = database.connect();
    open.setAutoCommit(false);
    run(open, UPSERT, 1, 1);
    prepareInsert(2);
    database.world.restart();
    database.task = database.world.task();

    prepareInsert(1);
    assertThatThrownBy(() -> prepareInsert(2))
        .isInstanceOf(EngineFailure.class)
        .hasMessageContaining("from before a restart");
  }

  @Test
  void anInsertThatWouldDoNothingWaitsForAnotherTasksRow() throws Exception {
    prepareInsert(1);
    database.task = database.world.task();

    assertThatThrownBy(() -> prepareInsert(1))
        .isInstanceOf(EngineFailure.class)
        .hasMessageContaining("would wait");
    assertThat(database.world.deadlocks).isEmpty();
  }

  @Test
  void aTaskThatCommitsItsOwnTransactionsDeadlocksOnTheirRows() throws Exception {
    database.store.mayHaveCommitters = true;
    Xid first = prepareInsert(1);
    database.connectXa().getXAResource().commit(first, false);
    prepareInsert(2);

    assertThatThrownBy(() -> prepareInsert(2)).isInstanceOf(SQLException.class);
    assertThat(database.world.deadlocks).singleElement().asString().contains("a row of t");
  }

  private Xid prepareInsert(int id) throws SQLException, XAException {
    XAConnection client = database.connectXa();
    Connection connection = client.getConnection();
    Xid branch = new TestXid(++branches);
    client.getXAResource().start(branch, XAResource.TMNOFLAGS);
    run(connection, "INSERT INTO t VALUES (?, 1) ON CONFLICT (id) DO NOTHING", id);
    client.getXAResource().end(branch, XAResource.TMSUCCESS);
    client.getXAResource().prepare(branch);
    return branch;
  }
}
