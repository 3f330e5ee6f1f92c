package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.graph.TrueRecord.Total;
import dev.tidemark.oracle.records.StandingSessions;
import dev.tidemark.oracle.records.StandingSessions.Fate;
import dev.tidemark.oracle.records.UpsertTopic;
import dev.tidemark.oracle.records.UpsertTopic.Identity;
import dev.tidemark.workload.Envelope;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Tells {@link StandingSessions} which session each row of a stage's upsert is. A row need not hold
 * its bounds, so they are those of the record that explains it, in whichever history.
 */
final class StageSessions {
  private record Write(String text, Envelope record, long sequence) {}

  private final OutputFindings findings;
  private final Map<Identity, Fate> fates = new HashMap<>();
  private final Map<Long, Identity> lastFiringById = new HashMap<>();
  private final Map<Identity, Total> totals = new HashMap<>();
  private final Map<String, Identity> byText = new HashMap<>();
  private final StandingSessions standing =
      new StandingSessions(session -> fates.getOrDefault(session, Fate.UNKNOWN));

  /** Only the last of each record key: the output's {@code key} may ask that it replace others. */
  private final Map<Long, Write> lastRows = new LinkedHashMap<>();

  StageSessions(OutputFindings findings) {
    this.findings = findings;
  }

  /** The surviving history has made a record. */
  void offered(TrueRecord record, Need need) {
    Total total = record.total();
    if (total == null) {
      return;
    }
    merged(total.id());
    Arrays.stream(total.replaces()).forEach(this::merged);
    lastFiringById.put(total.id(), identityOf(total));
    fates.put(identityOf(total), need == Need.OWED ? Fate.OWED : Fate.OPTIONAL);
  }

  private void merged(long id) {
    Identity part = lastFiringById.remove(id);
    if (part != null) {
      fates.put(part, Fate.MERGED);
    }
  }

  /** The rows with this text are those of a record. */
  void explained(String text, TrueRecord record) {
    Total total = record.total();
    if (total != null) {
      byText.put(text, identityOf(total));
      totals.put(identityOf(total), total);
    }
  }

  void written(String text, Envelope record, long sequence) {
    lastRows.merge(
        UpsertTopic.hash(record),
        new Write(text, record, sequence),
        (one, other) -> one.sequence > other.sequence ? one : other);
  }

  void deleted(Envelope tombstone, long sequence) {
    standing.clear(tombstone, sequence);
  }

  void finish() {
    for (Write row : lastRows.values()) {
      Identity session = byText.get(row.text);
      if (session != null) {
        standing.write(session, row.record, row.sequence);
      }
    }
    standing.finish(
        findings::ofTheTable,
        (session, message) -> {
          Total total = Objects.requireNonNull(totals.get(session));
          return total.window().about(total, message);
        });
  }

  private static Identity identityOf(Total total) {
    return new Identity(
        Arrays.stream(total.key()).reduce(0, Keys::mix), total.start(), total.end());
  }
}
