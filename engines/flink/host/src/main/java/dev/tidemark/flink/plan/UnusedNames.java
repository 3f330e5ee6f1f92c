package dev.tidemark.flink.plan;

import dev.tidemark.determinism.ClassReferences;
import dev.tidemark.determinism.Sandbox;
import dev.tidemark.flink.bind.JobNames;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Refuses the keys of bindings, stubs and tables that no version of a job has any use for. */
public final class UnusedNames {
  private static final String PRODUCER = "org.apache.kafka.clients.producer.KafkaProducer";

  private final Spec spec;
  private final List<JobPlan> versions;

  private UnusedNames(Spec spec, List<JobPlan> versions) {
    this.spec = spec;
    this.versions = versions;
  }

  public static void refuse(Spec spec, List<JobPlan> versions) {
    // Either may be left with the names of a previous release that it does not run.
    if (!spec.workload().cutDown() && spec.pipeline().whyNoPrevious() == null) {
      new UnusedNames(spec, versions).refuse();
    }
  }

  private void refuse() {
    Blockers blockers = new Blockers();
    PipelineSpec pipeline = spec.pipeline();
    for (Map.Entry<String, String> binding : pipeline.bindings().entrySet()) {
      if (!mayBeUsed(binding.getKey(), binding.getValue())
          && !wasDeployed(binding.getKey(), then -> keys(then.bindings()))) {
        blockers.add(
            "pipeline.bindings has \"%s\", which is no topic that the job reads or writes, and no name, uid or class of a source or sink. Correct it, or remove it."
                .formatted(binding.getKey()));
      }
    }
    for (String key : keys(pipeline.stubs())) {
      if (!any(names -> names.lookups.contains(key))
          && !wasDeployed(key, then -> keys(then.stubs()))) {
        blockers.add(
            "pipeline.stubs has \"%s\", which is no name, uid or class of an asynchronous operator. Correct it, or remove it."
                .formatted(key));
      }
    }
    for (String output : keys(pipeline.tables())) {
      if (any(names -> names.outputsInTopics.contains(output))
          && !any(names -> names.outputsInTables.contains(output))) {
        blockers.add(
            "pipeline.tables has \"%s\", but the job writes that output to Kafka. Remove the table."
                .formatted(output));
      }
    }
    blockers.refuseIfAny();
  }

  /** The deployed release is not planned here, and may be what a name is for. */
  private boolean wasDeployed(String key, Function<PipelineSpec, Set<String>> names) {
    PipelineSpec pipeline = spec.pipeline();
    var former = new PipelineSpec.Consumer(PipelineSpec.PREVIOUS, Map.of());
    return pipeline.formerTerms() != null
        && names.apply(pipeline.submittedAs(former)).contains(key);
  }

  private static Set<String> keys(@Nullable Map<String, String> section) {
    return Objects.requireNonNullElse(section, Map.<String, String>of()).keySet();
  }

  private boolean mayBeUsed(String key, String boundTo) {
    return any(names -> names.connectors.contains(key) || names.reads(key))
        || (spec.contract().outputs().containsKey(boundTo)
            && (any(JobNames::mayWriteAnywhere) || Sandbox.exempt(this::hasOwnProducer)));
  }

  private boolean any(Predicate<JobNames> test) {
    return versions.stream().map(JobPlan::names).anyMatch(test);
  }

  private boolean hasOwnProducer() {
    PipelineSpec pipeline = spec.pipeline();
    return IntStream.range(0, versions.size())
        .anyMatch(
            each ->
                ClassReferences.reach(
                    PRODUCER,
                    pipeline.submittedAs(pipeline.consumers().get(each)).entryPoint(),
                    versions.get(each).userCode()));
  }
}
