package dev.tidemark.flink.bind;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** What one version of a job has for the keys of bindings, stubs and tables to name. */
public final class JobNames {
  /** All that its sources and sinks answer to, and the topics that they are known to write. */
  public final Set<String> connectors = new HashSet<>();

  /** All that its asynchronous operators answer to. */
  public final Set<String> lookups = new HashSet<>();

  /** The outputs that it is known to write to Kafka. */
  public final Set<String> outputsInTopics = new HashSet<>();

  /** The outputs that it is known to write over JDBC, or may write to Iceberg. */
  public final Set<String> outputsInTables = new HashSet<>();

  /** The files and servers that its main method looked for in vain. */
  public final Set<String> missedByMain = new TreeSet<>();

  /** The columns of each of a script's sinks, in SQL, unless an earlier plan was reused. */
  public final Map<String, String> sinkColumns = new TreeMap<>();

  private final List<Predicate<String>> subscriptions = new ArrayList<>();
  private boolean choosesWhereToWrite;

  public void subscribes(Predicate<String> topics) {
    subscriptions.add(topics);
  }

  public boolean reads(String topic) {
    return subscriptions.stream().anyMatch(topics -> topics.test(topic));
  }

  /** A sink's topics or tables show only once it runs. */
  public void writesAnywhere() {
    choosesWhereToWrite = true;
  }

  public boolean mayWriteAnywhere() {
    return choosesWhereToWrite;
  }
}
