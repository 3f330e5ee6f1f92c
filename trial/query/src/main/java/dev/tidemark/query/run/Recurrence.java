package dev.tidemark.query.run;

import java.util.List;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * A step that one query has in several places, as when it joins a {@code WITH} to itself. Those
 * places read at different times, so the rows are computed once and wait on a tape.
 */
final class Recurrence {
  private final CommonStep widest;

  Recurrence(List<CommonStep> places) {
    widest =
        places
            .get(0)
            .reading(ImmutableBitSet.union(places.stream().map(each -> each.read).toList()));
  }

  void forEach(Shelf shelf, RowSink out) {
    Tape rows = shelf.recorded.get(this);
    if (rows == null && shelf.isRecording) {
      // A step inside one that recurs runs only once anyway.
      widest.forEach(shelf, out);
      return;
    } else if (rows == null) {
      rows = new Tape(shelf);
      shelf.isRecording = true;
      try {
        widest.forEach(shelf, rows::add);
      } finally {
        shelf.isRecording = false;
      }
      shelf.recorded.put(this, rows);
    }
    rows.forEach(out);
  }
}
