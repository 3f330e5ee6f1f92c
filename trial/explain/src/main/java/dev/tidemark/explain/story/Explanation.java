package dev.tidemark.explain.story;

import dev.tidemark.explain.evidence.Focus;
import dev.tidemark.explain.evidence.KeyHistory;
import dev.tidemark.explain.evidence.Lab;
import dev.tidemark.explain.shrink.Shrinker;
import dev.tidemark.explain.shrink.Shrunk;
import dev.tidemark.logs.chain.ChainVerdicts;
import dev.tidemark.logs.chain.ChainWords;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.Account;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Excerpt;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.JobMap;
import dev.tidemark.verdict.Section;
import dev.tidemark.verdict.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A shrunk trial, looked at closely, and the cause that it points to.
 *
 * @param evidence what further experiments showed
 */
public record Explanation(
    Shrunk shrunk, KeyHistory history, Cause cause, List<String> evidence, Culprit culprit) {

  public Explanation {
    culprit = Marks.fitting(cause, culprit, shrunk.finding().kind(), history);
  }

  /** Shrinks the spec's trial around one of its findings, and finds the cause in what is left. */
  public static Explanation of(
      Lab lab, Spec whole, Finding finding, Duration patience, Consumer<Shrunk> onProgress) {
    long startNanos = System.nanoTime();
    Shrunk shrunk =
        Shrinker.shrink(
            lab,
            whole,
            finding,
            () -> System.nanoTime() - startNanos > patience.toNanos(),
            onProgress);
    Spec spec = shrunk.spec();
    KeyHistory history = lab.examine(spec, Focus.of(shrunk.finding()));
    Finding small = shrunk.finding();
    Optional<String> restamped = Restamping.evidence(lab, spec, small.kind());
    if (restamped.isPresent()) {
      return new Explanation(
          shrunk, history, Cause.LOG_TIMESTAMP_USED, List.of(restamped.get()), Culprit.UNKNOWN);
    }
    Observations observed =
        new Observations(spec, small, history, new LabExperiments(lab, spec, small, history));
    List<String> evidence = new ArrayList<>(Facts.of(observed));
    Culprit culprit = shrunk.minimal() ? CulpritRules.of(observed) : Culprit.UNKNOWN;
    Optional<Cause> evident = CauseRules.evident(observed);
    if (evident.isPresent()) {
      return new Explanation(shrunk, history, evident.get(), evidence, culprit);
    }
    Optional<Cause> hazard = NeededHazard.of(lab, whole, spec, small.kind());
    if (hazard.isPresent()) {
      evidence.add(NeededHazard.evidence(hazard.get()));
      boolean shown = NeededHazard.isMishandled(hazard.get(), observed);
      return new Explanation(shrunk, history, hazard.get().onlyIf(shown), evidence, culprit);
    }
    Cause cause = shrunk.minimal() ? CauseRules.causeOf(observed) : Cause.UNKNOWN;
    if (spec.logs() != null && (cause == Cause.FIELDS_MISREAD || cause == Cause.WATERMARK_AHEAD)) {
      // The experiments that would single these out need other versions or partitions than a log
      // has.
      cause = Cause.UNKNOWN;
    } else if (cause == Cause.FIELDS_MISREAD) {
      Misreading misreading = Misreading.of(lab, spec);
      cause = misreading.cause(small);
      evidence.addAll(misreading.evidence());
    } else if (cause == Cause.WATERMARK_AHEAD) {
      Overtaking overtaking = Overtaking.of(lab, spec);
      cause = overtaking.cause();
      evidence.addAll(overtaking.evidence());
    }
    if (cause == Cause.UNKNOWN && observed.faultless() && small.kind() == FindingKind.WRONG_TOTAL) {
      cause =
          Cause.WRONG_LOGIC.onlyIf(
              culprit.name() != null && !observed.experiments().needsSeveralSubtasks());
    }
    return new Explanation(shrunk, history, cause, evidence, culprit);
  }

  /**
   * The story of a saved failure as it ran, and the cause and the timeline of its smallest case.
   *
   * @throws BadInputException if it does not run the same here
   */
  public static Account account(
      Lab lab, Spec last, Verdict saved, Duration patience, Consumer<Shrunk> onProgress) {
    Finding first = saved.findings().get(0);
    if (ChainWords.isAboutATopic(first)) {
      Cause cause = Cause.JOBS_DISAGREE_ON_A_TOPIC;
      Section conclusion =
          new Section("Cause: " + cause, List.of(cause.mistake(), "Cure: " + cause.cure()));
      return new Account(
          saved.seed(),
          cause.toString(),
          conclusion,
          List.of(),
          Excerpt.of(saved.faults(), first),
          null);
    }

    String job = ChainVerdicts.jobAtFault(saved).orElse(last.pipeline().name());
    Spec spec =
        last.chain().stream()
            .filter(each -> each.pipeline().name().equals(job))
            .findFirst()
            .orElse(last);
    Finding finding = ChainVerdicts.findingsOfOneJob(saved).get(0);
    KeyHistory history = lab.examine(spec, Focus.of(finding));
    if (!history.verdict().agreesWith(saved)) {
      throw new BadInputException("Here it differs from its saved verdict.");
    }
    Explanation found = of(lab, spec, finding, patience, onProgress);
    return new Account(
        saved.seed(),
        found.cause.toString(),
        found.conclusion(),
        found.story(history, finding),
        Excerpt.ofShrunk(found.history.timeline(), found.shrunk.finding()),
        found.history.wiring().isEmpty()
            ? null
            : new JobMap(
                found.history.wiring(),
                found.culprit.operators().stream().map(JobMap.Node::id).toList()));
  }

  /**
   * The story of the whole trial. A row with no key, as a query's, has no events and rows of its
   * own there, so the smallest case tells which bear on it.
   */
  public List<Section> story(KeyHistory whole, Finding finding) {
    return finding.key() != null || finding.output() == null || history.operators().isEmpty()
        ? Story.of(whole, finding)
        : Story.of(history, shrunk.finding()).stream()
            .map(part -> new Section(part.title() + Account.OF_THE_CASE, part.lines()))
            .toList();
  }

  /** The cause, the experiment behind it, and the cure. */
  public Section conclusion() {
    String faults =
        history.all(Happening.Kind.FAULT).stream()
            .map(fault -> fault.faultName() + " on " + fault.lane())
            .collect(Collectors.joining(", then "));
    List<String> lines = new ArrayList<>();
    lines.add(cause.mistake());
    lines.addAll(culprit.lines());
    lines.add(
        "The smallest case has %,d %s, and needs %s."
            .formatted(
                shrunk.events(),
                shrunk.events() == 1 ? "event" : "events",
                faults.isEmpty() ? "no fault" : "this: " + faults));
    lines.addAll(evidence);
    if (!shrunk.minimal()) {
      lines.add("Shrinking ran out of time or room, so some of that may not matter.");
    }
    lines.add((cause == Cause.UNKNOWN ? "Next: " : "Cure: ") + cause.cure());
    return new Section("Cause: " + cause, lines);
  }
}
