package dev.tidemark.dist.flink;

import dev.tidemark.dist.flink.jobs.LengthsJob;
import java.nio.file.Path;
import java.util.stream.LongStream;

/** A few small trials of {@link LengthsJob}, under a contract that the test gives. */
record LengthsRun(Path folder, String contract) {
  static final String FIELDS =
      "time: ignored, count: ignored, start: ignored, end: ignored, rate: ignored";

  private static final String SPEC =
      """
      pipeline: {name: lengths, engine: flink, jars: ['%s', '%s'], entry-point: %s, parallelism: 2}
      workload: {events: 600, keys: 20, span: 2h, edges: never}
      assume: {no-too-late-after-restore: true}
      faults: {search: none}
      contract:
      """;

  static String input(String name, boolean withWatermarks) {
    return "%s: {key: key, time: time, fields: {amount: long 1..50, count: id}%s}"
        .formatted(name, withWatermarks ? ", watermarks: 5s" : "");
  }

  static String underAModel(Class<?> model, boolean asAStage, boolean withWatermarks) {
    String terms =
        asAStage
            ? "stages: {sum: {key: key, model: {class: %s, emits: {key: string, amount: long}}}}, outputs: {sum: {from: sum, fields: {key: key, amount: amount, %s}}}"
            : "model: {class: %s, stage: sum}, outputs: {sum: {fields: {%s}}}";
    return "inputs: {%s}, ".formatted(input("events", withWatermarks))
        + terms.formatted(model.getName(), FIELDS);
  }

  static String underAQuery(String query, String inputs) {
    return "inputs: {%s}, compare: fault-free, outputs: {sum: {fields: {%s}, query: \"%s\"}}"
        .formatted(inputs, FIELDS, query);
  }

  TimeRun with(String... settings) throws Exception {
    return of(LongStream.rangeClosed(1, 4), settings);
  }

  TimeRun of(LongStream seeds, String... settings) throws Exception {
    String yaml =
        SPEC.formatted(
            HostedJob.pack(folder),
            Examples.file("flink-risk", "target/flink-risk.jar"),
            LengthsJob.class.getName());
    return TimeRun.of(folder, yaml + "  {" + contract + "}", seeds, settings);
  }
}
