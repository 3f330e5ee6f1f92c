package dev.tidemark.cli.starter;

import static dev.tidemark.cli.starter.StarterSpec.FILL_IN;
import static dev.tidemark.cli.starter.Yaml.quoted;

import dev.tidemark.sim.spi.JobSketch;
import dev.tidemark.sim.spi.JobSketch.Flow;
import dev.tidemark.sim.spi.JobSketch.Stage.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drafts {@code contract.stages} with no formulas. Lineage alone then shows whether each event took
 * its right route at every window, was counted once, and was written once.
 */
final class StarterStages {
  private static final String ANY_ROWS = "rows: any";

  private final JobSketch job;
  private final Yaml yaml;
  private final Set<String> taken = new HashSet<>();
  private final List<String> names = new ArrayList<>();

  /** The stream that each output holds. */
  private final Map<String, String> outputs = new LinkedHashMap<>();

  StarterStages(JobSketch job, Yaml yaml) {
    this.job = job;
    this.yaml = yaml;
    job.inputs().forEach(input -> taken.add(Topic.of(input.end()).name()));
    job.stages().forEach(stage -> names.add(unique(stage.name())));
  }

  static boolean fits(JobSketch job) {
    return job.stages().stream().anyMatch(stage -> stage.kind().isWindow());
  }

  /** The same draft, in which each firing of any other window owes exactly one record. */
  static String withOneRowEach(String draft, Set<String> except) {
    return Pattern.compile("(?m)^( {4}(\\S+):\\n(?: {6}.*\\n)*? +)" + ANY_ROWS + " .*")
        .matcher(draft)
        .replaceAll(
            window ->
                except.contains(window.group(2))
                    ? "$0"
                    : "$1# " + ANY_ROWS + " # if a firing may emit no record, or several");
  }

  /** Flink names an operator after its classes, as in {@code Window(Tumbling..., Sum)}. */
  private String unique(String wanted) {
    String plain = Topic.nameFor(wanted.replaceFirst("(?s)(?<=.)\\W*[(#].*", ""));
    String name = plain;
    for (int number = 2; !taken.add(name); number++) {
      name = plain + "-" + number;
    }
    return name;
  }

  void write() {
    yaml.line(1, "stages:", "formulas are optional; see docs/stages.md");
    for (int stage = 0; stage < names.size(); stage++) {
      stage(stage, job.stages().get(stage));
    }
    Map<String, List<Flow>> byOutput = new LinkedHashMap<>();
    for (JobSketch.Output output : job.outputs()) {
      byOutput
          .computeIfAbsent(Topic.of(output.end()).name(), first -> new ArrayList<>())
          .addAll(output.from());
    }
    byOutput.forEach(
        (name, from) ->
            outputs.put(name, from.size() == 1 ? stream(from.get(0)) : union(name, from)));
  }

  String streamOf(String output) {
    return outputs.getOrDefault(output, FILL_IN);
  }

  private String union(String output, List<Flow> from) {
    String name = unique("all-" + output);
    yaml.line(2, name + ": {from: " + streams(from) + "}");
    return name;
  }

  private void stage(int index, JobSketch.Stage stage) {
    String name = names.get(index);
    String start = name + ": {from: " + streams(stage.from());
    if (stage.kind().isWindow()) {
      window(index, stage);
    } else if (stage.kind() == Kind.FILTER) {
      yaml.line(2, start + ", filter: unknown}", "or its condition");
    } else {
      yaml.line(
          2,
          start + ", unchecked: true}",
          stage.kind() == Kind.STATEFUL
              ? "or say what it does: deduplicate-by, join or model"
              : "or its fields and filter, if it makes one record of each");
    }
  }

  private void window(int index, JobSketch.Stage stage) {
    String name = names.get(index);
    yaml.line(2, name + ":");
    yaml.line(3, "from: " + streams(stage.from()));
    if (!stage.name().equals(name)) {
      yaml.line(3, "operator: " + quoted(stage.name()));
    }
    yaml.line(3, "window:");
    if (Collections.disjoint(stage.millis().keySet(), Set.of("tumbling", "sliding", "session"))) {
      yaml.line(4, "tumbling: " + FILL_IN, "or sliding and slide, session, or calendar and zone");
    }
    stage
        .millis()
        .forEach((key, value) -> confirm(key + ": " + Yaml.duration(value), "as required?"));
    if (stage.kind() == Kind.CLOCK_WINDOW) {
      confirm("processing-time: true", "may a replay put a record into another window?");
    }
    Flow late = new Flow(Flow.Origin.LATE, index);
    if (stage.kind() != Kind.CLOCK_WINDOW
        && Stream.concat(
                job.stages().stream().map(JobSketch.Stage::from),
                job.outputs().stream().map(JobSketch.Output::from))
            .noneMatch(from -> from.contains(late))) {
      confirm("late: dropped", "may events beyond the lateness be lost?");
    }
    if (stage.kind().hasOwnTrigger()) {
      confirm("early: true", "may its trigger write partial totals?");
      confirm("repeats: false", "may it write a total again after the window's end?");
      confirm("purges: " + (stage.kind() == Kind.PURGED_WINDOW), "may a firing empty the window?");
    }
    if (stage.kind() != Kind.WINDOW) {
      yaml.weaken(4, ANY_ROWS, "may a firing emit no record, or several?");
    }
    yaml.line(3, "# key: FIELD");
    yaml.line(3, "# fields: {start: window.start, n: count()}", "then totals are checked too");
  }

  private String streams(List<Flow> flows) {
    return flows.size() == 1
        ? stream(flows.get(0))
        : flows.stream().map(this::stream).collect(Collectors.joining(", ", "[", "]"));
  }

  private String stream(Flow flow) {
    return switch (flow.origin()) {
      case INPUT -> Topic.of(job.inputs().get(flow.index()).end()).name();
      case STAGE -> names.get(flow.index());
      case LATE ->
          names.get(flow.index())
              + (job.stages().get(flow.index()).kind().isWindow() ? ".late" : "");
    };
  }

  private void confirm(String line, String meaning) {
    yaml.confirm(4, line, meaning);
  }
}
