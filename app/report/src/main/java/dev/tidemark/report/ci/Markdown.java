package dev.tidemark.report.ci;

import dev.tidemark.protocol.message.Problem;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.report.text.GateReport;
import dev.tidemark.report.text.ProblemText;
import dev.tidemark.report.text.RunReport;
import dev.tidemark.report.text.RunText;
import dev.tidemark.report.text.Style;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A run as a comment on a pull request. All that a user wrote stands in code fences, where no
 * markup, link or mention takes effect.
 */
public final class Markdown {
  private static final Pattern BACKTICKS = Pattern.compile("`+");

  private Markdown() {}

  public static String of(RunStatus run, RunText text, List<Problem> problems) {
    StringBuilder page = new StringBuilder("## Tidemark: ");
    page.append(run.outcome().toString().toUpperCase(Locale.ROOT))
        .append("\n\n")
        .append(fenced(text.summary(run, problems)));
    for (Problem problem : problems) {
      page.append(
              "\n### %s: %s\n\n"
                  .formatted(
                      problem.name().replaceAll("[^a-z-]", ""),
                      ProblemText.size(problem, run.saved())))
          .append(fenced(text.problem(problem, run)));
    }
    run.inconclusives()
        .forEach(group -> page.append('\n').append(fenced(text.inconclusive(group))));
    run.alarms().forEach(alarm -> page.append('\n').append(fenced(text.alarm(alarm))));
    run.unconfirmed().forEach(each -> page.append('\n').append(fenced(text.unconfirmed(each))));
    return page.toString();
  }

  /** The overview and the runs that did not pass. What each pass rests on follows, folded. */
  public static String of(GateReport gate) {
    StringBuilder page = new StringBuilder("# Tidemark: " + gate.answer().name() + "\n\n");
    page.append(fenced(gate.overview(Style.PLAIN)));
    StringBuilder passes = new StringBuilder();
    for (RunReport each : gate.runs()) {
      (each.run().outcome() == RunStatus.Result.PASS ? passes : page)
          .append('\n')
          .append(of(each.run(), each.text(Style.PLAIN), each.problems()));
    }
    if (!passes.isEmpty()) {
      page.append("\n<details><summary>What the passes assume and did not check</summary>\n")
          .append(passes)
          .append("\n</details>\n");
    }
    return page.toString();
  }

  /** A fence ends only at a run of backticks as long as the one that began it. */
  private static String fenced(String text) {
    int longest =
        BACKTICKS.matcher(text).results().mapToInt(r -> r.group().length()).max().orElse(0);
    String fence = "`".repeat(Math.max(3, longest + 1));
    return fence + "text\n" + Style.inert(text.stripTrailing()) + "\n" + fence + "\n";
  }
}
