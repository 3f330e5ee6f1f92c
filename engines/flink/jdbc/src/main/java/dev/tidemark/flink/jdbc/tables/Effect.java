package dev.tidemark.flink.jdbc.tables;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement did with one row, or with none.
 *
 * @param proposed the forms in which it tried to write the row, whatever came of them
 */
public record Effect(Table table, List<@Nullable Object[]> proposed, List<Change> changes) {
  public Effect(Table table) {
    this(table, new ArrayList<>(), new ArrayList<>());
  }

  boolean adds() {
    for (Change change : changes) {
      if (change.before() == null) {
        return true;
      }
    }
    return false;
  }

  public boolean isEmpty() {
    return proposed.isEmpty() && changes.isEmpty();
  }
}
