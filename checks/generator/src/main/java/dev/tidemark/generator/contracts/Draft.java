package dev.tidemark.generator.contracts;

import static dev.tidemark.generator.job.Yaml.duration;
import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Sink;
import dev.tidemark.generator.job.Source;
import dev.tidemark.generator.job.Submission;
import dev.tidemark.generator.steps.IntervalJoin;
import dev.tidemark.generator.steps.Window;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A right job's spec. It begins with what all contracts share, and one of them fills it in. */
public final class Draft {
  final Job job;
  final Map<String, Object> contract = section();
  final Map<String, Object> trades;
  final Map<String, Object> rows;
  final Map<String, Object> outputs = section();
  final Map<String, Object> traffic = section();
  final Map<String, Object> environment = section();

  Draft(Job job) {
    this.job = job;
    Map<String, Object> inputs = section();
    trades = input("trades");
    inputs.put("trades", trades);
    if (job.inputs().contains("quotes")) {
      inputs.put("quotes", input("quotes"));
      traffic.put("quotes", section("share", "20%"));
    }
    contract.put("inputs", inputs);
    rows = output();
    outputs.put("rows", rows);
  }

  private Map<String, Object> input(String name) {
    Source source = job.source();
    Map<String, Object> fields = section();
    Column.names(source.columns(name)).stream()
        .filter(field -> !field.equals("ts"))
        .forEach(field -> fields.put(field, source.range(field)));
    if (!name.equals("trades")) {
      // So that it shares their keys.
      fields.remove(source.key());
    }
    Map<String, Object> input = section("key", source.key(), "fields", fields);
    if (source.timed()) {
      // SQL's watermark is a millisecond ahead of forBoundedOutOfOrderness.
      long disorder = source.disorderMillis() - (job.inSql() ? 1 : 0);
      input.put("time", "ts");
      input.put(
          "watermarks",
          section("disorder", duration(disorder), "idleness", duration(Source.IDLENESS_MILLIS)));
    } else if (job.seed() % 4 != 0) {
      // A spec may say so, or leave the key out.
      input.put("watermarks", 0);
    }
    if (source.avro()) {
      input.put("format", "avro");
      input.put("schema", Column.avroSchema(name, source.columns(name)));
    }
    return input;
  }

  private Map<String, Object> output() {
    Sink sink = job.sink();
    String guarantee = sink.guarantee().name().toLowerCase(Locale.ROOT).replace('_', '-');
    Map<String, Object> output =
        section("guarantee", guarantee, "format", sink.avro() ? "avro" : "json");
    if (sink.avro()) {
      output.put("schema", Column.avroSchema("rows", job.columns()));
    }
    if (sink.inKafka() && sink.key().size() == 1 && !job.inSql()) {
      output.put("record-key", job.source().key());
    }
    return output;
  }

  /** Each contract but a {@code window} must be told by what an upsert's rows replace others. */
  void nameUpsertKey() {
    if (job.sink().upserts()) {
      rows.put("key", job.sink().key());
    }
  }

  /** Gives the topic {@code late} these keys, if the job writes it. */
  void late(Object... pairs) {
    if (job.first(Window.class).filter(Window::lateOutput).isPresent()) {
      outputs.put("late", section(pairs));
    }
  }

  static Map<String, Object> copiesOf(List<Column> columns) {
    Map<String, Object> fields = section();
    columns.forEach(column -> fields.put(column.name(), column.name()));
    return fields;
  }

  /** The spec that holds a job to this contract: the right job, or a mutant of it. */
  public Map<String, Object> specOf(Job submitted) {
    Map<String, Object> pipeline = Submission.of(submitted);
    if (!environment.isEmpty()) {
      pipeline.put("environment", environment);
    }
    Map<String, Object> workload = section("events", Source.EVENTS, "keys", job.source().keys());
    workload.put("span", duration(Source.SPAN_MILLIS));
    if (job.first(IntervalJoin.class).filter(IntervalJoin::isLong).isPresent()) {
      workload.putAll(section("keys", 200, "skew", "uniform"));
    }
    if (!traffic.isEmpty()) {
      workload.put("inputs", traffic);
    }
    if (job.inSql() && job.source().timed()) {
      workload.put("edges", section("negative-time", "never"));
    }
    contract.put("outputs", outputs);
    Map<String, Object> spec =
        section("pipeline", pipeline, "workload", workload, "contract", contract);
    Map<String, Object> assumed = section();
    if (losesItsWatermark()) {
      assumed.put("no-too-late-after-restore", true);
    }
    if (job.sink().store() == Sink.Store.TABLE) {
      // A plain upsert lets a task that has been replaced write over its successor's row.
      assumed.put("fenced-store", true);
    }
    if (!assumed.isEmpty()) {
      spec.put("assume", assumed);
    }
    return spec;
  }

  /** These operators of Flink forget it in a restore, and no guard can stand before them. */
  private boolean losesItsWatermark() {
    boolean sqlWindow =
        job.inSql()
            && job.flink().equals("1.20")
            && job.first(Window.class).filter(it -> it.kind() != Window.Kind.TUMBLING).isPresent();
    return sqlWindow || job.has(IntervalJoin.class);
  }
}
