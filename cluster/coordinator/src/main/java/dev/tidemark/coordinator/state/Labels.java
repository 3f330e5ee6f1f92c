package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.RunStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A label is bound to one commit so that it never has two verdicts for a seed. A commit that the
 * workers only ever refused has none, so it gives its label up to the mended content. It keeps its
 * runs, and from then on takes no verdict.
 */
final class Labels {
  private Labels() {}

  /** The id of the commit that holds the label. */
  static @Nullable String holder(Rows rows, String pipeline, String label) {
    byte[] bound = rows.get(Key.label(pipeline, label));
    return bound == null ? null : new String(bound, UTF_8);
  }

  /** The label itself, or if only sizes of it have run, the first of those that is still kept. */
  static String atAnySize(Rows rows, String pipeline, String label) {
    List<String> labels = new ArrayList<>(List.of(label));
    byte[] sizes = Key.label(pipeline, label + Commit.BEFORE_SIZE);
    rows.scan(
        sizes,
        sizes,
        (key, commit) -> labels.add(Key.textOf(key).substring(pipeline.length() + 1)));
    for (String each : labels) {
      String commit = holder(rows, pipeline, each);
      if (commit != null && rows.get(Key.book(commit)) != null && !wasOnlyRefused(rows, commit)) {
        return each;
      }
    }
    return label;
  }

  static boolean wasOnlyRefused(Rows rows, @Nullable String commit) {
    Book book = commit == null ? null : rows.get(Key.book(commit), Book.class);
    return book != null
        && book.runs().stream()
            .map(number -> requireNonNull(Run.load(rows, number)))
            .allMatch(run -> run.state == RunStatus.State.REFUSED && run.saved() == 0);
  }

  static boolean wasGivenUp(Rows rows, Run run) {
    return run.state == RunStatus.State.REFUSED
        && !run.plan.commit().equals(holder(rows, run.plan.pipeline(), run.plan.label()));
  }
}
