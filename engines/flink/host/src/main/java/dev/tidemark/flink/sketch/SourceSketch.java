package dev.tidemark.flink.sketch;

import dev.tidemark.flink.bind.Binding;
import dev.tidemark.flink.bind.SourceFormat;
import dev.tidemark.flink.internals.TableInternals;
import dev.tidemark.flink.plan.Operators;
import dev.tidemark.flink.plan.UnboundGraph;
import dev.tidemark.sim.spi.JobSketch;
import dev.tidemark.sim.spi.JobSketch.Trait;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.flink.api.common.eventtime.NoWatermarksGenerator;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.jspecify.annotations.Nullable;

/** What the graph shows of one source, and of the way that its records take. */
final class SourceSketch {
  private static final Pattern GROUPING =
      Pattern.compile("(?:groupBy|partitionBy|key)=\\[([^\\]]+)]|where=\\[\\(+(\\w+ = \\w+)");

  private static final Pattern COMPARISON =
      Pattern.compile("(\\w+)\\)?( = [\\w-]*'[^']+'|, Sarg\\[[^\\]]*)");
  private static final Pattern TEXT = Pattern.compile("'([^']+)'");

  final StreamNode node;
  final SourceFormat format;

  private final UnboundGraph job;
  private final UnboundGraph.Connector connector;

  /**
   * All that its records reach, nearest first, and those of them that come before any keyed state.
   */
  private final List<StreamNode> reach;

  private final List<StreamNode> unkeyed = new ArrayList<>();

  SourceSketch(UnboundGraph job, StreamNode node, List<Binding> bindings) {
    this.job = job;
    this.node = node;
    UnboundGraph.Connector own = job.sourceAt(node).orElseThrow();
    connector = own;
    format =
        bindings.stream()
            .flatMap(each -> each.formatOf(own.source(), own.site()).stream())
            .findFirst()
            .orElseThrow();
    reach =
        Operators.from(job.graph(), node).stream()
            .sorted()
            .map(job.graph()::getStreamNode)
            .toList();
    unkeyed.add(node);
    for (StreamNode next : reach) {
      if (next.getStateKeySerializer() == null
          && next.getInEdges().stream()
              .map(job.graph()::getSourceVertex)
              .anyMatch(unkeyed::contains)) {
        unkeyed.add(next);
      }
    }
  }

  /** One for each topic. */
  List<JobSketch.Input> inputs(@Nullable StreamNode window) {
    // A strategy that is assigned later overrides the source's.
    List<StreamNode> assigners =
        reach.stream()
            .takeWhile(each -> !Operators.isWindow(each))
            .filter(Operators::isAssigner)
            .toList();
    WatermarkStrategy<Object> strategy =
        Stream.concat(Stream.of(node), assigners.stream())
            .flatMap(each -> Sampler.strategyOf(each).stream())
            .reduce((earlier, later) -> later)
            .orElseGet(format::watermarks);
    Contents source = new Contents(connector.source());
    Map<Trait, Boolean> traits =
        Map.of(
            Trait.FEEDS_WINDOW,
            window != null && reach.contains(window),
            Trait.FEEDS_KEYED_STATE,
            unkeyed.size() < reach.size(),
            Trait.FEEDS_TABLES,
            reach.stream()
                .map(Operators::operator)
                .anyMatch(each -> each != null && TableInternals.owns(each)),
            Trait.ASSIGNED_LATER,
            !assigners.isEmpty(),
            Trait.WATERMARKED,
            !assigners.isEmpty()
                || !(strategy.createWatermarkGenerator(new NoTask())
                    instanceof NoWatermarksGenerator<?>),
            Trait.FUNCTION,
            !(connector.source() instanceof Source<?, ?, ?>),
            Trait.UNTYPED,
            Fields.isUntyped(connector.site().elements().getTypeClass()),
            Trait.BROADCAST,
            unkeyed.stream()
                .flatMap(each -> each.getOutEdges().stream())
                .anyMatch(edge -> edge.getPartitioner().isBroadcast()),
            Trait.HAS_STOPPING_OFFSETS,
            source
                .all(Object.class, "\\.stoppingOffsetsInitializer")
                .anyMatch(stop -> !stop.getClass().getSimpleName().startsWith("NoStopping")));
    Set<Trait> held = traits.keySet().stream().filter(traits::get).collect(Collectors.toSet());
    StreamNode typed = unkeyed.stream().filter(this::isTyped).findFirst().orElse(node);
    Map<String, String> fields =
        Fields.of(
            typed.equals(node) ? connector.site().elements() : job.elementsOf(typed).orElseThrow());
    return Ends.of(
            connector.site().name(),
            connector.source(),
            typed.getTypeSerializerOut(),
            fields,
            Changelogs.readBy(source, connector.site().elements()))
        .stream()
        .map(
            end ->
                new JobSketch.Input(
                    end,
                    millis(strategy, ".*\\.arg\\$1"),
                    millis(strategy, ".*\\.idlenessTimeout"),
                    node.getParallelism(),
                    held,
                    code(),
                    keyColumns(),
                    ParsedClasses.in(code()),
                    symbols()))
        .toList();
  }

  private boolean isTyped(StreamNode step) {
    return step.equals(node)
        ? !Fields.isUntyped(connector.site().elements().getTypeClass())
        : !step.getOutEdges().isEmpty()
            && !Operators.hasTwoInputs(step)
            && job.elementsOf(step)
                .filter(type -> !Fields.isUntyped(type.getTypeClass()))
                .isPresent();
  }

  private static @Nullable Long millis(WatermarkStrategy<?> strategy, String path) {
    return new Contents(strategy).first(Duration.class, path).map(Duration::toMillis).orElse(null);
  }

  private List<String> code() {
    Stream<Object> holders =
        reach.stream()
            .filter(each -> !each.getOutEdges().isEmpty())
            .flatMap(each -> Stream.of(Operators.operator(each), each.getStatePartitioners()));
    return Stream.concat(Stream.of(connector.source()), holders)
        .flatMap(holder -> new Contents(holder, null).all(Serializable.class, ".*"))
        .filter(part -> !part.getClass().getModule().isNamed() && !part.getClass().isArray())
        .map(SourceSketch::nameOf)
        .distinct()
        .toList();
  }

  private static String nameOf(Serializable part) {
    try {
      if (part.getClass().isHidden()
          && MethodUtils.invokeMethod(part, true, "writeReplace")
              instanceof SerializedLambda lambda) {
        return lambda.getImplClass().replace('/', '.') + "#" + lambda.getImplMethodName();
      }
    } catch (ReflectiveOperationException noLambda) {
      // Its own name leads to no class file.
    }
    return part.getClass().getName();
  }

  private Map<String, List<String>> symbols() {
    Map<String, List<String>> symbols = new TreeMap<>();
    for (StreamNode each : reach) {
      for (MatchResult test :
          COMPARISON.matcher(String.valueOf(each.getOperatorDescription())).results().toList()) {
        TEXT.matcher(test.group(2))
            .results()
            .forEach(
                text ->
                    symbols
                        .computeIfAbsent(test.group(1), first -> new ArrayList<>())
                        .add(text.group(1)));
      }
    }
    return symbols;
  }

  /** SQL's key selectors are generated, but its operators describe themselves. */
  private List<String> keyColumns() {
    return reach.stream()
        .filter(each -> each.getStateKeySerializer() != null)
        .limit(1)
        .flatMap(
            each ->
                GROUPING.matcher(String.valueOf(each.getOperatorDescription())).results().limit(1))
        .flatMap(
            found ->
                Stream.of(
                    Objects.requireNonNullElse(found.group(1), found.group(2)).split(", | = ")))
        .toList();
  }
}
