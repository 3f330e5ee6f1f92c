package dev.tidemark.cli.trial;

import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.explain.shrink.CaseFile;
import dev.tidemark.explain.shrink.Neighbours;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.report.text.Style;
import dev.tidemark.report.text.VerdictText;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.verdict.Agreement;
import dev.tidemark.verdict.Json;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Divergence;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One trial to execute again, and the verdict that it must reproduce.
 *
 * @param saved null if no verdict of this seed was kept
 * @param gaps what a pass leaves open, beside what its trial knows of
 * @param jdk that of the saved verdict, if it is known
 */
public record Replay(
    Subject subject,
    long seed,
    @Nullable Verdict saved,
    List<Scope.Gap> gaps,
    @Nullable Integer jdk) {
  private static final List<String> FILES =
      List.of(
          "verdict.json",
          "trace.bin",
          "outputs.bin",
          "inputs.jsonl",
          "partitions.jsonl",
          "history.jsonl",
          "routes.jsonl",
          "outputs.jsonl",
          "uncommitted.jsonl",
          "stretches.jsonl",
          "spec.json",
          "timeline.json");

  public Replay(Subject subject, long seed, @Nullable SavedVerdict saved) {
    this(
        subject,
        seed,
        saved == null ? null : saved.verdict(),
        List.of(),
        saved == null ? null : saved.jdk());
  }

  /** What a replay found, and what it has to say about the comparison. */
  public record Result(Verdict verdict, String comparison, int exitCode) {
    public String text(List<String> sets) {
      return new VerdictText(Console.style()).whole(verdict, sets) + comparison;
    }
  }

  /** Everything comes from the cluster; the jars are put in the folder. */
  public static Replay fromCluster(ClusterClient client, String run, long seed, Path folder)
      throws IOException {
    RunStatus status = client.status(run);
    Subject subject = subjectOf(client, client.commit(status.commitId()), folder);
    return new Replay(subject, seed, client.verdict(run, seed));
  }

  /** A case on the jars and the spec that it was loaded with. The slot may run trials for it. */
  public static Replay ofCase(CaseFile saved, LoadedSpec loaded, Slot slot) {
    Subject subject = Subject.of(loaded);
    Neighbours.Trial trial =
        saved.trialOn(loaded.spec(), seed -> slot.lab(subject, seed), Console::note);
    return new Replay(
        Subject.of(new LoadedSpec(trial.spec(), loaded.jars())),
        trial.seed(),
        null,
        saved.gaps(),
        null);
  }

  /** A commit's spec and jars, which are put in the folder. */
  public static Subject subjectOf(ClusterClient client, Commit commit, Path folder)
      throws IOException {
    try (JarCache cache = JarCache.forClient(folder, client)) {
      return Subject.of(commit.spec(), cache.fetch(commit));
    }
  }

  /** Executes the trial in the slot, and keeps its files if there is a folder for them. */
  public Verdict execute(Slot slot, @Nullable Path out) throws IOException, InterruptedException {
    slot.open(subject);
    if (out == null) {
      return withGaps(slot.run(subject, seed));
    }
    for (String file : FILES) {
      Files.deleteIfExists(out.resolve(file));
    }
    Verdict verdict = slot.record(subject, seed, out);
    if (!Files.exists(out.resolve("verdict.json"))) {
      // The runner was stopped, or died.
      Json.MAPPER.writeValue(out.resolve("verdict.json").toFile(), verdict);
    }
    return withGaps(verdict);
  }

  private Verdict withGaps(Verdict verdict) {
    List<String> cells = new Scope(List.of(), gaps, null).cells();
    return cells.isEmpty() || verdict.outcome() != Outcome.PASS
        ? verdict
        : verdict.withCoverage(
            Stream.concat(verdict.coverage().stream(), cells.stream()).sorted().toList());
  }

  /** Whether there are saved digests to compare with. */
  boolean hasDigests() {
    return saved != null && saved.traceSha256() != null;
  }

  /** Compares with another execution of the seed; {@code whose} names it in the message. */
  public Result compare(Verdict verdict, Verdict other, String whose, Slot slot)
      throws IOException, InterruptedException {
    Style style = Console.style();
    Agreement agreement = Agreement.of(verdict, other);
    if (agreement == Agreement.NOT_COMPARABLE || verdict.traceSha256() == null) {
      String text = "Not compared: this replay is %s, and %s is %s.%n";
      return new Result(
          verdict,
          text.formatted(told(verdict), whose, told(other)),
          ExitCode.of(verdict.outcome().and(Outcome.INCONCLUSIVE)));
    }
    if (agreement == Agreement.SAME) {
      String missed = missedPins(verdict, style);
      return new Result(
          verdict,
          style.bold("Replayed exactly")
              + ": both digests equal those of "
              + whose
              + ".\n"
              + missed,
          missed.isEmpty() ? ExitCode.of(verdict.outcome()) : ExitCode.INCONCLUSIVE);
    }
    VerdictText lines = new VerdictText(style);
    return new Result(
        verdict,
        style.of(Outcome.FAIL, "DETERMINISM ALARM")
            + ": THIS REPLAY DIFFERS FROM "
            + whose
            + ", which has\n"
            + lines.line("outcome", other.outcome().toString())
            + lines.line("trace", other.traceSha256())
            + lines.line("outputs", other.outputSha256())
            + lines.line("where", Divergence.locate(slot, subject, seed))
            + otherJdk().map(why -> lines.line("JDK", why)).orElse(""),
        ExitCode.INCONCLUSIVE);
  }

  Optional<String> otherJdk() {
    int own = Runtime.version().feature();
    return Optional.ofNullable(jdk)
        .filter(other -> other != own)
        .map(
            other ->
                "This is JDK %d, but the verdict is from JDK %d. Their locale formats and zone rules differ, so set JAVA_HOME to that one."
                    .formatted(own, other));
  }

  /** A pass without the fault that was asked for says nothing about that fault. */
  public static String missedPins(Verdict verdict, Style style) {
    return verdict.scope().missedPins().stream()
        .filter(gap -> verdict.outcome() == Outcome.PASS)
        .map(
            gap ->
                style.of(Outcome.INCONCLUSIVE, "INCONCLUSIVE")
                    + "  "
                    + gap.what()
                    + ": "
                    + gap.why()
                    + ".\n")
        .collect(Collectors.joining());
  }

  private static String told(Verdict verdict) {
    boolean cutShort = verdict.outcome() == Outcome.FAIL && !verdict.ending().repeatable();
    return cutShort ? "a fail that was cut short" : verdict.outcome().toString();
  }
}
