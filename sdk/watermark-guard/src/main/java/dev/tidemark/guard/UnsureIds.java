package dev.tidemark.guard;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.flink.api.connector.sink2.SupportsCommitter;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.connector.sink2.SupportsPostCommitTopology;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.runtime.partitioner.ForwardPartitioner;

/**
 * Finds the operators whose id in a savepoint depends on which guard took it. With chaining off,
 * the guard of 0.7.0 chained the steps that were defined before it and do not lead to it. An
 * operator with no uid has its id from what is chained to it, and from the ids of its inputs.
 */
final class UnsureIds {
  private UnsureIds() {}

  /** Takes the job's steps in the order of their definition, and those with all their inputs. */
  static void refuse(List<Transformation<?>> defined, Set<Transformation<?>> steps) {
    Set<Transformation<?>> unsure = new LinkedHashSet<>();
    for (Transformation<?> step : besideTheFirstGuard(defined)) {
      steps.stream()
          .filter(input -> input.getParallelism() == step.getParallelism() && forwards(input, step))
          .forEach(input -> spread(input, steps, unsure));
      if (becomesSeveralOperators(step) && !Chains.neverChains(step)) {
        spread(step, steps, unsure);
      }
    }
    List<String> names =
        unsure.stream()
            .filter(step -> !isPinned(step))
            .map(Transformation::getName)
            .collect(Collectors.toList());
    if (!names.isEmpty()) {
      throw new IllegalStateException(
          "WatermarkGuard needs fixed ids for "
              + names
              + ". Chaining is off in this job, and the guard of 0.7.0 gave them other ids than"
              + " Flink does, so they could lose their saved state. In a new job, give each a uid."
              + " In a running one, pin each one's present id with setUidHash, or those of a sink's"
              + " writer and committers with sinkTo(sink, CustomSinkOperatorUidHashes). Flink's"
              + " metrics report each id as operator_id.");
    }
  }

  private static boolean becomesSeveralOperators(Transformation<?> step) {
    return isSink(step, SupportsCommitter.class) || isSink(step, SupportsPreWriteTopology.class);
  }

  private static boolean isSink(Transformation<?> step, Class<?> kind) {
    return step instanceof SinkTransformation
        && kind.isInstance(((SinkTransformation<?, ?>) step).getSink());
  }

  private static boolean isPinned(Transformation<?> step) {
    if (!(step instanceof SinkTransformation)) {
      return step.getUserProvidedNodeHash() != null;
    }
    var ids = ((SinkTransformation<?, ?>) step).getSinkOperatorsUidHashes();
    return ids.getWriterUidHash() != null
        && (ids.getCommitterUidHash() != null || !isSink(step, SupportsCommitter.class))
        && (ids.getGlobalCommitterUidHash() != null
            || !isSink(step, SupportsPostCommitTopology.class));
  }

  private static Set<Transformation<?>> besideTheFirstGuard(List<Transformation<?>> defined) {
    Set<Transformation<?>> earlier = new LinkedHashSet<>();
    for (Transformation<?> step : defined) {
      if (Chains.isGuard(step)) {
        step.getTransitivePredecessors().forEach(earlier::remove);
        break;
      }
      earlier.add(step);
    }
    return earlier;
  }

  private static boolean forwards(Transformation<?> operator, Transformation<?> step) {
    if (step.getInputs().size() != 1) {
      return false;
    }
    Transformation<?> input = step.getInputs().get(0);
    if (input instanceof PhysicalTransformation) {
      return input.equals(operator);
    }
    boolean shuffles =
        input instanceof PartitionTransformation
            && !(((PartitionTransformation<?>) input).getPartitioner()
                instanceof ForwardPartitioner);
    return !shuffles && forwards(operator, input);
  }

  private static void spread(
      Transformation<?> operator, Set<Transformation<?>> steps, Set<Transformation<?>> unsure) {
    if (operator.getUid() == null && unsure.add(operator)) {
      steps.stream()
          .filter(step -> step instanceof PhysicalTransformation && Chains.reads(step, operator))
          .forEach(step -> spread(step, steps, unsure));
    }
  }
}
