package dev.tidemark.cli.explain;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.RunnerOptions;
import dev.tidemark.cli.support.Scratch;
import dev.tidemark.cli.trial.Replay;
import dev.tidemark.cli.trial.TrialOptions;
import dev.tidemark.logs.chain.ChainVerdicts;
import dev.tidemark.report.text.Style;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.verdict.Agreement;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Section;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What shrink and explain share: which trial, which of its findings, and for how long. */
@SuppressWarnings("NullAway.Init")
final class InquiryOptions {
  @Mixin TrialOptions trial;

  @Option(
      names = "--finding",
      paramLabel = "KIND",
      description = "Which finding, such as lost. Default: the trial's first.")
  @Nullable String kind;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Stops shrinking and experimenting after this long. Default: ${DEFAULT-VALUE}.")
  int seconds = 600;

  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  @Mixin RunnerOptions runners;

  /** A trial that has just been run again, ready for more questions. */
  record Opened(Inquiry inquiry, Verdict verdict) {}

  Opened open(Scratch scratch) throws IOException, InterruptedException {
    Bounds.require("--seconds", seconds, 0, 86_400);
    Slot slot = scratch.own(new Slot(runners.launcher(scratch.resolve("runners"))));
    Replay replay = trial.load(scratch, slot);
    Verdict verdict = replay.execute(slot, null);
    Verdict saved = replay.saved();
    if (saved != null && Agreement.of(saved, verdict) == Agreement.CONTRADICTION) {
      Console.note("warning: this execution differs from the saved verdict. Replay the seed.");
    }
    return new Opened(
        new Inquiry(slot, jobAtFault(replay.subject(), verdict), replay.seed()), verdict);
  }

  private static Subject jobAtFault(Subject last, Verdict verdict) {
    LoadedSpec chain =
        new LoadedSpec(SpecJson.read(last.specJson()), last.jars().stream().map(Path::of).toList());
    return ChainVerdicts.jobAtFault(verdict).flatMap(chain::job).map(Subject::of).orElse(last);
  }

  Duration patience() {
    return Duration.ofSeconds(seconds);
  }

  Finding findingOf(Verdict verdict) {
    if (verdict.findings().isEmpty()) {
      String why = verdict.reason() == null ? "passes" : "is inconclusive: " + verdict.reason();
      throw new BadInputException("Seed " + verdict.seed() + " has no finding. It " + why + ".");
    }
    return ChainVerdicts.findingsOfOneJob(verdict).stream()
        .filter(finding -> kind == null || finding.kind().toString().equals(kind))
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    "--finding: this trial has no '%s', only %s."
                        .formatted(
                            kind,
                            ChainVerdicts.findingsOfOneJob(verdict).stream()
                                .map(Finding::kind)
                                .distinct()
                                .toList())));
  }

  static void print(List<Section> sections) {
    for (Section section : sections) {
      Console.OUT.println("\n" + Console.style().bold(Style.inert(section.title())));
      section.lines().forEach(line -> Console.OUT.println("  " + Style.inert(line)));
    }
  }
}
