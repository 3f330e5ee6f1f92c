package dev.tidemark.logs.chain;

import static java.util.Objects.requireNonNull;

import dev.tidemark.logs.store.Pages;
import dev.tidemark.logs.store.SentRecords;
import dev.tidemark.spec.Spec;
import dev.tidemark.taps.Rows;
import dev.tidemark.workload.Scenario;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps those of a job's outputs that another job reads. */
public final class Topics implements RowSink {
  private final Spec writer;
  private final Set<String> wanted;
  private final Predicate<String> plain;
  private final SentRecords sent;
  private final Pages pages;
  private final List<String> outputs;
  private final Map<String, Topic> topics = new HashMap<>();
  private @Nullable Scenario scenario;

  /**
   * @param plain whether the store's transaction of this name is only a batch of a producer that
   *     has none
   */
  public Topics(Spec writer, Set<String> wanted, Predicate<String> plain, Pages pages) {
    this(writer, wanted, plain, new SentRecords(pages), pages);
  }

  private Topics(
      Spec writer, Set<String> wanted, Predicate<String> plain, SentRecords sent, Pages pages) {
    this.plain = plain;
    this.writer = writer;
    this.wanted = new TreeSet<>(wanted);
    this.sent = sent;
    this.pages = pages;
    outputs = List.copyOf(writer.contract().outputs().keySet());
  }

  /** For another execution of the same job. */
  Topics again() {
    return new Topics(writer, wanted, plain, sent, pages);
  }

  @Override
  public void began(Scenario begun) {
    scenario = begun;
    wanted.forEach(
        name ->
            topics.put(name, new Topic(writer, name, begun.workload().epochMillis(), sent, pages)));
  }

  @Override
  public void committed(Rows rows) {
    Topic topic = topics.get(outputs.get(rows.output()));
    if (topic != null) {
      topic.add(rows, !plain.test(rows.transaction()), requireNonNull(scenario));
    }
  }

  @Override
  public void aborted(Rows rows) {
    committed(rows);
  }

  /** False if the job never ran. */
  public boolean haveBegun() {
    return !topics.isEmpty();
  }

  /** Once the execution has ended. */
  Topic get(String output) {
    scenario = null;
    return requireNonNull(topics.get(output));
  }
}
