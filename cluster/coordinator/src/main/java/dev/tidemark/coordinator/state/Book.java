package dev.tidemark.coordinator.state;

import java.util.BitSet;
import java.util.List;

/**
 * What changes about a commit. Its lists only grow.
 *
 * @param content the digest of its spec and its jars' content
 * @param usedAtAgeMillis the cluster's age when its last run was accepted, or its deployment ended
 * @param runs the numbers of its runs, under any label, but for the echoes of {@link Sharing}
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

  Book usedAt(long ageMillis) {
    return new Book(number, content, harness, ageMillis, runs, cells, notes);
  }

  List<String> namesOf(BitSet coverage) {
    return coverage.stream().mapToObj(cells::get).sorted().toList();
  }
}
