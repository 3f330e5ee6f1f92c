package dev.tidemark.cli.starter;

import dev.tidemark.cli.support.SpecOptions;
import dev.tidemark.sim.spi.Hazard;
import dev.tidemark.sim.spi.JobSketch;
import dev.tidemark.spec.Assumption;
import java.util.List;

/**
 * The outputs whose sinks run on a database once the spec has their tables. A job does not hold its
 * tables' keys and constraints, which decide what a replay does, so the draft asks for them.
 */
record DatabaseTables(List<String> outputs) {
  /** Only the table shows whether rows replace each other, so this line becomes a blank too. */
  static final String GUARANTEE_WHILE_TRIED = "guarantee: exactly-once # of the stand-in";

  static DatabaseTables of(JobSketch job) {
    return new DatabaseTables(
        job.outputs().stream()
            .filter(JobSketch.Output::inDatabase)
            .map(output -> Topic.of(output.end()).name())
            .distinct()
            .toList());
  }

  /** Whether a hazard is that of a stand-in which a table makes needless. */
  boolean cure(Hazard hazard) {
    return hazard.assumption() == Assumption.SINK_GUARANTEE
        && outputs.stream().anyMatch(output -> output.equals(hazard.subject()));
  }

  /** Adds a blank for each table to a draft that begins with the job's pipeline. */
  String askedIn(String draft, Deployment job) {
    if (outputs.isEmpty()) {
      return draft;
    }
    Yaml yaml = new Yaml();
    if (job.tables.isEmpty()) {
      yaml.line(1, "tables:", "the sink runs on these; see docs/flink-jdbc.md");
    }
    for (String output : outputs) {
      yaml.line(
          2,
          Yaml.quoted(output) + ": " + SpecOptions.FILL_IN,
          "its CREATE TABLE as production has it, with keys and constraints");
    }
    Yaml guarantee = new Yaml();
    guarantee.line(
        3,
        "guarantee: " + SpecOptions.FILL_IN,
        "exactly-once, at-least-once, or upsert with its `key` if rows overwrite each other");
    String pipeline = job.pipeline();
    return pipeline
        + yaml
        + draft
            .substring(pipeline.length())
            .replace(GUARANTEE_WHILE_TRIED, guarantee.toString().strip());
  }
}
