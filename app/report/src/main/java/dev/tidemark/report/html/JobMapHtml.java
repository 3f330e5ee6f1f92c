package dev.tidemark.report.html;

import static dev.tidemark.report.html.Html.tag;

import dev.tidemark.verdict.JobMap;
import dev.tidemark.verdict.JobMap.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A job's graph, with one operator on each line and the edges beside them. It so stays readable in
 * a narrow window, however wide the job is.
 */
final class JobMapHtml {
  private static final int LINE_HEIGHT = 24;
  private static final int LANE_WIDTH = 16;

  private final JobMap map;
  private final List<Node> lines = new ArrayList<>();

  private JobMapHtml(JobMap map) {
    this.map = map;
    map.nodes().stream()
        .filter(node -> map.nodes().stream().noneMatch(other -> other.from().contains(node.id())))
        .forEach(this::place);
  }

  static Html draw(JobMap map) {
    return new JobMapHtml(map).draw();
  }

  /** Each source stands just above the first operator that needs it. */
  private void place(Node node) {
    if (!lines.contains(node)) {
      node.from()
          .forEach(
              id -> map.nodes().stream().filter(other -> other.id() == id).forEach(this::place));
      lines.add(node);
    }
  }

  private Html draw() {
    int[] lanes = lanes();
    List<Html> edges = new ArrayList<>();
    List<Html> dots = new ArrayList<>();
    for (int line = 0; line < lines.size(); line++) {
      for (int from = 0; from < line; from++) {
        if (reads(line, from)) {
          int x = x(lanes[from]);
          edges.add(
              tag("path.edge")
                  .with(
                      "d",
                      "M%d %dV%dQ%d %d %d %d"
                          .formatted(
                              x,
                              y(from),
                              y(line) - LINE_HEIGHT / 2,
                              x,
                              y(line),
                              x(lanes[line]),
                              y(line))));
        }
      }
      dots.add(
          tag(isMarked(lines.get(line)) ? "circle.fault" : "circle.trigger")
              .with("cx", x(lanes[line]))
              .with("cy", y(line))
              .with("r", isMarked(lines.get(line)) ? 6 : 4));
    }
    return tag(
        "figure.job",
        tag("svg", edges, dots)
            .with("width", (IntStream.of(lanes).max().orElse(0) + 1) * LANE_WIDTH)
            .with("height", lines.size() * LINE_HEIGHT)
            .with("aria-hidden", "true"),
        tag(
            "ul",
            lines.stream().map(this::label).toList(),
            map.marked().isEmpty()
                ? tag("li.faint", "The evidence points at no operator.")
                : null));
  }

  /** An operator keeps its lane down to the last one that reads it. */
  private int[] lanes() {
    int[] lanes = new int[lines.size()];
    int[] busyUntil = new int[lines.size()];
    for (int line = 0; line < lines.size(); line++) {
      while (busyUntil[lanes[line]] > line) {
        lanes[line]++;
      }
      for (int later = line + 1; later < lines.size(); later++) {
        busyUntil[lanes[line]] = reads(later, line) ? later : busyUntil[lanes[line]];
      }
    }
    return lanes;
  }

  private boolean reads(int line, int other) {
    return lines.get(line).from().contains(lines.get(other).id());
  }

  private boolean isMarked(Node node) {
    return map.marked().contains(node.id());
  }

  private Html label(Node node) {
    String mark = map.marked().size() == 1 ? "at fault" : "suspect";
    return tag(
            isMarked(node) ? "li.culprit" : "li",
            isMarked(node) ? tag("span.badge fail", mark) : null,
            node.name(),
            node.clause() == null ? null : tag("span.faint", " " + node.clause()))
        .with("title", Objects.requireNonNullElse(node.clause(), node.name()));
  }

  private static int x(int lane) {
    return lane * LANE_WIDTH + LANE_WIDTH / 2;
  }

  private static int y(int line) {
    return line * LINE_HEIGHT + LINE_HEIGHT / 2;
  }
}
