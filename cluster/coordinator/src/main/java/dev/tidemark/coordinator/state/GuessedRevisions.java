package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Label;
import dev.tidemark.protocol.message.Submission;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How releases up to 0.8 split a label whose submitter had not said where its size begins. These
 * guesses decided which runs were cancelled, which label was marked and what expired. A log of
 * those releases must be applied as it was, so nothing here may change, and nothing newer uses it.
 */
final class GuessedRevisions extends Revisions {
  private static final Pattern VERSION_OR_DIGEST = Pattern.compile("v?\\d+([.+-].*)?|[0-9a-f]{7,}");

  GuessedRevisions(Rows rows, String pipeline) {
    super(rows, pipeline);
  }

  @Override
  void note(Change change, Submission submission) {
    String label = submission.label();
    Submission.Build build = submission.build();
    if (label == null || build == null || !label.contains(Label.BEFORE_SIZE)) {
      return;
    }
    String revision = Objects.requireNonNullElse(build.revision(), narrowGuess(label));
    if (label.equals(revision) || label.startsWith(revision + Label.BEFORE_SIZE)) {
      store(change, label, revision);
    }
  }

  @Override
  String revisionOf(String label) {
    return stated(label).orElseGet(() -> narrowGuess(label));
  }

  @Override
  List<String> labelsOf(String revision) {
    return Labels.haveRevisions(rows) ? super.labelsOf(revision) : withSuffixes(revision);
  }

  @Override
  List<String> namedSizesOf(Plan run) {
    return super.namedSizesOf(run).stream()
        .filter(label -> label.equals(run.label()) || mayBeOneCommit(run, label))
        .toList();
  }

  @Override
  List<String> toMark(String name) {
    List<String> wide = keptOfWideGuess(name);
    boolean one = wide.stream().skip(1).allMatch(each -> mayBeSizes(wide.get(0), each));
    return Stream.concat(labelsOf(name).stream(), one ? wide.stream() : Stream.empty()).toList();
  }

  @Override
  List<String> everMarkedAs(String name) {
    return withSuffixes(name).stream()
        .filter(label -> label.equals(name) || wideGuess(label).equals(name))
        .toList();
  }

  @Override
  List<String> keptWith(String label) {
    Stream<String> possible =
        keptOfWideGuess(wideGuess(label)).stream()
            .filter(other -> !other.equals(label))
            .filter(other -> isUnsaid(label) || isUnsaid(other))
            .filter(other -> mayBeSizes(label, other));
    return Stream.concat(super.keptWith(label).stream(), possible).toList();
  }

  private static String narrowGuess(String label) {
    int at = label.lastIndexOf(Label.BEFORE_SIZE);
    return at < 0 || VERSION_OR_DIGEST.matcher(label.substring(at + 1)).matches()
        ? label
        : label.substring(0, at);
  }

  private String wideGuess(String label) {
    int at = label.lastIndexOf(Label.BEFORE_SIZE);
    return stated(label).orElse(at < 0 ? label : label.substring(0, at));
  }

  private List<String> keptOfWideGuess(String revision) {
    return everMarkedAs(revision).stream()
        .filter(
            label -> Labels.haveRevisions(rows) && Labels.book(rows, pipeline, label).isPresent())
        .toList();
  }

  private boolean isUnsaid(String label) {
    return label.contains(Label.BEFORE_SIZE) && stated(label).isEmpty();
  }

  private boolean isSplitByAGuess(String label) {
    return !narrowGuess(label).equals(label) && stated(label).isEmpty();
  }

  private boolean mayBeOneCommit(Plan run, String label) {
    return (!isSplitByAGuess(run.label()) && !isSplitByAGuess(label))
        || haveEquallyLongJars(
            Stream.concat(
                Stream.ofNullable(rows.get(Key.commit(run.commit()), Commit.class)),
                commitOf(label).stream()));
  }

  private boolean mayBeSizes(String one, String other) {
    List<Commit> both = Stream.of(one, other).flatMap(label -> commitOf(label).stream()).toList();
    return both.size() == 2
        && !both.get(0).spec().equals(both.get(1).spec())
        && (revisionOf(one).equals(revisionOf(other)) || haveEquallyLongJars(both.stream()));
  }

  private static boolean haveEquallyLongJars(Stream<Commit> commits) {
    return commits
            .map(commit -> commit.jars().stream().findFirst().map(Jar::unpackedBytes))
            .distinct()
            .count()
        < 2;
  }

  private Optional<Commit> commitOf(String label) {
    return Optional.ofNullable(Labels.holder(rows, pipeline, label))
        .map(id -> rows.get(Key.commit(id), Commit.class));
  }
}
