package dev.tidemark.flink.plan;

import dev.tidemark.flink.bind.BoundSource;
import dev.tidemark.flink.doubt.TimeDoubt;
import dev.tidemark.flink.lineage.Tracing;
import dev.tidemark.taps.WatermarkDuty;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * One chain of operators, as its tasks need it.
 *
 * @param inputs by gate
 * @param outputs by writer
 * @param tracing the rule for each keyed operator, by its id in the stream graph
 * @param timeDoubts why an operator must not act on event time, likewise
 * @param punctual the windows for which no record can be late, likewise
 * @param timestamps how to read the event time of what an operator emits, likewise
 * @param timekeepers the operators whose watermarks are held to that duty, as a branch may have
 *     others
 * @param assigns whether one of its operators makes watermarks, used or not
 * @param source what the chain reads, if it is the head of the job
 * @param tapped the operator that stands for a stage of the contract, if it has one
 * @param neverEnds whether none of its operators is told that the input ends
 * @param endless those of its operators that are not, by their ids in the stream graph
 * @param idlesWithoutPartitions whether its readers go idle in production if they have no partition
 */
public record StagePlan(
    JobVertex vertex,
    ChainWiring wiring,
    int keyGroups,
    List<Input> inputs,
    List<Output> outputs,
    Map<Integer, Tracing> tracing,
    Map<Integer, TimeDoubt> timeDoubts,
    Set<Integer> punctual,
    Map<Integer, ToLongFunction<StreamRecord<?>>> timestamps,
    WatermarkDuty watermarks,
    Set<Integer> timekeepers,
    boolean assigns,
    @Nullable BoundSource<?, ?> source,
    @Nullable Tapped tapped,
    boolean neverEnds,
    Set<Integer> endless,
    boolean idlesWithoutPartitions,
    Finishing finishing) {

  /**
   * @param node its id in the stream graph
   * @param stage as taps number it
   * @param partnerInput Flink's number for the input that a join's partners take, or 0
   */
  public record Tapped(int node, int stage, int partnerInput) {}

  /**
   * An edge into the chain.
   *
   * @param edge its place in the dataflow
   * @param partners whether it brings a join's partners, or rules: records that no row stands for
   */
  public record Input(int edge, boolean partners) {}

  /**
   * An edge out of the chain.
   *
   * @param place among the stage's outputs in the dataflow
   * @param keyGroups of the receiver
   */
  public record Output(int place, int keyGroups) {}

  public int gateOf(int edge) {
    return inputs.stream().map(Input::edge).toList().indexOf(edge);
  }
}
