package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.jdbc.VisibleRows;
import dev.tidemark.flink.jdbc.tables.TableStore;
import java.sql.SQLException;
import java.util.Map;

/** A simulated server with a table for the output {@code t}. */
final class TestDatabase {
  final VisibleRows world = new VisibleRows();
  final Mysql mysql;

  TestDatabase(String definition) {
    mysql = new Mysql(new TableStore(Map.of("t", definition), Map.of()));
    mysql.store.mayDeleteFrom = output -> true;
  }

  /** Of a new task. */
  Session session(Map<String, String> settings) throws SQLException {
    return new Session(world.task(), mysql, settings);
  }

  StoredTable table() {
    return mysql.tables.get("t");
  }
}
