package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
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
import java.util.stream.Stream;

/**
 * A rebuild with other stamps is tested on its label's first jars. That speaks for it only while no
 * trial reads an entry in which the two differ.
 */
final class Rebuilds {
  private Rebuilds() {}

  /** The entries that a commit's trials have opened so far. */
  static List<String> stampsReadBy(Rows rows, String commit) {
    Book book = rows.get(Key.book(commit), Book.class);
    return book == null ? List.of() : StampFiles.readIn(book.cells());
  }

  /**
   * Refuses one that comes after such a trial. That may be a trial of another size or label, if it
   * has a failure or an alarm which the first jars would hide.
   */
  static void requireUnread(Rows rows, Submission submission, String label, String commit) {
    Map<String, String> changed = submission.restamped();
    if (changed == null) {
      return;
    }
    List<String> read =
        Stream.concat(Stream.of(commit), Kin.spoilt(rows, commit))
            .flatMap(each -> stampsReadBy(rows, each).stream())
            .toList();
    for (String entry : read) {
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
