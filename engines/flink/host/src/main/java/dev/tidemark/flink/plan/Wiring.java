package dev.tidemark.flink.plan;

import dev.tidemark.verdict.JobMap;
import dev.tidemark.verdict.Texts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.jspecify.annotations.Nullable;

/** A job's operators as a person knows them, for an explanation to point at. */
public final class Wiring {
  private static final int CLAUSE_CHARACTERS = 400;
  private static final Pattern NUMBERED = Pattern.compile("\\[\\d+]");

  private Wiring() {}

  /** A sink's writer stands for its committers too. */
  public static List<JobMap.Node> of(JobPlan job) {
    Map<Integer, JobMap.Node> nodes = new LinkedHashMap<>();
    for (int stage = 0; stage < job.stages().size(); stage++) {
      StreamConfig head = new StreamConfig(job.stages().get(stage).vertex().getConfiguration());
      add(
          job,
          stage,
          head.getTransitiveChainedTaskConfigsWithSelf(job.userCode()),
          head,
          head.getInPhysicalEdges(job.userCode()),
          nodes);
    }
    return List.copyOf(nodes.values());
  }

  private static void add(
      JobPlan job,
      int stage,
      Map<Integer, StreamConfig> chain,
      StreamConfig operator,
      List<StreamEdge> inputs,
      Map<Integer, JobMap.Node> nodes) {
    List<Integer> from = inputs.stream().map(StreamEdge::getSourceId).distinct().toList();
    if (from.stream()
        .map(nodes::get)
        .anyMatch(input -> input == null || input.name().endsWith(": Writer"))) {
      return;
    }
    StagePlan plan = job.stages().get(stage);
    StagePlan.Tapped tapped = plan.tapped();
    int id = operator.getVertexID();
    nodes.put(
        id,
        new JobMap.Node(
            id,
            operator.getOperatorName(),
            clause(operator.getOperatorName(), plan.vertex()),
            job.dataflow().stages().get(stage).name(),
            from,
            inputs.stream().anyMatch(Planner::isDealt),
            tapped != null && tapped.node() == id ? tapped.stage() : null,
            FunctionNames.of(operator)));
    for (StreamEdge edge : operator.getChainedOutputs(job.userCode())) {
      add(
          job,
          stage,
          chain,
          Objects.requireNonNull(chain.get(edge.getTargetId())),
          List.of(edge),
          nodes);
    }
  }

  /** The planner names an operator {@code Calc[3]}, and describes it as {@code [3]:Calc(...)}. */
  private static @Nullable String clause(String name, JobVertex vertex) {
    Matcher number = NUMBERED.matcher(name);
    if (!number.find() || vertex.getOperatorPrettyName() == null) {
      return null;
    }
    Matcher line =
        Pattern.compile(Pattern.quote(number.group()) + ":(\\w+\\(.*)")
            .matcher(vertex.getOperatorPrettyName());
    return line.find() ? Texts.start(line.group(1), CLAUSE_CHARACTERS) : null;
  }
}
