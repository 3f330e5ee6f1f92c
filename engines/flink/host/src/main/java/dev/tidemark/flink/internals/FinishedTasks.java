package dev.tidemark.flink.internals;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.runtime.checkpoint.FullyFinishedOperatorState;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.checkpoint.VertexFinishedStateChecker;
import org.apache.flink.runtime.executiongraph.ExecutionJobVertex;
import org.apache.flink.runtime.executiongraph.ExecutionVertex;
import org.apache.flink.runtime.executiongraph.IntermediateResult;
import org.apache.flink.runtime.jobgraph.JobEdge;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.runtime.jobgraph.JobVertexID;
import org.apache.flink.runtime.jobgraph.OperatorID;

/**
 * Runs the job manager's own check of a checkpoint in which some operators have finished. A trial
 * has no execution graph, so the checker gets one that holds only the vertices and their inputs.
 */
public final class FinishedTasks {
  private FinishedTasks() {}

  /** Throws what Flink does if it would refuse to restore this job from such a checkpoint. */
  public static void requireFit(JobGraph job, Set<OperatorID> finished) {
    Map<JobVertexID, ExecutionJobVertex> vertices = new LinkedHashMap<>();
    for (JobVertex chain : job.getVerticesSortedTopologicallyFromSources()) {
      ExecutionJobVertex vertex = Reflection.blank(ExecutionJobVertex.class);
      List<IntermediateResult> inputs =
          chain.getInputs().stream().map(edge -> resultOf(edge, vertices)).toList();
      Reflection.set(vertex, "jobVertex", chain);
      Reflection.set(vertex, "inputs", inputs);
      Reflection.set(vertex, "taskVertices", new ExecutionVertex[0]);
      vertices.put(chain.getID(), vertex);
    }
    Map<OperatorID, OperatorState> states = new HashMap<>();
    finished.forEach(id -> states.put(id, Reflection.blank(FullyFinishedOperatorState.class)));
    new VertexFinishedStateChecker(new LinkedHashSet<>(vertices.values()), states)
        .validateOperatorsFinishedState();
  }

  private static IntermediateResult resultOf(
      JobEdge edge, Map<JobVertexID, ExecutionJobVertex> vertices) {
    IntermediateResult result = Reflection.blank(IntermediateResult.class);
    Reflection.set(result, "producer", vertices.get(edge.getSource().getProducer().getID()));
    return result;
  }
}
