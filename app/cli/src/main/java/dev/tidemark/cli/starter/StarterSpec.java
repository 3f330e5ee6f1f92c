package dev.tidemark.cli.starter;

import static dev.tidemark.cli.starter.Yaml.quoted;

import dev.tidemark.cli.support.SpecOptions;
import dev.tidemark.sim.spi.JobSketch;
import dev.tidemark.sim.spi.JobSketch.Rows;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drafts a spec from a job's sketch. A contract copied from the job would repeat its mistakes, so
 * what is copied is marked, and no formula is guessed.
 */
final class StarterSpec {
  static final String CONFIRM = SpecFile.CONFIRM;
  static final String FILL_IN = SpecOptions.FILL_IN;

  private final Yaml yaml = new Yaml();
  private final List<String> leftOut = new ArrayList<>();
  private final JobSketch job;
  private final boolean compare;

  /** Null under {@code compare}, and for a contract of one window. */
  private final @Nullable StarterStages stages;

  /** A later input whose key has this type shares the first one's keys, so that they can join. */
  private @Nullable String firstKeyType;

  StarterSpec(JobSketch job, boolean compare, boolean oneWindow) {
    stages = compare || oneWindow || !StarterStages.fits(job) ? null : new StarterStages(job, yaml);
    this.compare = compare;
    this.job = job;
  }

  /** The part of the section {@code pipeline} that is known before the job has been loaded. */
  static String pipeline(
      Path jar,
      String entryPoint,
      List<String> arguments,
      Map<String, String> environment,
      Map<String, String> files) {
    Yaml yaml = new Yaml();
    String name = jar.getFileName().toString().replaceFirst("(-\\d.*)?\\.jar$", "");
    yaml.line(0, "pipeline:");
    yaml.line(1, "name: " + quoted(Topic.nameFor(name)));
    yaml.line(1, "engine: flink");
    yaml.line(1, "jars: " + quoted(jar.toString()));
    yaml.line(1, "entry-point: " + quoted(entryPoint));
    if (!arguments.isEmpty()) {
      yaml.line(1, "arguments: " + arguments.stream().map(Yaml::quoted).toList());
    }
    yaml.map(1, "environment", environment);
    yaml.map(1, "files", files);
    return yaml.toString();
  }

  String write(Path jsonSchema, String pipeline) {
    if (job.inputs().isEmpty() || job.outputs().isEmpty()) {
      throw new BadInputException(
          "The job has no %s that a trial can stand in for. See docs/flink-connectors.md."
                  .formatted(job.inputs().isEmpty() ? "source" : "sink")
              + job.leftOut().stream().map(line -> "\n  " + line).collect(Collectors.joining()));
    }
    bindings(job).ifPresent(line -> yaml.line(1, line));
    workload();
    contract();
    job.leftOut().forEach(this::leaveOut);
    return heading(jsonSchema) + pipeline + yaml;
  }

  static String heading(Path jsonSchema) {
    return """
        # yaml-language-server: $schema=%s
        # The contract says what the job SHOULD do. Marked lines were copied or guessed from the job, and
        # repeat its mistakes: check each against the requirements, then delete its mark. No run passes before.
        """
        .formatted(jsonSchema.toUri().toString().replace("file://", ""));
  }

  boolean needsFormulas() {
    return !compare && stages == null;
  }

  /** What the job may write that the draft does not check, once it is written. */
  List<String> leftOut() {
    return leftOut;
  }

  private void leaveOut(String what) {
    leftOut.add(what);
    yaml.line(2, "# " + CONFIRM + ": " + what.replaceAll("\\R|\\p{Cntrl}", " "));
  }

  static Optional<String> bindings(JobSketch job) {
    List<String> renamed =
        Stream.concat(
                job.inputs().stream().map(JobSketch.Input::end),
                job.outputs().stream().map(JobSketch.Output::end))
            .filter(end -> !Topic.of(end).name().equals(end.topic()))
            .map(Topic::of)
            .map(topic -> quoted(topic.boundFrom()) + ": " + quoted(topic.name()))
            .distinct()
            .toList();
    return renamed.isEmpty()
        ? Optional.empty()
        : Optional.of("bindings: {" + String.join(", ", renamed) + "}");
  }

  private void workload() {
    yaml.line(0, "workload:", "small, for a quick first verdict");
    yaml.line(1, "events: 20_000");
    yaml.line(1, "keys: 200");
    yaml.line(1, "inputs:");
    for (JobSketch.Input input : job.inputs()) {
      confirm(2, quoted(Topic.of(input.end()).name()) + ": {partitions: 4}", "as in production");
    }
  }

  private void contract() {
    yaml.line(0, "contract:");
    if (compare) {
      yaml.line(
          1,
          "compare: fault-free",
          "finds duplicates, loss and bad state; checks NO business logic");
    }
    yaml.line(1, "inputs:");
    // The first input gets most events, and its keys are the trial's.
    job.inputs().stream()
        .sorted(Comparator.comparing(input -> stages != null && !input.feedsWindow()))
        .forEach(this::input);
    if (stages != null) {
      stages.write();
    } else if (!compare) {
      window();
      job.joins().stream().findFirst().ifPresent(this::join);
    }
    yaml.line(1, "outputs:");
    // Several sinks may write one topic, which is then one output.
    Set<String> names = new HashSet<>();
    job.outputs().stream()
        .filter(each -> names.add(Topic.of(each.end()).name()))
        .forEach(this::output);
  }

  private void input(JobSketch.Input input) {
    Topic topic = Topic.of(input.end());
    yaml.line(2, quoted(topic.name()) + ":");
    format(topic);
    Optional<String> key = topic.keyField(Topic.of(results(job).end()).fields().keySet());
    Optional<String> time = topic.timeField();
    if (stages == null || key.isPresent()) {
      guess(3, "key", key.map(Yaml::quoted), "the field that results are grouped by");
    }
    guess(3, "time", time.map(Yaml::quoted), "the field that holds the event time");
    // Never copied from a job that has no timestamp assigner: it may have been forgotten.
    yaml.line(3, "# timestamp: event-time", "only if the producer stamps records with that time");
    time.filter(
            field ->
                topic.schema() == null
                    && List.of("string", "instant")
                        .contains(topic.fields().getOrDefault(field, "")))
        .map(field -> "{fields: {%s: %s}}".formatted(quoted(field), quoted(field + " as iso")))
        .ifPresent(
            version -> confirm(3, "versions: {v1: " + version + "}", "how the time is spelt"));
    Optional<String> keyType = key.map(topic.fields()::get);
    boolean sharesKeys =
        stages != null && keyType.isPresent() && keyType.get().equals(firstKeyType);
    firstKeyType = firstKeyType == null ? keyType.orElse("") : firstKeyType;
    List<String> described =
        topic.fields().keySet().stream()
            .filter(field -> !Optional.of(field).equals(time))
            .filter(field -> topic.schema() == null || topic.describe(field).isPresent())
            .filter(
                field -> !Optional.of(field).equals(key) || (topic.schema() == null && !sharesKeys))
            .toList();
    if (topic.fields().isEmpty()) {
      yaml.line(3, "fields: {" + FILL_IN + ": long 0..1_000}", "the records' other fields");
    } else if (!described.isEmpty()) {
      confirm(3, "fields:", "names as in the records, and realistic ranges");
      for (String field : described) {
        String description = topic.describe(field).orElse(FILL_IN);
        boolean isKey = Optional.of(field).equals(key);
        yaml.line(4, quoted(field) + ": " + (isKey ? description.split(" ", -1)[0] : description));
      }
    }
    if (!compare) {
      yaml.line(3, "# filter: FIELD > 0", "if only some events count");
    }
    yaml.line(3, "watermarks:");
    guess(4, "disorder", duration(input.disorderMillis()), "how far out of order events may be");
    duration(input.idlenessMillis())
        .ifPresent(idleness -> confirm(4, "idleness: " + idleness, "when a partition is idle"));
    if (input.assignedLater()) {
      confirm(4, "per-partition: false", "the job assigns them after its source");
    }
  }

  private void format(Topic topic) {
    String format = topic.registry() ? "confluent-avro" : topic.schema() == null ? "json" : "avro";
    confirm(3, "format: " + format, "json, avro, confluent-avro, protobuf or codec");
    if (topic.schema() != null) {
      yaml.line(3, "schema: '" + topic.schema().replace("'", "''") + "'");
    } else if (topic.registry()) {
      yaml.line(3, "schema: " + FILL_IN, "an .avsc file");
    }
  }

  private void window() {
    yaml.line(1, "window:");
    if (job.inputs().size() > 1) {
      guess(2, "input", inputName(true), "the input that is windowed");
    }
    Map<String, Long> millis = job.windows().isEmpty() ? Map.of() : job.windows().get(0).millis();
    if (job.windows().isEmpty()) {
      yaml.line(2, "stage: " + FILL_IN, "the uid of the operator that stands for a window");
      yaml.line(2, "lineage: values-only");
    } else if (job.windows().size() > 1) {
      confirm(2, "stage: " + quoted(job.windows().get(0).stage()), "the first of several windows");
    }
    if (Collections.disjoint(millis.keySet(), Set.of("tumbling", "sliding", "session"))) {
      yaml.line(2, "tumbling: " + FILL_IN, "or sliding and slide, or session; in event time");
    }
    millis.forEach((key, value) -> confirm(2, key + ": " + Yaml.duration(value), "as required?"));
    String late =
        first(job, Rows.LATE).map(out -> quoted(Topic.of(out.end()).name())).orElse("dropped");
    confirm(2, "late: " + late, "where events beyond the lateness belong");
  }

  private void join(JobSketch.Join join) {
    yaml.line(1, "join:");
    guess(2, "input", inputName(false), "the input that has the partners");
    if (job.joins().size() > 1) {
      confirm(2, "stage: " + quoted(join.stage()), "the first of several joins");
    }
    if (join.millis().isEmpty()) {
      confirm(2, "kind: as-of", "the newest partner at the window's end; or interval");
      yaml.line(2, "lineage: values-only", "a function of the job's picks the partner");
    } else {
      yaml.line(2, "kind: interval");
      join.millis()
          .forEach((key, value) -> confirm(2, key + ": " + Yaml.duration(value), "as required?"));
      confirm(2, "drop-updates: true", "Flink's interval join drops a window's later firings");
    }
  }

  private void output(JobSketch.Output output) {
    Topic topic = Topic.of(output.end());
    yaml.line(2, quoted(topic.name()) + ":");
    boolean holdsResults = isWrittenBy(topic, Optional.of(results(job)));
    if (stages != null) {
      yaml.line(3, "from: " + stages.streamOf(topic.name()));
      guarantee(output);
      return;
    }
    if (!compare && !holdsResults && !isWrittenBy(topic, first(job, Rows.LATE))) {
      leftOut.add(
          "the output %s is drafted as `holds: unchecked`. Say what it holds, or draft with --compare, which checks it."
              .formatted(topic.name()));
      confirm(3, "holds: unchecked", "or delete this, and name it in an input's `unreadable`");
      return;
    }
    if (compare && !holdsResults && isWrittenBy(topic, first(job, Rows.LATE))) {
      leftOut.add(
          "the output %s is drafted as `holds: unchecked`, since no event is late under compare."
              .formatted(topic.name()));
      confirm(3, "holds: unchecked", "an output that gets no row keeps a run from passing");
      return;
    }
    format(topic);
    guarantee(output);
    if (compare) {
      yaml.line(3, "# fields: {FIELD: ignored}", "such as the time of writing, or a random id");
      yaml.line(3, "# tolerance: 1e-9", "if a floating-point sum depends on the order");
      yaml.line(3, "# key: [FIELD]", "for an upsert");
    } else if (holdsResults) {
      yaml.line(3, "fields:", "formulas: key, window.start, count(), sum(FIELD), ..., or ignored");
      Set<String> fields = topic.fields().isEmpty() ? Set.of("FIELD") : topic.fields().keySet();
      fields.forEach(field -> yaml.line(4, quoted(field) + ": " + FILL_IN));
    }
  }

  /** The job's own is not copied: a forgotten one is among the commonest mistakes. */
  private void guarantee(JobSketch.Output output) {
    confirm(
        3,
        "guarantee: exactly-once",
        "or at-least-once, or upsert"
            + (output.guarantee() == null ? "" : "; the sink is set to " + output.guarantee()));
  }

  private static boolean isWrittenBy(Topic topic, Optional<JobSketch.Output> sink) {
    return sink.map(each -> Topic.of(each.end()).name()).equals(Optional.of(topic.name()));
  }

  static JobSketch.Output results(JobSketch job) {
    return first(job, Rows.RESULTS).orElse(job.outputs().get(0));
  }

  private static Optional<JobSketch.Output> first(JobSketch job, Rows rows) {
    return job.outputs().stream().filter(output -> output.rows() == rows).findFirst();
  }

  private Optional<String> inputName(boolean feedsWindow) {
    return job.inputs().stream()
        .filter(input -> input.feedsWindow() == feedsWindow)
        .map(input -> quoted(Topic.of(input.end()).name()))
        .findFirst();
  }

  private static Optional<String> duration(@Nullable Long millis) {
    return Optional.ofNullable(millis).map(Yaml::duration);
  }

  private void guess(int depth, String key, Optional<String> value, String meaning) {
    if (value.isPresent()) {
      confirm(depth, key + ": " + value.get(), meaning);
    } else {
      yaml.line(depth, key + ": " + FILL_IN, meaning);
    }
  }

  private void confirm(int depth, String line, String meaning) {
    yaml.line(depth, line, CONFIRM + ": " + meaning);
  }
}
