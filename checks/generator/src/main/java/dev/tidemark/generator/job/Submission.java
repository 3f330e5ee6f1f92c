package dev.tidemark.generator.job;

import static dev.tidemark.generator.job.Yaml.section;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The {@code pipeline} section that runs a job. Its jars are in {@code ../lib}. */
public final class Submission {
  private Submission() {}

  public static Map<String, Object> of(Job job) {
    List<String> jars = new ArrayList<>();
    jars.add("../lib/job/*.jar");
    jars.add("../lib/kafka-" + job.flink() + "/*.jar");
    if (job.source().avro() || job.sink().avro()) {
      jars.add("../lib/avro/*.jar");
    }
    Map<String, Object> pipeline = section("name", "generated-" + job.seed(), "engine", "flink");
    pipeline.put("flink-version", job.flink());
    if (job.sink().store() == Sink.Store.TABLE) {
      jars.add("../lib/jdbc-1.20/*.jar");
      pipeline.put("tables", section("rows", table(job)));
    }
    pipeline.put("jars", jars);
    pipeline.put("parallelism", job.parallelism());
    if (job.inSql()) {
      pipeline.put("entry-point", "org.example.script.GeneratedSql");
      pipeline.put("configuration", settings(job));
      pipeline.put("options", section("sql", Sql.script(job)));
    } else {
      pipeline.put("entry-point", "com.example.generated.GeneratedJob");
      pipeline.put("options", options(job));
    }
    return pipeline;
  }

  private static String table(Job job) {
    return "CREATE TABLE results (%s, PRIMARY KEY (%s))"
        .formatted(
            Sql.declare(job.columns()).replace("STRING", "TEXT"),
            String.join(", ", job.sink().key()));
  }

  private static Map<String, Object> settings(Job job) {
    Map<String, Object> settings = section("execution.checkpointing.interval", "30 s");
    settings.put("table.local-time-zone", "UTC");
    if (job.source().timed()) {
      settings.put("table.exec.source.idle-timeout", Source.IDLENESS_MILLIS + " ms");
    }
    if (job.api() == Job.Api.MINI_BATCH_SQL) {
      settings.put("table.exec.mini-batch.enabled", "true");
      settings.put("table.exec.mini-batch.allow-latency", "2 s");
      settings.put("table.exec.mini-batch.size", "100");
    }
    return settings;
  }

  private static Map<String, Object> options(Job job) {
    Source source = job.source();
    Sink sink = job.sink();
    String time = " disorder=" + source.disorderMillis() + " idleness=" + Source.IDLENESS_MILLIS;
    Map<String, Object> options =
        section("source", "topics key=" + source.key() + (source.timed() ? time : ""));
    options.put(
        "steps",
        job.steps().stream().map(step -> step.terms(job) + "\n").collect(Collectors.joining()));
    options.put(
        "sink",
        "rows store=%s delivery=%s fields=%s%s"
            .formatted(
                sink.store(),
                sink.transactional() ? "EXACTLY_ONCE" : "AT_LEAST_ONCE",
                String.join(",", Column.names(job.columns())),
                sink.key().isEmpty() ? "" : " key=" + String.join(",", sink.key())));
    if (source.avro()) {
      for (String input : job.inputs()) {
        options.put(input + "-schema", Column.avroSchema(input, source.columns(input)));
      }
    }
    if (sink.avro()) {
      options.put("rows-schema", Column.avroSchema("rows", job.columns()));
    }
    return options;
  }
}
