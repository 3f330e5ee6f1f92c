package dev.tidemark.flink.plan;

import dev.tidemark.flink.bind.JobNames;
import dev.tidemark.sim.spi.Dataflow;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.OperatorID;

/**
 * One version of a job, ready to run.
 *
 * @param stages in the order of the dataflow's
 * @param operatorNames each with its uid, for messages
 * @param uncheckedAssigners the operators whose watermarks the contract has no rule for
 * @param mayReadWatermarksUnseen as {@link WatermarkReaders} finds
 * @param names what the spec may name in it
 * @param notes where a trial departs from the job's own settings, in sentences
 */
public record JobPlan(
    ClassLoader userCode,
    JobGraph graph,
    Dataflow dataflow,
    List<StagePlan> stages,
    boolean aligned,
    ExecutionConfig executionConfig,
    OwnSettings own,
    Map<OperatorID, String> operatorNames,
    List<String> uncheckedAssigners,
    boolean mayReadWatermarksUnseen,
    Retractions retractions,
    Buffers buffers,
    Guards guards,
    JobNames names,
    List<String> notes) {
  /** Whether it has a source that never ends in production. */
  public boolean isEndless() {
    return stages.stream()
        .map(StagePlan::source)
        .anyMatch(source -> source != null && !source.endsInProduction());
  }
}
