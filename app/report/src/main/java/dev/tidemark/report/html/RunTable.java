package dev.tidemark.report.html;

import static dev.tidemark.report.html.Html.tag;
import static dev.tidemark.report.html.Page.link;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.report.text.Figures;
import dev.tidemark.report.text.QueueText;
import dev.tidemark.report.text.ScopeText;
import dev.tidemark.verdict.Scope;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A list of runs, one to a line. */
final class RunTable {
  private static final int REASON_CHARACTERS = 120;

  private RunTable() {}

  /** The line of the current run, if there is one, is marked. */
  static Html of(List<RunPage.Summary> runs, @Nullable String current) {
    Html table =
        Page.table(
            List.of("outcome", "pipeline and commit", "trials", "found", "accepted"),
            runs.stream()
                .map(run -> line(run).with("aria-current", run.run().equals(current)))
                .toList());
    return tag("div.runs", table).key("runs");
  }

  static String historyOf(String pipeline) {
    return "/?pipeline=" + encode(pipeline);
  }

  static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  private static Html line(RunPage.Summary run) {
    String address = "/runs/" + encode(run.run());
    long acceptedAtMillis = run.timing().acceptedAtMillis();
    Long endedAtMillis = run.timing().endedAtMillis();
    String took =
        endedAtMillis == null ? "" : "took " + Figures.duration(endedAtMillis - acceptedAtMillis);
    int saved = run.passed() + run.failed() + run.inconclusive();
    return Page.row(
            List.of(
                link(address, Page.badge(run.outcome(), run.queue())),
                tag("div.faint", scope(run))),
            List.of(
                tag("div.name", link(historyOf(run.pipeline()), run.pipeline()))
                    .with("title", run.pipeline()),
                tag("div.name", link(address, run.commit())).with("title", run.commit()),
                tag(
                    "div.faint",
                    run.sharedWith() == null ? null : "shared with " + run.sharedWith()),
                tag("div.faint", Team.DEFAULT.equals(run.team()) ? null : "team " + run.team()),
                tag("div.faint", run.deployed() ? "deployed" : null)),
            List.of(
                Figures.count(saved) + " of " + Figures.count(run.trials()),
                Page.bar(
                    run.outcome(), run.trials(), run.passed(), run.failed(), run.inconclusive()),
                tag(
                    "div.faint",
                    run.size() == null
                        ? null
                        : Figures.count(run.size().events(), "event") + " each")),
            List.of(findings(run), Page.sentence(why(run))),
            List.of(Figures.date(acceptedAtMillis), tag("div.faint", took)))
        .key(run.run());
  }

  private static Html findings(RunPage.Summary run) {
    List<String> kinds = new ArrayList<>();
    run.findings().forEach((kind, trials) -> kinds.add(kind + " " + Figures.count(trials)));
    return Page.wrapping(kinds.stream().map(kind -> tag("span.finding", kind)).toList());
  }

  /** The start of what the run's own page says in full. */
  private static String why(RunPage.Summary run) {
    if (run.queue() != null) {
      return QueueText.of(run.team(), run.queue());
    }
    if (run.reason() == null) {
      return "";
    }
    String reason = run.reason().strip().replaceAll("\\s+", " ");
    String shown =
        reason.length() <= REASON_CHARACTERS
            ? reason
            : reason.substring(0, REASON_CHARACTERS).replaceFirst(" \\S*$", "") + " …";
    boolean refused = run.state() == RunStatus.State.REFUSED;
    return refused ? "Refused: " + shown : shown;
  }

  private static @Nullable Html scope(RunPage.Summary run) {
    Scope scope = new Scope(run.assumed(), run.notChecked(), run.size());
    String whole =
        ScopeText.facts(scope, run.sets()).entrySet().stream()
            .map(fact -> fact.getKey() + "\n" + fact.getValue().indent(2))
            .collect(Collectors.joining());
    return run.size() == null
        ? null
        : tag("span", ScopeText.counts(scope, run.sets())).with("title", whole);
  }
}
