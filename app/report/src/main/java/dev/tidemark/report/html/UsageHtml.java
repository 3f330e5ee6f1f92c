package dev.tidemark.report.html;

import static dev.tidemark.report.html.Html.tag;
import static dev.tidemark.report.html.Page.link;

import dev.tidemark.protocol.message.Usage;
import dev.tidemark.report.text.Figures;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** CPU time and waits, by team and by pipeline. */
final class UsageHtml {
  private UsageHtml() {}

  static List<Html> of(Usage usage) {
    long allMillis = usage.teams().stream().mapToLong(Usage.Line::trialMillis).sum();
    return List.of(
        tag("h1", "Usage since " + Figures.date(usage.sinceMillis())),
        tag(
            "p",
            usage.cut() ? "Older runs are left out, since there are so many. " : null,
            "Show the last ",
            IntStream.of(1, 7, 30)
                .mapToObj(
                    days ->
                        tag("span", link("/usage?days=" + days, Figures.count(days, "day")), " "))
                .toList()),
        table("team", usage.teams(), allMillis),
        tag("h2", "Pipelines"),
        table("pipeline", usage.pipelines(), allMillis),
        tag(
            "p.faint",
            "CPU time is that of saved trials. A wait is the median, and then the time that 95% stayed within."));
  }

  private static Html table(String what, List<Usage.Line> lines, long allMillis) {
    return Page.table(
        List.of(
            what,
            "CPU time",
            "of all",
            "runs",
            "shared",
            "wait for a worker",
            "wait for the verdict"),
        lines.stream().map(line -> row(line, allMillis)).toList());
  }

  private static Html row(Usage.Line line, long allMillis) {
    String pipeline = line.pipeline();
    return Page.row(
        pipeline == null
            ? line.team()
            : List.of(
                link(RunTable.historyOf(pipeline), pipeline),
                tag("div.faint", "team " + line.team())),
        Figures.duration(line.trialMillis()),
        String.format(Locale.ROOT, "%.0f%%", 100.0 * line.trialMillis() / Math.max(1, allMillis)),
        Figures.count(line.runs()),
        Figures.count(line.shared()),
        waited(line.toFirstTrial()),
        waited(line.toVerdict()));
  }

  private static String waited(Usage.@Nullable Wait wait) {
    return wait == null
        ? ""
        : Figures.duration(wait.medianMillis()) + ", " + Figures.duration(wait.p95Millis());
  }
}
