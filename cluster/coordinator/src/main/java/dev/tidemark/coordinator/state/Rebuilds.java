package dev.tidemark.coordinator.state;

import dev.tidemark.protocol.jar.StampReaders;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.verdict.StampFiles;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * A rebuild with other stamps is tested on its label's first jars. That speaks for it only while no
 * trial reads an entry in which the two differ.
 */
final class Rebuilds {
  private Rebuilds() {}

  /** Refuses one that comes after such a trial. */
  static void requireUnread(Submission submission, String label, Book book) {
    Map<String, String> changed = Objects.requireNonNullElse(submission.restamped(), Map.of());
    for (String entry : StampFiles.readIn(book.cells())) {
      if (changed.containsKey(entry)) {
        throw new ApiException(
            ApiError.Code.CONFLICT,
            StampReaders.refusal(submission.pipeline(), label, entry, changed.get(entry)));
      }
    }
  }

  /** Has the run remember one that comes before. Returns whether the run has changed. */
  static boolean note(Submission submission, Run run) {
    Set<String> entries = new TreeSet<>(Objects.requireNonNullElse(run.restamped, List.of()));
    if (submission.restamped() == null || !entries.addAll(submission.restamped().keySet())) {
      return false;
    }
    run.restamped = List.copyOf(entries);
    return true;
  }

  /** An entry that differs in one of the run's rebuilds, and that these cells say was read. */
  static Optional<String> readAndChanged(Run run, Collection<String> cells) {
    return StampFiles.readIn(cells).stream()
        .filter(entry -> run.restamped != null && run.restamped.contains(entry))
        .findFirst();
  }
}
