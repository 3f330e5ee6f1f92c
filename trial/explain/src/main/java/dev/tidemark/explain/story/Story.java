package dev.tidemark.explain.story;

import dev.tidemark.explain.evidence.KeyHistory;
import dev.tidemark.oracle.findings.Words;
import dev.tidemark.oracle.model.Route;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Section;
import dev.tidemark.verdict.Symptom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A history in plain words: what went in, what came out, and what happened between. */
public final class Story {
  private static final int MAX_EVENTS = 25;
  private static final int MAX_ROWS = 12;
  private static final int MAX_NAMES = 10;

  private final KeyHistory history;
  private final @Nullable Finding finding;

  private Story(KeyHistory history, @Nullable Finding finding) {
    this.history = history;
    this.finding = finding;
  }

  /** Without a finding, it is the story of a key that someone asked about. */
  public static List<Section> of(KeyHistory history, @Nullable Finding finding) {
    Story story = new Story(history, finding);
    List<Section> sections = new ArrayList<>();
    // A finding with no key, such as a wrong watermark, has no events of its own.
    if (history.focus().key() != null || history.events().size() == history.eventCount()) {
      sections.add(new Section("What went in", story.inputs()));
    }
    if (history.focus().key() != null || !history.rows().isEmpty()) {
      sections.add(new Section("What came out", story.outputs()));
    }
    sections.add(new Section("What happened", StorySteps.of(history, finding)));
    return sections;
  }

  private List<String> inputs() {
    Set<String> named = new HashSet<>(unwritten());
    KeyHistory.parentsOf(history.rows()).forEach(parents -> named.addAll(oddOnes(parents)));
    Set<KeyHistory.Input> shown =
        new HashSet<>(
            history.events().stream()
                .sorted(Comparator.comparing(event -> dullness(event, named)))
                .limit(MAX_EVENTS)
                .toList());
    List<String> lines = new ArrayList<>();
    for (KeyHistory.Input event : history.events()) {
      if (shown.contains(event)) {
        lines.add(
            "%s%s at %s, version %s, %s"
                .formatted(
                    event.name(),
                    event.inFocus() || history.focus().key() == null ? "" : " (a bystander)",
                    Words.time(event.time()),
                    event.version(),
                    event.values()));
        lines.add(
            "    logged at " + Happening.clock(event.appendedAtMillis()) + "; " + route(event));
      }
    }
    if (history.events().size() > shown.size()) {
      lines.add("and " + (history.events().size() - shown.size()) + " more events");
    }
    if (lines.isEmpty()) {
      lines.add(
          history.eventCount() == 0 ? "No event at all." : "No event of this key and window.");
    }
    return lines;
  }

  private int dullness(KeyHistory.Input event, Set<String> named) {
    if (finding != null && event.name().equals(finding.event())) {
      return -1;
    }
    if (named.contains(event.name())) {
      return 0;
    }
    return !event.inFocus() ? 3 : event.route() == Route.ON_TIME ? 2 : 1;
  }

  private static String route(KeyHistory.Input event) {
    if (event.route() == null) {
      return "never reached its stage";
    }
    String meaning =
        switch (event.route()) {
          case ON_TIME -> "on time";
          case UPDATE -> "late but allowed, so its window must fire again";
          case PARTLY_SKIPPED -> "too late for some of its windows";
          case TOO_LATE -> "too late, so no window may take it";
          case NO_WINDOW -> "in no window";
          case PARTNER -> "a partner for the join";
          case LATE_PARTNER -> "a late partner for the join";
          case FILTERED -> "filtered out";
          case UNREADABLE -> "unreadable";
          case TAKEN -> "taken in";
        };
    String met =
        event.watermark() == Long.MIN_VALUE ? "" : " at watermark " + Words.time(event.watermark());
    return "reached " + event.task() + met + ": " + meaning;
  }

  private List<String> outputs() {
    List<String> lines = new ArrayList<>();
    if (history.expected() != null
        && (finding == null || finding.symptom() != Symptom.NO_SUCH_WINDOW)) {
      lines.add("Expected in the end: " + history.expected());
    }
    List<KeyHistory.Row> rows = history.rows();
    Set<KeyHistory.Row> shown =
        new HashSet<>(
            rows.stream().sorted(Comparator.comparing(this::isDull)).limit(MAX_ROWS).toList());
    Set<String> seen = new HashSet<>();
    for (KeyHistory.Row row : rows) {
      boolean again = row.lineage() != 0 && !seen.add(row.output() + row.lineage() + row.values());
      if (shown.contains(row)) {
        lines.add(
            "%s %s got %s%s"
                .formatted(
                    Happening.clock(row.committedAtMillis()),
                    row.output(),
                    row.values(),
                    again ? " AGAIN" : ""));
        origin(row).forEach(line -> lines.add("    " + line));
      }
    }
    if (rows.size() > MAX_ROWS) {
      lines.add("and " + (rows.size() - MAX_ROWS) + " more rows");
    }
    if (rows.isEmpty()) {
      lines.add("No row was committed.");
    }
    if (!unwritten().isEmpty()) {
      // A join may rightly drop a result, so this is not always a fault.
      lines.add("In no committed total: " + names(unwritten()));
    }
    return lines;
  }

  private boolean isDull(KeyHistory.Row row) {
    return finding == null || !row.transaction().equals(finding.transaction());
  }

  private static List<String> origin(KeyHistory.Row row) {
    String writer = "written by " + row.task() + " in transaction " + row.transaction();
    KeyHistory.Parents parents = row.madeFrom();
    if (parents == null) {
      return List.of(writer);
    }
    if (!row.result()) {
      return List.of(
          writer + (parents.foreign().isEmpty() ? "" : ", for " + names(parents.foreign())));
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        writer
            + ", from "
            + (parents.exact() ? "exactly the first " : "")
            + parents.count()
            + (parents.count() == 1 ? " event" : " events")
            + (parents.partner() == null ? "" : ", joined with " + parents.partner()));
    addIfAny(lines, "MISSING ", parents.missing());
    addIfAny(lines, "COUNTED TWICE ", parents.doubled());
    addIfAny(lines, "NOT THIS WINDOW'S TO COUNT ", parents.foreign());
    if (row.rightValues() != null && !row.rightValues().equals(row.values())) {
      lines.add("but those events give " + row.rightValues());
    }
    return lines;
  }

  /** The window's events that came after the last one which any committed total holds. */
  private List<String> unwritten() {
    List<KeyHistory.Row> results = history.rows().stream().filter(KeyHistory.Row::result).toList();
    if (history.expected() == null || results.stream().anyMatch(row -> row.madeFrom() == null)) {
      return List.of();
    }
    int covered =
        KeyHistory.parentsOf(history.rows())
            .mapToInt(p -> p.count() + p.missing().size() - p.doubled().size() - p.foreign().size())
            .max()
            .orElse(0);
    return history.focused().stream()
        .filter(KeyHistory.Input::counts)
        .skip(covered)
        .map(KeyHistory.Input::name)
        .toList();
  }

  private static List<String> oddOnes(KeyHistory.Parents parents) {
    return Stream.of(parents.missing(), parents.doubled(), parents.foreign())
        .flatMap(List::stream)
        .toList();
  }

  private static void addIfAny(List<String> lines, String label, List<String> names) {
    if (!names.isEmpty()) {
      lines.add(label + names(names));
    }
  }

  private static String names(List<String> names) {
    String more = names.size() > MAX_NAMES ? " and " + (names.size() - MAX_NAMES) + " more" : "";
    return String.join(", ", names.stream().limit(MAX_NAMES).toList()) + more;
  }
}
