package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.Commit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Labels with equal content are bound to one stored commit, so they have one verdict for each seed,
 * and one lease.
 *
 * <p>Each label has runs of its own, so cancelling one leaves the others alone. Where another
 * label's run has ended with the answer, the new one is an <i>echo</i>: a plan and a pointer to
 * that run. The commit's book does not list echoes, so no verdict costs more for their number.
 */
final class Sharing {
  /** The commits of one content, oldest first. There are several if it was tried anew. */
  private record Commits(List<String> ids) {}

  private Sharing() {}

  /** All that a trial depends on but its seed. */
  private static byte[] key(String pipeline, String harness, String content) {
    return Key.content(Digests.of(List.of(pipeline, harness, content)));
  }

  /** Makes a new commit the one that later labels of its content share. */
  static void offer(Change change, String pipeline, String harness, String content, String commit) {
    List<String> ids = commitsOf(change, pipeline, harness, content);
    if (!ids.contains(commit)) {
      ids.add(commit);
      change.putJson(key(pipeline, harness, content), new Commits(ids));
    }
  }

  static List<String> commitsOf(Rows rows, String pipeline, String harness, String content) {
    Commits found = rows.get(key(pipeline, harness, content), Commits.class);
    return new ArrayList<>(found == null ? List.of() : found.ids);
  }

  /** Its runs under any label, without echoes. */
  static Stream<Run> runsOf(Rows rows, String commit) {
    Book book = rows.get(Key.book(commit), Book.class);
    return book == null ? Stream.empty() : load(rows, book.runs());
  }

  /**
   * The commit that a new label of this content shares, if any. A lack of heap or time is saved for
   * good, so a new label tries that content anew. So it does if the commit has used half of its
   * runs, and needs the rest for its own labels. Neither is a way to be rid of its {@link
   * KnownFailures}.
   */
  static @Nullable String find(Rows rows, String pipeline, String harness, String content) {
    String commit = null;
    for (String each : commitsOf(rows, pipeline, harness, content)) {
      commit = each;
      if ((runsOf(rows, each).anyMatch(Sharing::isSpoilt) || Findings.areUndecided(rows, each))
          && !(Labels.haveRevisions(rows) && isCrowded(rows, each))) {
        return each;
      }
    }
    if (commit == null || Labels.wasOnlyRefused(rows, commit) || isCrowded(rows, commit)) {
      return null;
    }
    return runsOf(rows, commit).anyMatch(run -> run.unfinished() > 0) ? null : commit;
  }

  private static boolean isSpoilt(Run run) {
    return run.failedSeed().isPresent() || run.tally.alarms.trials > 0;
  }

  private static boolean isCrowded(Rows rows, String commit) {
    Book book = rows.get(Key.book(commit), Book.class);
    return book != null && book.runs().size() >= Settings.load(rows).runsPerCommit() / 2;
  }

  /**
   * Lists the commits from before 0.7 that have failed, or still may, under their content. Their
   * passes stay unshared, since their digests may have been taken on trust.
   */
  static void offerOlderFailures(Change change) {
    byte[] books = Key.book("");
    change.scan(
        books,
        books,
        (key, value) -> {
          Book book = Documents.read(value, Book.class);
          List<Run> runs = load(change, book.runs()).toList();
          if (runs.stream().anyMatch(run -> run.running() || isSpoilt(run))) {
            offer(
                change,
                runs.get(0).plan.pipeline(),
                book.harness(),
                book.content(),
                Key.textOf(key));
          }
          return true;
        });
  }

  /** The label's runs of that commit, with its echoes, oldest first. */
  static List<Run> runsOf(Rows rows, Book book, String label) {
    List<Long> numbers = echoes(rows, Key.echoesOf(book.number(), label));
    numbers.addAll(book.runs());
    return load(rows, numbers)
        .filter(run -> run.plan.label().equals(label))
        .sorted(Comparator.comparingLong(run -> run.plan.number()))
        .toList();
  }

  /** Under any label, with its echoes, in no order. */
  static List<Long> numbersOfAllRuns(Rows rows, String commit) {
    Book book = Book.find(rows, commit);
    return book == null
        ? List.of()
        : Stream.concat(book.runs().stream(), echoes(rows, Key.echoesOf(book.number())).stream())
            .toList();
  }

  static void storeEcho(Change change, Run echo) {
    Plan plan = echo.plan;
    change.putJson(Key.run(plan.number()), echo);
    change.put(
        Key.then(Key.echoesOf(plan.commitNumber(), plan.label()), plan.number()), new byte[0]);
  }

  /** Ends the sharing of a commit that expires, and returns the numbers of its echoes. */
  static List<Long> withdraw(Change change, Commit commit, Book book) {
    byte[] key = key(commit.pipeline(), book.harness(), book.content());
    List<String> others = commitsOf(change, commit.pipeline(), book.harness(), book.content());
    others.remove(commit.id());
    if (others.isEmpty()) {
      change.delete(key);
    } else {
      change.putJson(key, new Commits(others));
    }
    Builds.leave(change, commit.id());
    change.deleteRange(Key.echoesOf(book.number()), Key.echoesOf(book.number() + 1));
    return echoes(change, Key.echoesOf(book.number()));
  }

  private static List<Long> echoes(Rows rows, byte[] prefix) {
    List<Long> numbers = new ArrayList<>();
    rows.scan(prefix, prefix, (key, nothing) -> numbers.add(Key.lastNumber(key)));
    return numbers;
  }

  /** A reader may meet a commit that is just expiring. */
  private static Stream<Run> load(Rows rows, List<Long> numbers) {
    return numbers.stream().map(number -> Run.load(rows, number)).filter(Objects::nonNull);
  }
}
