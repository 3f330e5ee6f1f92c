package dev.tidemark.flink.kafka.standin;

import dev.tidemark.flink.bind.Site;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.sql.Lookup;
import dev.tidemark.verdict.GapKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sources whose code never runs. A stand-in starts at the first record and always goes back to
 * its checkpoint, and whether the real one does is for the spec to say.
 */
final class ReplacedSources {
  /** For each input, its source in words. */
  private final Map<String, String> untested = new TreeMap<>();

  private final List<String> lookups = new ArrayList<>();
  private final List<String> replacedLookups = new ArrayList<>();

  void add(Object source, String input, Site site) {
    untested.put(
        input,
        "Source \"%s\": %s is not tested.".formatted(site.name(), source.getClass().getName()));
  }

  void addTable(String table, String connector) {
    untested.put(table, "Table %s: the connector '%s' is not tested.".formatted(table, connector));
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
    untested.forEach(
        (input, source) -> hazards.notModelled(Assumption.SOURCE_REWINDS, input, source));
  }
}
