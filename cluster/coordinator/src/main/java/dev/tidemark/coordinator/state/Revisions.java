package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Label;
import dev.tidemark.protocol.message.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says which of a pipeline's labels are sizes of one revision. A label has a size only if a
 * submitter gave it one. Any other label is a whole name, whatever its text.
 */
sealed class Revisions permits GuessedRevisions {
  final Rows rows;
  final String pipeline;

  Revisions(Rows rows, String pipeline) {
    this.rows = rows;
    this.pipeline = pipeline;
  }

  /** Entries of the log from before cluster version 0.9 are applied by the rules of their day. */
  static Revisions of(Rows rows, String pipeline) {
    return Versions.load(rows).isAtLeast(ClusterVersion.V0_9)
        ? new Revisions(rows, pipeline)
        : new GuessedRevisions(rows, pipeline);
  }

  /** A submission with no size takes none away, so the order of submits does not matter. */
  void note(Change change, Submission submission) {
    submission
        .name()
        .filter(label -> label.size() != null)
        .ifPresent(label -> store(change, label.text(), label.revision()));
  }

  final void store(Change change, String label, String revision) {
    change.put(Key.revision(pipeline, label), revision.getBytes(UTF_8));
  }

  final Optional<String> stated(String label) {
    return Optional.ofNullable(rows.get(Key.revision(pipeline, label)))
        .map(text -> new String(text, UTF_8));
  }

  String revisionOf(String label) {
    return stated(label).orElse(label);
  }

  /** The revision itself, bound or not, and then the label of each of its sizes. */
  List<String> labelsOf(String revision) {
    return withSuffixes(revision).stream()
        .filter(label -> label.equals(revision) || revisionOf(label).equals(revision))
        .toList();
  }

  /** The name itself, and then each label whose text adds an "@" and more to it. */
  final List<String> withSuffixes(String name) {
    List<String> labels = new ArrayList<>(List.of(name));
    byte[] prefix = Key.label(pipeline, name + Label.BEFORE_SIZE);
    rows.scan(
        prefix,
        prefix,
        (key, commit) -> labels.add(Key.textOf(key).substring(pipeline.length() + 1)));
    return labels;
  }

  /** The labels of all sizes of a run's commit. Runs with no name are joined by their build. */
  final List<String> sizesOf(Plan run) {
    List<String> digests =
        Stream.concat(Stream.of(run.commit()), Builds.othersOf(rows, run.commit()).stream())
            .map(commit -> rows.get(Key.book(commit), Book.class))
            .filter(Objects::nonNull)
            .map(book -> CommitName.digestOf(book.content(), book.harness()))
            .distinct()
            .toList();
    return digests.contains(run.label()) ? digests : namedSizesOf(run);
  }

  List<String> namedSizesOf(Plan run) {
    return labelsOf(revisionOf(run.label()));
  }

  /** The labels that a deployment of this name may mark, the likeliest first. */
  List<String> toMark(String name) {
    return labelsOf(name);
  }

  /** The labels that may have answered an earlier request to mark this name. */
  List<String> everMarkedAs(String name) {
    return labelsOf(name);
  }

  /** The labels that do not expire while this one is deployed. */
  List<String> keptWith(String label) {
    return labelsOf(revisionOf(label));
  }
}
