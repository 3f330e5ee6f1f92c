package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Commit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The widest reading of labels whose submitter did not say where the size begins. {@link Labels}
 * guesses narrowly, so that a newer commit supersedes an older. Where a wrong split would hide a
 * failure, drop a deployed size or refuse a mark, these count too.
 */
final class PossibleSizes {
  private PossibleSizes() {}

  /** The kept labels that may be other sizes of this one's commit, where that takes a guess. */
  static List<String> of(Rows rows, String pipeline, String label) {
    return candidates(rows, pipeline, revisionOf(rows, pipeline, label)).stream()
        .filter(other -> !other.equals(label))
        .filter(other -> isUnsaid(rows, pipeline, label) || isUnsaid(rows, pipeline, other))
        .filter(other -> mayBeSizes(rows, pipeline, label, other))
        .toList();
  }

  /** Empty unless all of them may be one commit. */
  static List<String> ofRevision(Rows rows, String pipeline, String revision) {
    List<String> labels = candidates(rows, pipeline, revision);
    return labels.stream().skip(1).allMatch(each -> mayBeSizes(rows, pipeline, labels.get(0), each))
        ? labels
        : List.of();
  }

  /** Bound or not, kept or not. */
  static List<String> everOf(Rows rows, String pipeline, String revision) {
    return Labels.beginningWith(rows, pipeline, revision).stream()
        .filter(
            label -> label.equals(revision) || revisionOf(rows, pipeline, label).equals(revision))
        .toList();
  }

  private static List<String> candidates(Rows rows, String pipeline, String revision) {
    return everOf(rows, pipeline, revision).stream()
        .filter(
            label -> Labels.haveRevisions(rows) && Labels.book(rows, pipeline, label).isPresent())
        .toList();
  }

  private static boolean isUnsaid(Rows rows, String pipeline, String label) {
    return label.contains(Commit.BEFORE_SIZE)
        && Labels.statedRevision(rows, pipeline, label).isEmpty();
  }

  private static String revisionOf(Rows rows, String pipeline, String label) {
    int at = label.lastIndexOf(Commit.BEFORE_SIZE);
    return Labels.statedRevision(rows, pipeline, label)
        .orElse(at < 0 ? label : label.substring(0, at));
  }

  /**
   * Two sizes have two specs. A name like a version, or a jar of another length, speaks against a
   * size, but only both together rule it out.
   */
  private static boolean mayBeSizes(Rows rows, String pipeline, String one, String other) {
    List<Commit> both =
        Stream.of(one, other).flatMap(label -> commit(rows, pipeline, label).stream()).toList();
    return both.size() == 2
        && !both.get(0).spec().equals(both.get(1).spec())
        && (Labels.revisionOf(rows, pipeline, one).equals(Labels.revisionOf(rows, pipeline, other))
            || Labels.haveEquallyLongJars(both.stream()));
  }

  private static Optional<Commit> commit(Rows rows, String pipeline, String label) {
    return Optional.ofNullable(Labels.holder(rows, pipeline, label))
        .map(id -> rows.get(Key.commit(id), Commit.class));
  }
}
