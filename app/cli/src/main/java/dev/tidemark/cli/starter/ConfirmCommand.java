package dev.tidemark.cli.starter;

import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.cli.support.Installation;
import dev.tidemark.report.text.Style;
import dev.tidemark.spec.DraftMark;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Takes the marks off what a draft copied, and never off a line that checks less. */
@Command(
    description =
        "Deletes a draft's CONFIRM marks, except those BY HAND, and shows each line that it accepts.",
    footerHeading = "%nExample:%n",
    footer = "  tidemark confirm tidemark.yaml")
public final class ConfirmCommand implements Callable<Integer> {
  /** A remark on a line of its own keeps its words. */
  private static final Pattern MARK =
      Pattern.compile(
          "(?m)^(\\h*#) (?!%2$s)%1$s\\b:?|\\h+# (?!%2$s)%1$s\\b.*"
              .formatted(DraftMark.CONFIRM, DraftMark.BY_HAND));

  private static final String TRACE =
      "# %s: each pass says so. Delete this line once the contract is what your requirements say.\n"
          .formatted(DraftMark.COPIED);

  @Parameters(paramLabel = "SPEC", arity = "0..1", description = "Default: ${DEFAULT-VALUE}.")
  Path spec = Path.of("tidemark.yaml");

  @Override
  public Integer call() {
    String draft = SpecFile.text(spec);
    List<String> accepted = draft.lines().filter(MARK.asPredicate()).toList();
    if (accepted.isEmpty()) {
      Console.OUT.println(spec + " has no line that this command confirms.");
    } else {
      String confirmed = MARK.matcher(draft).replaceAll("$1");
      write(
          DraftMark.COPIED.isIn(draft)
              ? confirmed
              : confirmed + (confirmed.endsWith("\n") ? "" : "\n") + TRACE);
      show("Confirmed as what the job should do, though copied from what it does:", accepted);
    }
    List<String> left = draft.lines().filter(DraftMark.BY_HAND::isIn).toList();
    if (!left.isEmpty()) {
      show(
          "Not confirmed, since each checks less. No run passes until you delete its mark, or change the line:",
          left);
    }
    Console.OUT.printf("Next:%n  %s%n", Installation.commandLine(List.of("run", spec.toString())));
    return ExitCode.PASS;
  }

  private void write(String text) {
    try {
      Files.writeString(spec, text);
    } catch (IOException e) {
      throw new BadInputException("Cannot write " + spec + ": " + e, e);
    }
  }

  private static void show(String heading, List<String> lines) {
    Console.OUT.println(heading);
    lines.forEach(line -> Console.OUT.println(Style.inert(line)));
  }
}
