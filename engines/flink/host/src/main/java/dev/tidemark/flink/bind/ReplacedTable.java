package dev.tidemark.flink.bind;

import java.util.List;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.jspecify.annotations.Nullable;

/** Holds the place of a script's sink in its plan, until a binding puts a stand-in there. */
public final class ReplacedTable<T> extends DiscardingSink<T> {
  private static final long serialVersionUID = 1;

  /** Writes the table's rows as JSON, and looks into them. */
  public interface Rows extends SerializationSchema<Object> {
    boolean retracts(Object row);

    @Nullable String text(Object row, int column);
  }

  public final String name;
  public final String connector;
  public final List<String> columns;
  public final List<String> primaryKey;

  /** Whether the query changes rows that it has written. */
  public final boolean updates;

  public final Rows rows;

  public ReplacedTable(
      String name,
      String connector,
      List<String> columns,
      List<String> primaryKey,
      boolean updates,
      Rows rows) {
    this.name = name;
    this.connector = connector;
    this.columns = columns;
    this.primaryKey = primaryKey;
    this.updates = updates;
    this.rows = rows;
  }
}
