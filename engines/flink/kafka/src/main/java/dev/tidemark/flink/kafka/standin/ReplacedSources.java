package dev.tidemark.flink.kafka.standin;

import dev.tidemark.flink.bind.Site;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.sql.Connector;
import dev.tidemark.spec.sql.Lookup;
import dev.tidemark.verdict.GapKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.flink.api.common.io.InputFormat;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;

/**
 * The sources whose code never runs, and which may not go back to a checkpoint as their stand-ins
 * do: the job's own, and those of Flink that keep no position, such as a socket's.
 */
final class ReplacedSources {
  /** For each input, its source in words. */
  private final Map<String, String> doubtful = new TreeMap<>();

  private final List<String> lookups = new ArrayList<>();
  private final List<String> replacedLookups = new ArrayList<>();

  void add(Object source, String input, Site site) {
    String type = source.getClass().getName();
    boolean keepsPosition =
        source instanceof Source<?, ?, ?>
            || source instanceof CheckpointedFunction
            || source instanceof InputFormat<?, ?>;
    if (!keepsPosition || !type.startsWith("org.apache.flink.")) {
      doubtful.put(input, "Source \"%s\": %s is not tested.".formatted(site.name(), type));
    }
  }

  void addTable(String table, String connector) {
    if (!Connector.rewinds(connector)) {
      doubtful.put(
          table, "Table %s: the connector '%s' is not tested.".formatted(table, connector));
    }
  }

  void addLookup(Lookup table) {
    if (table.isReplaced()) {
      replacedLookups.add(table.name());
    }
    lookups.add(table.name());
  }

  void report(Hazards hazards) {
    lookups.forEach(
        table ->
            hazards.untested(
                GapKind.FIXED_LOOKUP.of(
                    "changes of " + table + ", and stale lookups",
                    "its rows stay as the spec gives them")));
    replacedLookups.forEach(
        table ->
            hazards.notModelled(
                Assumption.RELIABLE_LOOKUPS,
                "Table %s: a stand-in answers its lookups, so its connector is not tested."
                    .formatted(table)));
    doubtful.forEach(
        (input, untested) -> hazards.notModelled(Assumption.SOURCE_REWINDS, input, untested));
  }
}
