package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.state.VerdictCodec;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.reuse.Questions;
import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Texts;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a worker's messages must satisfy. Nothing malformed may reach the log, where it would stop
 * every replica alike.
 */
final class WorkerRules {
  private static final int SLOTS = 4_096;
  private static final int HELD_TRIALS = 500_000;
  private static final int CELLS_PER_VERDICT = 4_000;
  private static final int NOTES = 200;
  private static final int TEXT_CHARACTERS = 8_000;
  private static final int FAULTS_KEPT = 200;

  private WorkerRules() {}

  static void check(WorkerInfo worker, List<TrialId> trials) {
    SubmissionRules.require(worker != null, "'worker' is missing");
    SubmissionRules.checkName("The worker's id", worker.id());
    SubmissionRules.checkName("The worker's machine", worker.machine());
    SubmissionRules.checkName("The worker's harness version", worker.harness());

    SubmissionRules.require(
        worker.slots() >= 1 && worker.slots() <= SLOTS,
        "A worker has from 1 to " + SLOTS + " slots");
    checkList("The worker's trials", trials, HELD_TRIALS);
    trials.forEach(trial -> SubmissionRules.checkName("A commit's id", trial.commit()));
  }

  static void check(Heartbeat heartbeat) {
    checkList("'running'", heartbeat.running(), SLOTS);
    check(heartbeat.worker(), heartbeat.waiting());
    check(heartbeat.worker(), heartbeat.running().stream().map(Heartbeat.Running::id).toList());
  }

  /** Returns the report with its overlong texts cut. */
  static Report check(Report report) {
    check(report.worker(), List.of());
    checkList("'results'", report.results(), Limits.RESULTS_PER_REPORT);
    checkList("'loaded'", report.loaded(), Limits.RESULTS_PER_REPORT);
    checkList("'problems'", report.problems(), Limits.RESULTS_PER_REPORT);
    return new Report(
        report.worker(),
        report.results().stream().map(WorkerRules::check).toList(),
        report.loaded().stream().map(WorkerRules::check).toList(),
        report.problems().stream()
            .map(
                p ->
                    new Report.Problem(
                        commit(p.commit()),
                        p.refused(),
                        cut(String.valueOf(p.message()), 8 * TEXT_CHARACTERS)))
            .toList());
  }

  private static Report.Loaded check(Report.Loaded loaded) {
    checkList("'notes'", loaded.notes(), Integer.MAX_VALUE);
    return new Report.Loaded(
        commit(loaded.commit()),
        loaded.notes().stream().limit(NOTES).map(note -> cut(note, TEXT_CHARACTERS)).toList());
  }

  private static Report.Result check(Report.Result result) {
    Integer jdk = result.jdk();
    SubmissionRules.require(
        jdk == null || (jdk > 0 && jdk <= Byte.MAX_VALUE),
        "'jdk' is not a feature release, such as 17");
    return new Report.Result(
        commit(result.commit()),
        check(result.verdict()),
        result.process(),
        Math.max(0, result.wallMillis()),
        cut(result.difference()),
        result.locating(),
        result.sharedRunner(),
        result.provisional(),
        jdk,
        usable(result.reads()));
  }

  /** A verdict is worth saving without its reads. */
  private static @Nullable Reads usable(@Nullable Reads reads) {
    boolean whole =
        reads != null
            && reads.asked() != null
            && reads.asked().size() <= Questions.MOST
            && reads.hosts() != null
            && reads.hosts().length() <= Limits.NAME_CHARACTERS
            && (reads.basis() == null || reads.basis().length() <= Limits.NAME_CHARACTERS);
    return whole ? reads : null;
  }

  private static Verdict check(Verdict verdict) {
    SubmissionRules.require(
        verdict != null && verdict.outcome() != null && verdict.checks() != null,
        "A verdict needs 'outcome' and 'checks'");
    List<Outcome> answers = VerdictCodec.answers(verdict.checks());
    checkList("A verdict's 'checks'", answers, answers.size());
    checkList("A verdict's 'findings'", verdict.findings(), 4 * FindingKind.values().length);
    checkList("A verdict's 'faults'", verdict.faults(), Integer.MAX_VALUE);
    checkList("A verdict's 'coverage'", verdict.coverage(), CELLS_PER_VERDICT);
    SubmissionRules.require(
        verdict.findings().stream().allMatch(f -> f.kind() != null), "A finding has no 'kind'");
    SubmissionRules.require(
        verdict.coverage().stream().allMatch(cell -> cell.length() <= TEXT_CHARACTERS),
        "A coverage cell's name is too long");
    if (verdict.outcome() == Outcome.PASS) {
      SubmissionRules.checkDigest(verdict.traceSha256());
      SubmissionRules.checkDigest(verdict.outputSha256());
      SubmissionRules.require(
          verdict.findings().isEmpty() && !answers.contains(Outcome.FAIL),
          "A pass cannot have a finding or a failed check");
      SubmissionRules.require(
          verdict.ending() == Ending.Kind.FINISHED, "A pass must have finished");
      return verdict;
    }
    return VerdictCodec.encode(verdict).length <= Limits.VERDICT_BYTES
        ? verdict
        : shortened(verdict);
  }

  /** A huge key or stack must not keep a failure from being saved; replay shows it whole. */
  private static Verdict shortened(Verdict v) {
    List<Finding> findings =
        v.findings().stream()
            .map(
                f ->
                    new Finding(
                        f.kind(),
                        f.count(),
                        f.atMillis(),
                        cut(String.valueOf(f.message()), TEXT_CHARACTERS),
                        cut(f.output()),
                        cut(f.key()),
                        f.window(),
                        cut(f.expected()),
                        cut(f.actual()),
                        cut(f.transaction()),
                        f.symptom(),
                        cut(f.event()),
                        cut(f.stage())))
            .toList();
    List<Happening> faults =
        v.faults().stream()
            .limit(FAULTS_KEPT)
            .map(
                h ->
                    new Happening(
                        h.atMillis(),
                        h.lane(),
                        h.kind(),
                        h.checkpoint(),
                        cut(String.valueOf(h.detail()), 500),
                        h.fault(),
                        null))
            .toList();
    return new Verdict(
        v.seed(),
        v.outcome(),
        v.traceSha256(),
        v.outputSha256(),
        v.checks(),
        findings,
        cut(v.reason()),
        faults,
        v.coverage(),
        v.ending());
  }

  private static String commit(String id) {
    SubmissionRules.checkName("A commit's id", id);
    return id;
  }

  static void checkList(String what, @Nullable List<?> list, int limit) {
    if (list == null || list.stream().anyMatch(Objects::isNull)) {
      throw new BadInputException(what + " is missing, or has a null in it");
    }
    SubmissionRules.limit(what, list.size(), limit, "items");
  }

  private static @Nullable String cut(@Nullable String text) {
    return text == null ? null : cut(text, TEXT_CHARACTERS);
  }

  private static String cut(String text, int characters) {
    return text.length() <= characters ? text : Texts.start(text, characters) + " [cut]";
  }
}
