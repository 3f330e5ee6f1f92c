package dev.tidemark.flink.differences;

import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.internals.TableInternals;
import dev.tidemark.flink.state.JavaRecords;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperatorFactory;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.util.retryable.AsyncRetryStrategies;

/**
 * What a job uses, as its graph shows. What SQL does is read from the planner's own description of
 * each step, so it holds for the Table API too.
 *
 * @param steps all that the job has added to its environment
 * @param watermarks calls the job's code, so it is asked only for a bug that needs it
 * @param inputEnds whether some source ends in production
 */
public record Features(
    StreamGraph graph,
    Collection<Transformation<?>> steps,
    Supplier<List<Watermarks>> watermarks,
    boolean inputEnds) {
  /** A strategy of the job's, with what it is known to do. */
  public record Watermarks(
      WatermarkStrategy<?> strategy, boolean inASource, boolean silent, boolean goesIdle) {}

  private static final Pattern FIRST_COLUMN = Pattern.compile("^ROW<`([^`]+)` BOOLEAN");
  private static final String SQUARE = ".*\\((\\S+) \\* \\1\\).*";
  private static final String OF_UPSERTS = ".*InputSpec=\\[(Has|JoinKeyContains)UniqueKey].*";
  private static final String EQUALITY = "\\(+[^ ()]+ = [^ ()]+\\)+";

  boolean goesIdle() {
    return watermarks.get().stream().anyMatch(Watermarks::goesIdle);
  }

  boolean makesWatermarksInASource() {
    return watermarks.get().stream().anyMatch(each -> each.inASource && !each.silent);
  }

  boolean alignsWatermarks() {
    return watermarks.get().stream()
        .anyMatch(each -> each.inASource && each.strategy.getAlignmentParameters().isEnabled());
  }

  boolean passesRecords() {
    return steps.stream()
            .map(Transformation::getOutputType)
            .anyMatch(type -> type != null && type.getTypeClass().isRecord())
        || graph.getStreamNodes().stream().anyMatch(Features::serializesRecords);
  }

  /** A side output has its serializer only where it is read. */
  private static boolean serializesRecords(StreamNode node) {
    return JavaRecords.areIn(node.getTypeSerializerOut())
        || JavaRecords.areIn(node.getStateKeySerializer())
        || Stream.of(node.getTypeSerializersIn()).anyMatch(JavaRecords::areIn);
  }

  boolean commitsAtTheEnd() {
    return inputEnds && hasOperator("CommitterOperatorFactory");
  }

  boolean commitsGlobally() {
    return hasOperator("GlobalCommitterOperator");
  }

  boolean matchesPatterns() {
    return hasOperator("CepOperator");
  }

  boolean retriesLookups() {
    return graph.getStreamNodes().stream()
        .anyMatch(
            node ->
                node.getOperatorFactory() instanceof AsyncWaitOperatorFactory<?, ?> lookup
                    && Internals.settingsOf(lookup).retries()
                        != AsyncRetryStrategies.NO_RETRY_STRATEGY);
  }

  boolean skipsUnreadableChanges() {
    return steps.stream()
        .anyMatch(
            step ->
                step instanceof SourceTransformation<?, ?, ?> source
                    && TableInternals.skipsUnreadableChanges(source.getSource()));
  }

  boolean filtersByFirstColumn() {
    return steps.stream()
        .filter(step -> words(step).contains(" FILTER ") && step.getInputs().size() == 1)
        .anyMatch(
            step ->
                FIRST_COLUMN
                    .matcher(String.valueOf(step.getInputs().get(0).getOutputType()))
                    .results()
                    .map(column -> ".* FILTER " + Pattern.quote(column.group(1)) + "\\W.*")
                    .anyMatch(words(step)::matches));
  }

  /** The planner makes a variance from a sum of squares. */
  boolean filtersAVariance() {
    return plans(".*Aggregate\\(.* FILTER .*") && plans("Calc" + SQUARE);
  }

  boolean aggregatesRetractionsInBatches() {
    return hasOperator("KeyedMapBundleOperator") && plans("GroupAggregate\\(.*_RETRACT\\(.*");
  }

  boolean aggregatesATopRow() {
    return planned(".*GroupAggregate\\(.*")
        .flatMap(step -> step.getTransitivePredecessors().stream())
        .anyMatch(step -> words(step).matches("Rank\\(.*rankStart=1, rankEnd=1].*"));
  }

  boolean countsMatchesOfUpserts() {
    return plans("(MiniBatch)?Join\\(joinType=\\[(?!Inner)" + OF_UPSERTS);
  }

  boolean joinsUpsertsByMoreThanKeys() {
    String byKeys = ".*where=\\[%s( AND %1$s)*], select=.*".formatted(EQUALITY);
    return planned("(MiniBatch)?Join\\(" + OF_UPSERTS)
        .anyMatch(step -> !words(step).matches(byKeys));
  }

  private boolean plans(String regex) {
    return planned(regex).findAny().isPresent();
  }

  private Stream<Transformation<?>> planned(String regex) {
    return steps.stream().filter(step -> words(step).matches(regex));
  }

  /** A description such as {@code [3]:Calc(select=[card])}, without its number. */
  private static String words(Transformation<?> step) {
    return String.valueOf(step.getDescription()).replaceFirst("^\\[\\d+]:", "").replace('\n', ' ');
  }

  private boolean hasOperator(String simpleName) {
    return graph.getStreamNodes().stream()
        .map(StreamNode::getOperatorFactory)
        .map(each -> each instanceof SimpleOperatorFactory<?> simple ? simple.getOperator() : each)
        .anyMatch(each -> each != null && each.getClass().getName().endsWith("." + simpleName));
  }
}
