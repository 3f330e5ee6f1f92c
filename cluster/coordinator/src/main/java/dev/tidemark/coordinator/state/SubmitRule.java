package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds a label to its content, as {@link Labels} allows, and finds or makes the run that is asked
 * for.
 */
final class SubmitRule {
  private final Change change;
  private final Effects effects;
  private final Command.Submit command;
  private final Submission submission;
  private final Counters counters;
  private final Settings settings;
  private final CommitName name;
  private final String content;
  private final String label;

  /** Null for the commands of releases before 0.6.0, which are applied as they were then. */
  private final Command.@Nullable Accept accept;

  SubmitRule(Change change, Effects effects, Command.Submit command) {
    this(change, effects, command, null);
  }

  SubmitRule(Change change, Effects effects, Command.Accept accept) {
    this(change, effects, accept.submit(), accept);
  }

  private SubmitRule(
      Change change, Effects effects, Command.Submit command, Command.@Nullable Accept accept) {
    this.accept = accept;
    this.change = change;
    this.effects = effects;
    this.command = command;
    submission = command.submission();
    counters = Counters.load(change);
    settings = Settings.load(change);
    name = CommitName.of(submission);
    content = name.content();
    label = name.label();
  }

  /** Returns the run's id. A refusal is thrown, and the change is then not written. */
  String apply(boolean mayRebind) {
    String id = accept == null ? null : submission.id();
    Book book = id == null ? null : change.get(Key.book(name.id()), Book.class);
    if (id != null && book != null) {
      String answered = change.get(Key.submission(book.number(), id), String.class);
      if (answered != null) {
        return answered;
      }
    }
    Plan plan = findOrBegin(mayRebind).plan;
    if (id != null) {
      change.putJson(Key.submission(plan.commitNumber(), id), plan.id());
    }
    return plan.id();
  }

  private Run findOrBegin(boolean mayRebind) {
    String commit = name.id();
    String holder = Labels.holder(change, submission.pipeline(), label);
    Book book =
        holder == null || (mayRebind && Labels.wasOnlyRefused(change, holder))
            ? bind(commit)
            : bookOf(holder);
    Long chosen = submission.options().firstSeed();
    long firstSeed = chosen != null ? chosen : defaultFirstSeed(book);
    for (int i = book.runs().size() - 1; i >= 0; i--) {
      Run run = requireNonNull(Run.load(change, book.runs().get(i)));
      if (answers(run, firstSeed)) {
        if (accept != null) {
          cancelSuperseded(run.plan);
        }
        return run;
      }
    }
    return begin(commit, book, firstSeed);
  }

  /**
   * A hash of the commit, lowered to a seed without shortcuts so that the shortest run has one. A
   * commit keeps what it had. In the log, a submit before the members' first agreement is not
   * lowered.
   */
  private long defaultFirstSeed(Book book) {
    for (long number : book.runs()) {
      Plan earlier = requireNonNull(Run.load(change, number)).plan;
      if (earlier.options().firstSeed() == null) {
        return earlier.seeds().first();
      }
    }
    boolean agreed = Versions.hasAgreed(change, "agree-1");
    return agreed ? name.hash() - name.hash() % settings.seedPeriod() : name.hash();
  }

  private Book bookOf(String commit) {
    Book book = change.get(Key.book(commit), Book.class);
    if (book == null) {
      throw refusal(ApiError.Code.EXPIRED, "has expired, and a commit never gets second verdicts");
    }
    if (!book.content().equals(content)) {
      Commit first = requireNonNull(change.get(Key.commit(commit), Commit.class));
      String what = first.spec().equals(submission.spec()) ? "other jars" : "another spec";
      if (!first.spec().equals(submission.spec()) && !book.harness().equals(submission.harness())) {
        what =
            "harness %s, which may write the same spec otherwise; only that release's command can add to it"
                .formatted(book.harness());
      }
      throw refusal(ApiError.Code.CONFLICT, "was first submitted with " + what);
    }
    return book;
  }

  private ApiException refusal(ApiError.Code code, String why) {
    return new ApiException(
        code,
        "Commit '%s' of pipeline '%s' %s. Give this one a new label with --commit."
            .formatted(label, submission.pipeline(), why));
  }

  private Book bind(String id) {
    Settings.requireVouched(change, command.epoch(), "The jars must be checked again");
    change.put(Key.label(submission.pipeline(), label), id.getBytes(UTF_8));
    Book refused = change.get(Key.book(id), Book.class);
    if (refused != null) {
      return refused;
    }
    change.putJson(
        Key.commit(id),
        new Commit(
            id,
            submission.pipeline(),
            label,
            submission.harness(),
            submission.spec(),
            submission.jars()));
    effects.chunks().addAll(Jar.digests(submission.jars()));
    effects.chunks().forEach(sha256 -> RetentionRule.addUsers(change, sha256, 1));
    return new Book(
        counters.commits() + 1,
        content,
        submission.harness(),
        counters.ageMillis(),
        new ArrayList<>(),
        List.of(),
        List.of());
  }

  /** Whether an earlier run does all that this submission asks. */
  private boolean answers(Run run, long firstSeed) {
    RunOptions asked = submission.options();
    RunOptions had = run.plan.options();
    boolean stands =
        switch (run.state) {
          case COMPLETE -> true;
          case RUNNING, FAILED_FAST -> asked.failFast() || !had.failFast();
          case CANCELLED, ABANDONED, REFUSED -> false;
        };
    // Otherwise the next commit of one branch would cancel the gate of another.
    boolean sharable =
        accept == null || !run.running() || Objects.equals(had.supersedes(), asked.supersedes());
    boolean soonEnough = !run.running() || !had.background() || asked.background();
    return stands
        && sharable
        && soonEnough
        && run.plan.seeds().first() == firstSeed
        && had.trials() == asked.trials()
        && had.failedSeedsFirst() == asked.failedSeedsFirst()
        && had.recheck() >= asked.recheck();
  }

  private Run begin(String commit, Book book, long firstSeed) {
    if (book.runs().size() >= settings.runsPerCommit()) {
      throw refusal(
          ApiError.Code.CONFLICT, "has " + settings.runsPerCommit() + " runs, which is the limit");
    }
    RunOptions options = submission.options();
    History history = History.load(change, submission.pipeline());
    Seeds range = new Seeds(firstSeed, options.trials(), List.of());
    List<Long> extras =
        history.failedSeeds().stream()
            .filter(seed -> options.failedSeedsFirst() && range.indexOf(seed) < 0)
            .toList();
    long number = counters.runs() + 1;
    Run run =
        new Run(
            new Plan(
                number,
                submission.pipeline(),
                label,
                commit,
                book.number(),
                book.harness(),
                new Seeds(firstSeed, options.trials(), extras),
                options,
                command.nowMillis(),
                submission.uploadMillis()));
    run.countSlice(change, accept == null ? Long.MAX_VALUE : accept.sliceBytes(), saved -> {});
    if (run.remaining() > 0 && !book.harness().equals(submission.harness())) {
      run.reason =
          "The commit began on harness version %s and stays on it. To use %s, give it a new label with --commit."
              .formatted(book.harness(), submission.harness());
    }
    change.put(Key.activeRun(number), new byte[0]);
    change.put(Key.then(Key.runsOf(submission.pipeline()), number), new byte[0]);
    run.store(change, command.nowMillis());
    effects.runs().add(run);

    book.runs().add(number);
    RetentionRule.renew(change, commit, book);
    change.putJson(Key.pipeline(submission.pipeline()), history);
    change.putJson(
        Key.counters(),
        new Counters(
            Math.max(counters.commits(), book.number()),
            number,
            counters.epoch(),
            counters.ageMillis()));
    cancelSuperseded(run.plan);
    return run;
  }

  private void cancelSuperseded(Plan newer) {
    String supersedes = submission.options().supersedes();
    if (supersedes == null) {
      return;
    }
    change.scan(
        Key.activeRuns(),
        Key.activeRuns(),
        (key, nothing) -> {
          Run older = requireNonNull(Run.load(change, Key.lastNumber(key)));
          if (older.plan.pipeline().equals(newer.pipeline())
              && older.plan.commitNumber() != newer.commitNumber()
              && supersedes.equals(older.plan.options().supersedes())) {
            older.end(
                RunStatus.State.CANCELLED,
                "Superseded by commit '" + newer.label() + "', run " + newer.id(),
                command.nowMillis());
            older.store(change, command.nowMillis());
            effects.runs().add(older);
          }
          return true;
        });
  }
}
