package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What changes about a commit. Its lists only grow.
 *
 * @param content the digest of its spec and its jars' content
 * @param usedAtAgeMillis the cluster's age when its last run was accepted, or its deployment ended
 * @param runs the numbers of its runs, under any label, but for the echoes of {@link Sharing}. The
 *     first echo of a lender's run is listed
 * @param cells the coverage names that its verdicts' bitmaps refer to
 */
record Book(
    long number,
    String content,
    String harness,
    long usedAtAgeMillis,
    List<Long> runs,
    List<String> cells,
    List<String> notes) {

  /** Null if the commit has expired. */
  static @Nullable Book find(Rows rows, String commit) {
    return rows.get(Key.book(commit), Book.class);
  }

  static Book of(Rows rows, String commit) {
    return Objects.requireNonNull(find(rows, commit));
  }

  /** Adds the cell if it is new. Returns -1 if there is no room for it. */
  int indexOf(String cell, Settings settings) {
    if (!cells.contains(cell) && cells.size() < settings.cells()) {
      cells.add(cell);
    }
    return cells.indexOf(cell);
  }

  Book usedAt(long ageMillis) {
    return new Book(number, content, harness, ageMillis, runs, cells, notes);
  }

  List<String> namesOf(BitSet coverage) {
    return coverage.stream().mapToObj(cells::get).sorted().toList();
  }
}
