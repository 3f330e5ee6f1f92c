package dev.tidemark.report.html;

import static dev.tidemark.report.html.Html.tag;
import static dev.tidemark.report.html.Page.link;

import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Pipelines;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.report.text.Figures;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Each pipeline's main branch, where it turned red, and what is deployed. */
final class PipelinesHtml {
  private PipelinesHtml() {}

  static List<Html> of(Pipelines all) {
    List<Html> content =
        new ArrayList<>(List.of(tag("h1", "Each pipeline's newest commit on the main branch")));
    content.add(
        all.latest().isEmpty()
            ? tag("p", "No run is on the main branch. ", link("/", "See all runs"))
            : RunTable.of(all.latest(), null));
    if (!all.turnedRed().isEmpty()) {
      content.add(tag("h2", "Where they turned red").key("turned"));
      content.add(tag("div", RunTable.of(all.turnedRed(), null)).key("turned"));
    }
    if (!all.deployed().isEmpty()) {
      content.add(tag("h2", "Deployed").key("deployed"));
      content.add(
          Page.table(
              List.of("pipeline", "commit", "outcome", "since"),
              all.deployed().stream().map(each -> row(each, runOf(each, all))).toList()));
    }
    return content;
  }

  private static RunPage.@Nullable Summary runOf(Deployment each, Pipelines all) {
    return all.deployedRuns().stream()
        .filter(run -> run.pipeline().equals(each.pipeline()))
        .findAny()
        .orElse(null);
  }

  private static Html row(Deployment each, RunPage.@Nullable Summary run) {
    return Page.row(
            link(RunTable.historyOf(each.pipeline()), each.pipeline()),
            run == null ? each.commit() : link(RunTable.addressOf(run), each.commit()),
            run == null ? "" : Page.badge(run.outcome(), run.queue()),
            Figures.date(each.atMillis()))
        .key(each.pipeline());
  }
}
