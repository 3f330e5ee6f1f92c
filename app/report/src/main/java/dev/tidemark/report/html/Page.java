package dev.tidemark.report.html;

import static dev.tidemark.report.html.Html.tag;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Standing;
import dev.tidemark.report.text.QueueText;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The frame of every page. As a second guard, its policy forbids all scripts but the one that keeps
 * a live page up to date, and all fetches but from the coordinators.
 */
final class Page {
  private static final String POLICY =
      "default-src 'none'; style-src 'unsafe-inline'; img-src data:";
  private static final String STYLE = resource("style.css");
  private static final String SCRIPT = resource("live.js");
  private static final String SCRIPT_DIGEST =
      Base64.getEncoder()
          .encodeToString(HexFormat.of().parseHex(Digests.of(SCRIPT.getBytes(UTF_8))));

  private Page() {}

  /** A page with no script. */
  static String still(String title, List<Html> content) {
    return frame(title, POLICY, null, tag("main", content));
  }

  /**
   * A page that keeps itself up to date, until it is given one that cannot change.
   *
   * @param coordinators the URLs to which it may move if its own coordinator stops answering
   */
  static String live(
      String title,
      boolean changes,
      Html navigation,
      List<Html> content,
      List<String> coordinators) {
    String urls = String.join(" ", coordinators);
    return frame(
        title,
        POLICY + "; script-src 'sha256-" + SCRIPT_DIGEST + "'; connect-src 'self' " + urls,
        navigation,
        tag("p").with("id", "notice").with("role", "status"),
        tag("main", content)
            .with("data-coordinators", urls)
            .with(changes ? "data-changes" : "data-final", ""),
        Html.verbatim("script", SCRIPT));
  }

  private static String frame(
      String title, String policy, @Nullable Html navigation, Html... parts) {
    Html head =
        tag(
            "head",
            tag("meta").with("charset", "utf-8"),
            tag("meta").with("http-equiv", "Content-Security-Policy").with("content", policy),
            tag("meta").with("name", "viewport").with("content", "width=device-width"),
            tag("link").with("rel", "icon").with("href", "data:,"),
            tag("title", title + " · Tidemark"),
            Html.verbatim("style", STYLE));
    Html body = tag("body", tag("header", tag("b", "Tidemark"), navigation), List.of(parts));
    return "<!DOCTYPE html>\n" + tag("html", head, body).with("lang", "en") + "\n";
  }

  /** It scrolls sideways before it breaks a word or a number. */
  static Html table(List<String> header, List<Html> rows) {
    Html names = tag("tr", header.stream().map(name -> tag("th", name)).toList());
    return tag("div.table", tag("table", tag("thead", names), tag("tbody", rows)))
        .with("tabindex", 0)
        .key(header.get(0));
  }

  static Html row(Object... cells) {
    Html row = tag("tr");
    for (Object cell : cells) {
      row.add(tag("td", cell));
    }
    return row;
  }

  /** For a table's cell: a line may break between these, and nowhere else. */
  static Html wrapping(List<?> parts) {
    Html cell = tag("div.wrapping");
    parts.forEach(part -> cell.add(tag("span", part), " "));
    return cell;
  }

  /** The same, between the words of a sentence. */
  static Html sentence(String text) {
    return wrapping(List.of(text.split("\\s+")));
  }

  /** The same, where the run that a waiting one stands behind is a link. */
  static Html queue(String team, Standing queue) {
    List<Object> words = new ArrayList<>(List.of(QueueText.of(team, queue).split("\\s+")));
    int run = words.indexOf("Behind") + 1;
    if (!queue.blocked() && run > 0 && run < words.size()) {
      String id = words.get(run).toString();
      words.set(run, link("/runs/" + RunTable.encode(id), id));
    }
    return wrapping(words);
  }

  /** One line of a list of facts, or nothing if there is no value. */
  static List<Html> fact(String label, @Nullable Object value) {
    return value == null
        ? List.of()
        : List.of(tag("dt", label).key(label), tag("dd", value).key(label));
  }

  static Html link(String address, Object words) {
    return tag("a", words).with("href", address);
  }

  static Html badge(RunStatus.Result outcome, @Nullable Standing queue) {
    return badge(state(outcome, queue));
  }

  static String state(RunStatus.Result outcome, @Nullable Standing queue) {
    return queue == null ? outcome.toString() : QueueText.state(queue);
  }

  static Html badge(Object outcome) {
    return tag("span.badge " + outcome, outcome);
  }

  /** Passed trials are grey unless the run passed: one failure in 20,000 would not show. */
  static Html bar(RunStatus.Result outcome, int trials, int passed, int failed, int inconclusive) {
    return tag(
        "div.bar",
        share(outcome == RunStatus.Result.PASS ? "pass" : "unproven", passed, trials),
        share("fail", failed, trials),
        share("inconclusive", inconclusive, trials));
  }

  private static @Nullable Html share(String outcome, int count, int trials) {
    return count == 0
        ? null
        : tag("i." + outcome).with("style", "width:" + 100f * count / trials + "%");
  }

  private static String resource(String name) {
    try (InputStream in = Objects.requireNonNull(Page.class.getResourceAsStream(name))) {
      // A browser takes the script's digest after it has turned CR LF into LF.
      return new String(in.readAllBytes(), UTF_8).replace("\r\n", "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
