package dev.tidemark.flink.plan;

import dev.tidemark.flink.bind.Binding;
import dev.tidemark.flink.bind.BoundSource;
import dev.tidemark.flink.bind.Site;
import dev.tidemark.spec.PipelineSpec;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.operators.AbstractUdfStreamOperator;
import org.apache.flink.streaming.api.transformations.LegacySinkTransformation;
import org.apache.flink.streaming.runtime.operators.sink.SinkWriterOperatorFactory;
import org.jspecify.annotations.Nullable;

/** A job's graph with its own connectors left in place. It can be read, but not run. */
public final class UnboundGraph {
  private final Map<Integer, Transformation<?>> steps;
  private final Map<Integer, Connector> sources = new HashMap<>();
  private final StreamGraph graph;
  private final Map<String, String> sinkColumns;

  /** By their placeholders. Flink would open a sink's file system as it expands it. */
  private final IdentityHashMap<Sink<?>, Sink<?>> sinks = new IdentityHashMap<>();

  /** A source of the job's, and where it stands. */
  public record Connector(Object source, Site site) {}

  public UnboundGraph(PipelineSpec pipeline, ClassLoader userCode) {
    // Every connector is refused, which is of no interest here.
    Connectors unbound = new Connectors(List.of(new Onlooker()), new Blockers());
    graph =
        new Capture(unbound, new Blockers()).run(pipeline, pipeline.consumers().get(0), userCode);
    steps = unbound.steps();
    sinkColumns = unbound.names().sinkColumns;
  }

  public Map<String, String> sinkColumns() {
    return sinkColumns;
  }

  public StreamGraph graph() {
    return graph;
  }

  public Optional<Connector> sourceAt(StreamNode node) {
    return Optional.ofNullable(sources.get(node.getId()));
  }

  /** The node's {@code Sink} or {@code SinkFunction}, if it has one. */
  public @Nullable Object sinkAt(StreamNode node) {
    if (node.getOperatorFactory() instanceof SinkWriterOperatorFactory<?, ?> writer) {
      return sinks.get(writer.getSink());
    }
    // The Table API has an operator of its own around a sink's function.
    return steps.get(node.getId()) instanceof LegacySinkTransformation<?>
            && Operators.operator(node) instanceof AbstractUdfStreamOperator<?, ?> function
        ? function.getUserFunction()
        : null;
  }

  /** Empty for an operator that Flink added. */
  public Optional<TypeInformation<?>> elementsOf(StreamNode node) {
    return Optional.ofNullable(steps.get(node.getId())).map(Transformation::getOutputType);
  }

  private final class Onlooker implements Binding {
    @Override
    public Optional<BoundSource<?, ?>> bindSource(Object source, Site site) {
      sources.put(((Place) site).origin().getId(), new Connector(source, site));
      return Optional.empty();
    }

    @Override
    public Optional<Sink<?>> bindSink(Sink<?> sink, Site site) {
      Sink<?> placeholder = new DiscardingSink<>();
      sinks.put(placeholder, sink);
      return Optional.of(placeholder);
    }

    @Override
    public List<String> describe() {
      return List.of();
    }
  }
}
