package dev.tidemark.guard;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.environment.CheckpointConfig;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.SideOutputTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;

/**
 * Aligns the barriers on every shuffle above a guard. Where two operators differ in parallelism,
 * Flink would add a rebalance that nobody can reach, so the same one is written out here.
 */
final class Shuffles {
  private final List<Runnable> checks = new ArrayList<>();

  private final Transformation<?> keyed;

  private Shuffles(Transformation<?> keyed) {
    this.keyed = keyed;
  }

  static Shuffles alignAbove(Transformation<?> keyed) {
    Shuffles shuffles = new Shuffles(keyed);
    above(keyed).forEach(shuffles::writeOut);
    above(keyed).forEach(Shuffles::align);
    return shuffles;
  }

  static void align(Transformation<?> step) {
    if (step instanceof PartitionTransformation) {
      ((PartitionTransformation<?>) step).getPartitioner().disableUnalignedCheckpoints();
    }
  }

  /** Refuses a job in which Flink would no longer rebalance there, and would chain instead. */
  void requireStillWanted() {
    checks.forEach(Runnable::run);
  }

  /**
   * Refuses unaligned checkpoints if Flink will add a rebalance that was not written out. That
   * happens where a parallelism was set, or left to the job's, only after the guard was added.
   */
  void requireAllAligned(StreamExecutionEnvironment job) {
    CheckpointConfig checkpoints = job.getCheckpointConfig();
    if (!checkpoints.isUnalignedCheckpointsEnabled()
        || checkpoints.getCheckpointingConsistencyMode() != CheckpointingMode.EXACTLY_ONCE) {
      return;
    }
    for (Transformation<?> reader : above(keyed)) {
      if (reader instanceof PhysicalTransformation && !readsSplits(reader)) {
        directWriters(reader)
            .filter(writer -> parallelism(job, writer) != parallelism(job, reader))
            .findFirst()
            .ifPresent(
                writer -> {
                  throw new IllegalStateException(
                      String.format(
                          "Checkpoints are unaligned, and WatermarkGuard cannot align the rebalance that Flink adds between \"%s\" and \"%s\". A rescale could then drop events as late. Call rebalance() between them.",
                          writer.getName(), reader.getName()));
                });
      }
    }
  }

  /** The operators that a step reads with no partitioning between them. */
  private static Stream<Transformation<?>> directWriters(Transformation<?> reader) {
    return reader.getInputs().stream()
        .flatMap(
            input ->
                input instanceof UnionTransformation || input instanceof SideOutputTransformation
                    ? directWriters(input)
                    : Stream.<Transformation<?>>of(input))
        .filter(PhysicalTransformation.class::isInstance);
  }

  private static int parallelism(StreamExecutionEnvironment job, Transformation<?> step) {
    return step.getParallelism() > 0 ? step.getParallelism() : job.getParallelism();
  }

  /** What readFile deals out to its readers are splits, and not events. */
  private static boolean readsSplits(Transformation<?> reader) {
    Object factory = Fields.field(reader, "operatorFactory");
    return factory != null
        && factory.getClass().getName().endsWith(".ContinuousFileReaderOperatorFactory");
  }

  private static List<Transformation<?>> above(Transformation<?> step) {
    return step.getInputs().stream()
        .flatMap(input -> input.getTransitivePredecessors().stream())
        .distinct()
        .collect(Collectors.toList());
  }

  private void writeOut(Transformation<?> reader) {
    if (readsSplits(reader)) {
      return;
    }
    for (String name : List.of("input", "input1", "input2", "regularInput")) {
      Object input = Fields.field(reader, name);
      if (reader instanceof PhysicalTransformation && input instanceof Transformation) {
        Fields.set(reader, name, rebalanced((Transformation<?>) input, reader));
      }
    }
  }

  @SuppressWarnings("unchecked") // A union's inputs have its type.
  private <T> Transformation<T> rebalanced(Transformation<T> input, Transformation<?> reader) {
    if (input instanceof UnionTransformation) {
      List<Transformation<T>> parts =
          input.getInputs().stream()
              .map(part -> rebalanced((Transformation<T>) part, reader))
              .collect(Collectors.toList());
      return parts.equals(input.getInputs()) ? input : new UnionTransformation<>(parts);
    }
    Transformation<?> writer =
        input instanceof SideOutputTransformation ? input.getInputs().get(0) : input;
    if (!(writer instanceof PhysicalTransformation) || !differ(writer, reader)) {
      return input;
    }
    checks.add(
        () -> {
          if (!differ(writer, reader)) {
            throw new IllegalStateException(
                String.format(
                    "Set the parallelism of \"%s\" and \"%s\" before WatermarkGuard.of, which has aligned the rebalance between them.",
                    writer.getName(), reader.getName()));
          }
        });
    var rebalance = new PartitionTransformation<>(input, new RebalancePartitioner<>());
    align(rebalance);
    return rebalance;
  }

  /** One that is left to the cluster may turn out to be the other's. */
  private static boolean differ(Transformation<?> writer, Transformation<?> reader) {
    return writer.getParallelism() > 0
        && reader.getParallelism() > 0
        && writer.getParallelism() != reader.getParallelism();
  }
}
