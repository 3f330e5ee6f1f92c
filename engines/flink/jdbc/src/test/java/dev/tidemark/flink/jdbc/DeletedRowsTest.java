package dev.tidemark.flink.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No row leaves a table unseen. */
class DeletedRowsTest {
  private final VisibleRows world = new VisibleRows();
  private final Database database =
      new Database(
          Dialect.POSTGRESQL, Map.of("t", "CREATE TABLE t (id int PRIMARY KEY)"), all -> Set.of());
  private final Connection connection = new Session(world.task(), database).connection();

  static String[] deletes() {
    return new String[] {
      "DELETE FROM t WHERE id = 1",
      "MERGE INTO t USING (VALUES (1)) s(id) ON t.id = s.id WHEN MATCHED THEN DELETE"
    };
  }

  @ParameterizedTest
  @MethodSource("deletes")
  void aDeleteIsAWrite_whichARollbackTakesBack(String delete) throws SQLException {
    database.mayDeleteFrom = output -> true;
    run("INSERT INTO t VALUES (1)");
    connection.setAutoCommit(false);

    assertThat(run(delete)).isOne();
    assertThat(world.writes).isEqualTo(2);
    assertThat(run(delete)).isZero();
    connection.rollback();
    assertThat(run(delete)).isOne();
  }

  @ParameterizedTest
  @MethodSource("deletes")
  void whereNoJudgeKnowsDeletes_theTrialSaysSo(String delete) throws SQLException {
    run("INSERT INTO t VALUES (1)");

    assertThatThrownBy(() -> run(delete)).hasMessageContaining("deletes a row of t");
  }

  private int run(String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return statement.executeUpdate();
    }
  }
}
