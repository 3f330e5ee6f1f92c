package dev.tidemark.flink.plan;

import dev.tidemark.flink.bind.Binding;
import dev.tidemark.flink.bind.BoundSource;
import dev.tidemark.flink.bind.Discarding;
import dev.tidemark.flink.bind.FileTable;
import dev.tidemark.flink.bind.JobNames;
import dev.tidemark.flink.bind.Site;
import dev.tidemark.flink.differences.Features;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.spec.PipelineSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.flink.api.common.eventtime.IngestionTimeAssigner;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.functions.source.ContinuousFileReaderOperatorFactory;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.operators.AbstractUdfStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.SourceOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.transformations.LegacySinkTransformation;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.TimestampsAndWatermarksTransformation;
import org.apache.flink.streaming.runtime.operators.sink.SinkWriterOperatorFactory;

/**
 * Offers each source and sink of one version of a job to the bindings. A Source or a Sink is
 * swapped before Flink makes the graph, and an operator of another kind in the finished graph.
 */
final class Connectors {
  private final List<Binding> bindings;
  private final Blockers blockers;
  private final Set<Integer> seen = new HashSet<>();
  private final Map<Integer, Transformation<?>> steps = new TreeMap<>();
  private final Set<Integer> silenced = new HashSet<>();
  private final Map<Integer, BoundSource<?, ?>> sources = new LinkedHashMap<>();
  private final Map<Integer, WatermarkStrategy<?>> strategies = new TreeMap<>();
  private final Map<Integer, StreamOperatorFactory<?>> operatorsById = new TreeMap<>();
  private final IdentityHashMap<Sink<?>, StreamOperatorFactory<?>> operatorsBySink =
      new IdentityHashMap<>();
  private final Set<Integer> partsOfSinks = new HashSet<>();
  private final EndlessSinks endless = new EndlessSinks();
  private final JobNames names = new JobNames();
  private boolean anyUnbounded;

  Connectors(List<Binding> bindings, Blockers blockers) {
    this.bindings = bindings;
    this.blockers = blockers;
  }

  JobNames names() {
    return names;
  }

  /** All that the job has added, by their ids in the stream graph. */
  Map<Integer, Transformation<?>> steps() {
    return steps;
  }

  /** By their ids in the stream graph. */
  Map<Integer, BoundSource<?, ?>> sources() {
    return sources;
  }

  /** The watermark strategy of each source and assigner, by its id in the stream graph. */
  Map<Integer, WatermarkStrategy<?>> strategies() {
    return strategies;
  }

  Features featuresIn(StreamGraph graph) {
    boolean inputEnds = sources.values().stream().anyMatch(BoundSource::endsInProduction);
    return new Features(graph, steps.values(), () -> watermarksIn(graph), inputEnds);
  }

  private List<Features.Watermarks> watermarksIn(StreamGraph graph) {
    List<Features.Watermarks> watermarks = new ArrayList<>();
    strategies.forEach(
        (id, strategy) -> {
          EventTimes.Traits traits = EventTimes.traits(strategy, graph);
          boolean inASource = steps.get(id) instanceof SourceTransformation<?, ?, ?>;
          watermarks.add(
              new Features.Watermarks(strategy, inASource, traits.silent(), traits.goesIdle()));
        });
    return watermarks;
  }

  /** Whether Flink added a node as it expanded a sink: a committer, or a step before or after. */
  boolean isAddedBySink(StreamNode node) {
    return partsOfSinks.contains(node.getId())
        || (!seen.contains(node.getId()) && !node.getInEdges().isEmpty());
  }

  /** Whether an operator is not to learn that the input ends. */
  boolean neverEnds(StreamNode node) {
    return endless.includes(node);
  }

  /** As Flink sees it, when it chooses a runtime mode. */
  boolean allAreBounded() {
    return !sources.isEmpty() && !anyUnbounded;
  }

  /**
   * @param ingestionTime whether Flink stamps the records of source functions by the clock
   */
  void bind(List<Transformation<?>> ends, boolean ingestionTime) {
    Map<Integer, Transformation<?>> all = upTo(ends);
    steps.putAll(all);
    for (Transformation<?> step : all.values()) {
      if (readsFile(step)) {
        Transformation<?> source = step.getInputs().get(0);
        seen.add(source.getId());
        bindSourceFunction(
            source,
            Internals.bypassFileReader((OneInputTransformation<?, ?>) step),
            Place.of(step, all.values(), names, blockers),
            ingestionTime);
      }
    }
    for (Transformation<?> step : all.values()) {
      if (!seen.add(step.getId())) {
        continue;
      }
      Site site = Place.of(step, all.values(), names, blockers);
      if (!step.getInputs().isEmpty()
          && step.getInputs().stream().allMatch(input -> silenced.contains(input.getId()))) {
        silence(step);
      } else if (step.getInputs().stream()
          .anyMatch(input -> partsOfSinks.contains(input.getId()))) {
        partsOfSinks.add(step.getId());
      } else if (step instanceof OneInputTransformation<?, ?> operator) {
        bindOperator(operator, site);
      } else if (step instanceof TimestampsAndWatermarksTransformation<?> assigner) {
        strategies.put(step.getId(), assigner.getWatermarkStrategy());
      } else if (step instanceof SourceTransformation<?, ?, ?> source) {
        bindSource(source, site);
      } else if (step instanceof LegacySourceTransformation<?> source) {
        bindSourceFunction(source, source.getOperator().getUserFunction(), site, ingestionTime);
      } else if (step instanceof SinkTransformation<?, ?> sink) {
        bindSink(sink, site);
      } else if (step instanceof LegacySinkTransformation<?> sink) {
        bindSinkFunction(sink, site);
      }
    }
  }

  /** By id. Flink's own list of predecessors stops one step above a broadcast's operator. */
  private static Map<Integer, Transformation<?>> upTo(List<Transformation<?>> ends) {
    Map<Integer, Transformation<?>> reached = new TreeMap<>();
    Deque<Transformation<?>> open = new ArrayDeque<>(ends);
    while (!open.isEmpty()) {
      Transformation<?> step = open.poll();
      if (reached.put(step.getId(), step) == null) {
        open.addAll(step.getInputs());
      }
    }
    return reached;
  }

  Optional<String> bindFileTable(FileTable table) {
    return first(binding -> binding.bindFileTable(table));
  }

  void replaceOperators(StreamGraph graph) {
    if (!sources.values().stream().allMatch(BoundSource::endsInProduction)) {
      endless.findIn(graph);
    }
    for (StreamNode node : graph.getStreamNodes()) {
      StreamOperatorFactory<?> replacement =
          node.getOperatorFactory() instanceof SinkWriterOperatorFactory<?, ?> writer
              ? operatorsBySink.get(writer.getSink())
              : operatorsById.get(node.getId());
      if (replacement != null) {
        Internals.replaceOperator(node, replacement);
      }
    }
  }

  private void bindSource(SourceTransformation<?, ?, ?> step, Site site) {
    strategies.put(step.getId(), step.getWatermarkStrategy());
    offerSource(step, step.getSource(), site)
        .ifPresent(bound -> Internals.replaceSource(step, bound));
  }

  private void bindSourceFunction(
      Transformation<?> step, Object function, Site site, boolean ingestionTime) {
    offerSource(step, function, site)
        .ifPresent(bound -> replaceFunction(step, bound, ingestionTime));
  }

  private <T> void replaceFunction(
      Transformation<?> step, BoundSource<T, ?> source, boolean ingestionTime) {
    WatermarkStrategy<T> strategy =
        ingestionTime
            ? WatermarkStrategy.<T>forMonotonousTimestamps()
                .withTimestampAssigner(context -> new IngestionTimeAssigner<>())
            : source.watermarks();
    operatorsById.put(step.getId(), new SourceOperatorFactory<>(source, strategy));
    strategies.put(step.getId(), strategy);
  }

  private static boolean readsFile(Transformation<?> step) {
    return step instanceof OneInputTransformation<?, ?> one
        && one.getOperatorFactory() instanceof ContinuousFileReaderOperatorFactory<?, ?>;
  }

  private Optional<BoundSource<?, ?>> offerSource(
      Transformation<?> step, Object source, Site site) {
    anyUnbounded |= !site.isBounded();
    site.answersTo(source);
    Optional<BoundSource<?, ?>> bound = first(binding -> binding.bindSource(source, site));
    bound.ifPresentOrElse(
        each -> sources.put(step.getId(), each),
        () ->
            site.refuse(
                "its source, a %s, stands for no input. Bind its name, uid or class to one under pipeline.bindings, or to '%s' if it makes its records with no thread or socket."
                    .formatted(source.getClass().getName(), PipelineSpec.ITSELF)));
    return bound;
  }

  private void bindSink(SinkTransformation<?, ?> step, Site site) {
    site.answersTo(step.getSink());
    for (Binding binding : bindings) {
      Optional<Sink<?>> bound = binding.bindSink(step.getSink(), site);
      if (bound.isPresent()) {
        Internals.replaceSink(step, bound.get());
        if (binding.readsRowsBack()) {
          endless.add(bound.get());
        }
        return;
      }
    }
    standIn(step.getSink(), site).ifPresent(operator -> replaceSink(step, operator));
  }

  private void replaceSink(SinkTransformation<?, ?> step, StreamOperatorFactory<?> operator) {
    Sink<?> placeholder = new DiscardingSink<>();
    operatorsBySink.put(placeholder, operator);
    Internals.replaceSink(step, placeholder);
  }

  /** Some connectors build a sink from operators of their own: a writer, and then a committer. */
  private void bindOperator(OneInputTransformation<?, ?> step, Site site) {
    Object operator =
        step.getOperatorFactory() instanceof SimpleOperatorFactory<?> simple
            ? simple.getOperator()
            : step.getOperatorFactory();
    for (Binding binding : bindings) {
      if (binding.bindOperator(operator, site)) {
        partsOfSinks.add(step.getId());
        if (binding.readsRowsBack()) {
          endless.addWriter(step.getId());
        }
        return;
      }
    }
    if (!(operator instanceof AbstractUdfStreamOperator<?, ?>
        && operator.getClass().getName().startsWith("org.apache.flink.streaming."))) {
      first(binding -> binding.standInForOperator(operator, site))
          .ifPresent(
              standIn -> {
                operatorsById.put(step.getId(), new StandIn(standIn));
                silenced.add(step.getId());
              });
    }
  }

  private void silence(Transformation<?> step) {
    silenced.add(step.getId());
    if (step instanceof SinkTransformation<?, ?> sink) {
      replaceSink(sink, new StandIn(new Discarding()));
    } else if (step instanceof OneInputTransformation<?, ?>
        || step instanceof LegacySinkTransformation<?>) {
      operatorsById.put(step.getId(), new StandIn(new Discarding()));
    }
  }

  private void bindSinkFunction(LegacySinkTransformation<?> step, Site site) {
    Object function =
        step.getOperatorFactory() instanceof SimpleOperatorFactory<?> simple
                && simple.getOperator() instanceof AbstractUdfStreamOperator<?, ?> operator
            ? operator.getUserFunction()
            : step.getOperatorFactory();
    site.answersTo(function);
    if (bindings.stream().noneMatch(binding -> binding.bindSinkFunction(function, site))) {
      standIn(function, site).ifPresent(operator -> operatorsById.put(step.getId(), operator));
    }
  }

  private Optional<StreamOperatorFactory<?>> standIn(Object sink, Site site) {
    Optional<OneInputStreamOperator<Object, Object>> operator =
        first(binding -> binding.standIn(sink, site));
    if (operator.isEmpty()) {
      site.refuse(
          "its sink, a %s, stands for no output. Bind its name, uid or class to one under pipeline.bindings. An output with 'holds: unchecked' leaves it out."
              .formatted(sink.getClass().getName()));
    }
    return operator.map(StandIn::new);
  }

  private <T> Optional<T> first(Function<Binding, Optional<T>> offer) {
    for (Binding binding : bindings) {
      Optional<T> taken = offer.apply(binding);
      if (taken.isPresent()) {
        return taken;
      }
    }
    return Optional.empty();
  }
}
