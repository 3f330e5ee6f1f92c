package dev.tidemark.generator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A job that reads {@code trades}, takes some steps, and writes {@code rows}.
 *
 * @param flink the release that hosts it
 */
public record Job(
    long seed, Api api, String flink, int parallelism, Source source, List<Step> steps, Sink sink) {

  /** What the job is written in. */
  public enum Api {
    DATA_STREAM,
    SQL,
    MINI_BATCH_SQL
  }

  public boolean inSql() {
    return api != Api.DATA_STREAM;
  }

  /** The columns that a step is given. One past the last step, they are the sink's. */
  public List<Column> columnsBefore(int step) {
    List<Column> columns = source.columns("trades");
    for (Step earlier : steps.subList(0, step)) {
      columns = earlier.columnsAfter(columns);
    }
    return columns;
  }

  public List<Column> columns() {
    return columnsBefore(steps.size());
  }

  public List<String> inputs() {
    return has(Join.class) ? List.of("trades", "quotes") : List.of("trades");
  }

  public <T> Optional<T> first(Class<T> kind) {
    return steps.stream().filter(kind::isInstance).map(kind::cast).findFirst();
  }

  public boolean has(Class<?> kind) {
    return first(kind).isPresent();
  }

  public String nameOf(Step step) {
    return step.terms(this).split(" ", 2)[0];
  }

  public Job replacing(Step step, Step other) {
    return with(steps.stream().map(each -> each.equals(step) ? other : each).toList(), sink);
  }

  public Job followedBy(Step last) {
    List<Step> more = new ArrayList<>(steps);
    more.add(last);
    return with(more, sink);
  }

  public Job with(List<Step> otherSteps, Sink otherSink) {
    return new Job(seed, api, flink, parallelism, source, otherSteps, otherSink);
  }

  /** One line for a person. */
  public String summary() {
    return "%s on %s: %s > %s, %s"
        .formatted(
            api,
            flink,
            steps.stream().map(this::nameOf).collect(Collectors.joining(" > ")),
            sink.store(),
            sink.guarantee());
  }

  /** A step that reads {@code quotes} too. */
  public interface Join extends Step {}
}
