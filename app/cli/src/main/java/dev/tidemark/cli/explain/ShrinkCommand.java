package dev.tidemark.cli.explain;

import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.cli.support.Installation;
import dev.tidemark.cli.support.Scratch;
import dev.tidemark.explain.shrink.CaseFile;
import dev.tidemark.explain.shrink.Shrunk;
import dev.tidemark.explain.story.Explanation;
import dev.tidemark.report.text.Figures;
import dev.tidemark.report.text.Style;
import dev.tidemark.report.text.VerdictText;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Cuts a failing trial down, and saves what is left. It changes nothing on a cluster. */
@Command(
    description = "Cuts a failing trial down to a few events and faults, and saves it as a case.",
    sortOptions = false,
    customSynopsis = {
      "tidemark shrink SPEC --seed S [OPTIONS]",
      "       tidemark shrink --cluster FILE --run ID --seed S [OPTIONS]"
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  tidemark shrink tidemark.yaml --seed 42 --out cases/lost-rows.case.json",
      "  tidemark replay cases/lost-rows.case.json"
    })
@SuppressWarnings("NullAway.Init")
public final class ShrinkCommand implements Callable<Integer> {
  @Option(
      names = "--out",
      paramLabel = "FILE",
      description =
          "Must end in " + CaseFile.SUFFIX + ". Default: KIND-SEED" + CaseFile.SUFFIX + ".")
  @Nullable Path out;

  @Mixin InquiryOptions options;

  /** What {@code --json} prints. */
  record Result(
      String file,
      long events,
      int faults,
      boolean minimal,
      int trials,
      String cause,
      Finding finding) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (out != null && !CaseFile.isCase(out)) {
      throw new BadInputException("--out: a case's name must end in " + CaseFile.SUFFIX + ".");
    }
    try (Scratch scratch = Scratch.create()) {
      InquiryOptions.Opened opened = options.open(scratch);
      Finding finding = options.findingOf(opened.verdict());
      Explanation found = opened.inquiry().explain(finding, options.patience());
      Path file =
          out != null
              ? out
              : Path.of(finding.kind() + "-" + opened.verdict().seed() + CaseFile.SUFFIX);
      List<Path> jars = opened.inquiry().subject().jars().stream().map(Path::of).toList();
      Shrunk shrunk = found.shrunk().saved(opened.inquiry());
      List<Path> own = found.shrunk().spec().logsOrNone().otherThanTheirs(jars);
      List<Path> needed = new ArrayList<>();
      keep(shrunk.spec().logsOrNone().theirs(jars), file, needed);
      if (options.trial.onCluster()) {
        keep(own, file, needed);
      } else {
        needed.addAll(own);
      }
      CaseFile.write(
          file, shrunk, found.history(), needed, options.trial.origin(opened.inquiry().spec()));
      print(found, file);
      return ExitCode.PASS;
    }
  }

  /**
   * A cluster's jars and a recording's archives are only in a scratch folder, and the case must
   * outlive that.
   */
  private static void keep(List<Path> jars, Path file, List<Path> kept) throws IOException {
    for (Path jar : jars) {
      Path folder = Files.createDirectories(Path.of(file + ".jars"));
      Path copy = folder.resolve(kept.size() + "-" + jar.getFileName());
      kept.add(Files.copy(jar, copy, StandardCopyOption.REPLACE_EXISTING));
    }
  }

  private void print(Explanation found, Path file) throws IOException {
    Shrunk shrunk = found.shrunk();
    if (options.json) {
      Console.OUT.println(
          Json.MAPPER.writeValueAsString(
              new Result(
                  file.toString(),
                  shrunk.events(),
                  shrunk.faults(),
                  shrunk.minimal(),
                  shrunk.trials(),
                  found.cause().toString(),
                  shrunk.finding())));
      return;
    }
    VerdictText text = new VerdictText(Console.style());
    Console.OUT.print(text.heading(shrunk.finding(), Inquiry.size(shrunk)));
    Console.OUT.print(text.finding(shrunk.finding(), found.history().verdict().faults()));
    InquiryOptions.print(found.story(found::history, shrunk.finding()));
    InquiryOptions.print(List.of(found.conclusion()));
    Console.OUT.println(
        Style.inert(
            "\nSaved after %s. This fails until the bug is fixed:\n  %s"
                .formatted(
                    Figures.count(shrunk.trials(), "trial"),
                    Installation.commandLine(List.of("replay", file.toString())))));
  }
}
