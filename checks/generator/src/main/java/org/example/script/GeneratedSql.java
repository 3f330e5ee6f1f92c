package org.example.script;

import com.example.generated.GeneratedJob;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/**
 * Runs the statements of {@code --sql}, with the options for its sources that {@link GeneratedJob}
 * takes. It has a package of its own, or that job would be given the planner too.
 */
public final class GeneratedSql {
  private GeneratedSql() {}

  public static void main(String[] arguments) {
    Map<String, String> options = GeneratedJob.options(arguments);
    String prefix = options.getOrDefault("prefix", "");
    String script =
        Objects.requireNonNull(options.get("sql"), "The job needs --sql")
            .replace("{brokers}", options.getOrDefault("brokers", "kafka:9092"))
            .replace("{prefix}", prefix)
            .replace("'{end}'", scanning(options, prefix));
    TableEnvironment tables = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
    for (String statement : script.split(";", -1)) {
      tables.executeSql(statement);
    }
  }

  /** The value of {@code scan.bounded.mode}, and the options that follow it. */
  private static String scanning(Map<String, String> options, String prefix) {
    String text = options.containsKey("bounded") ? "'latest-offset'" : "'unbounded'";
    if (options.containsKey("aligned")) {
      text +=
          ", 'scan.watermark.alignment.group' = 'all', 'scan.watermark.alignment.max-drift' = '5min', 'scan.watermark.alignment.update-interval' = '%s'"
              .formatted(prefix.isEmpty() ? "1s" : "50ms");
    }
    if (options.containsKey("eager") && prefix.isEmpty()) {
      text += ", 'scan.topic-partition-discovery.interval' = '1ms'";
    }
    return prefix.isEmpty()
        ? text
        : text
            + ", 'properties.group.id' = '%s', 'scan.topic-partition-discovery.interval' = '100ms'"
                .formatted(prefix);
  }
}
