package dev.tidemark.flink.jdbc.tables;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One row, before and after a statement.
 *
 * @param deletes whether the row is gone. Both sides then hold its last values
 */
@SuppressWarnings("ArrayRecordComponent") // A change is known by its identity.
public record Change(
    Table table, @Nullable Object @Nullable [] before, @Nullable Object[] after, boolean deletes) {
  public boolean isIdle() {
    return !deletes && Arrays.deepEquals(before, after);
  }
}
