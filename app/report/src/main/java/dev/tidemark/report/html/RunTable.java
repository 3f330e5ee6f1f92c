package dev.tidemark.report.html;

import static dev.tidemark.report.html.Html.tag;
import static dev.tidemark.report.html.Page.link;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.protocol.message.Provenance;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.report.text.Figures;
import dev.tidemark.report.text.ScopeText;
import dev.tidemark.verdict.Scope;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A list of runs, one to a line. */
final class RunTable {
  private static final int LABEL_END = 12;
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

  static String addressOf(RunPage.Summary run) {
    return "/runs/" + encode(run.run());
  }

  /** The branch and the author, as a link if there is one. */
  static @Nullable Object whose(@Nullable Provenance whose) {
    if (whose == null) {
      return null;
    }
    String words =
        Stream.concat(
                Stream.ofNullable(whose.branch()),
                Stream.ofNullable(whose.author()).map(name -> "by " + name))
            .collect(Collectors.joining(" "));
    return whose.link() == null
        ? words
        : link(whose.link(), words.isEmpty() ? whose.link() : words).with("rel", "noreferrer");
  }

  /** A long label loses its middle, since its end has the size. */
  private static String shortened(String label) {
    int length = label.codePointCount(0, label.length());
    return length <= 2 * LABEL_END + 1
        ? label
        : label.substring(0, label.offsetByCodePoints(0, LABEL_END))
            + "…"
            + label.substring(label.offsetByCodePoints(0, length - LABEL_END));
  }

  static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  private static Html line(RunPage.Summary run) {
    String address = addressOf(run);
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
                tag("div.name", link(address, shortened(run.commit()))).with("title", run.commit()),
                tag("div.name faint", whose(run.provenance())),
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
            List.of(
                findings(run),
                run.queue() == null
                    ? Page.sentence(why(run))
                    : Page.queue(run.team(), run.queue())),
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
