package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.claims.LostHistory;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.taps.Rows;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The rolled-back rows of one output that no surviving record explains. Each must be that of a
 * record of its own history, which is played again to find it. If that takes a guess, a row is
 * wrong only if it has a key that no event has.
 */
final class UndoneRecords {
  private record Written(Rows rows, int index) {}

  private final OutputRow row;
  private final OutputFindings findings;

  /** Is told the record of the row in hand. */
  private final Consumer<TrueRecord> onExplained;

  private final List<Written> unexplained = new ArrayList<>();

  UndoneRecords(OutputRow row, OutputFindings findings, Consumer<TrueRecord> onExplained) {
    this.onExplained = onExplained;
    this.row = row;
    this.findings = findings;
  }

  void add(Rows rows, int index) {
    unexplained.add(new Written(rows, index));
  }

  /** Takes the rows of one history out, to be looked for among its records. */
  Search leftBy(int restart) {
    Search search = new Search();
    unexplained.removeIf(
        each -> each.rows.stretch().undoneBy().orElse(-1) == restart && search.open(each));
    return search;
  }

  /** Judges the rows of no history that is known. */
  void finish(LoggedKeys keys) {
    for (Written each : unexplained) {
      row.read(each.rows, each.index);
      if (row.fields != null && !keys.hasThoseOf(row.fields)) {
        findings.wrongIfRolledBack(each.rows, "A row was committed with a key that no event has.");
      }
    }
  }

  /** Reads the output's stream as a history is played. A sink may lose lineage as it is closed. */
  final class Search implements Reader {
    private final Set<Written> open = new LinkedHashSet<>();
    private final Long2ObjectOpenHashMap<List<Written>> byValues = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<List<Written>> byLineage = new Long2ObjectOpenHashMap<>();

    private boolean open(Written each) {
      row.read(each.rows, each.index);
      if (row.fields != null) {
        byValues.computeIfAbsent(row.fields.hash(), first -> new ArrayList<>()).add(each);
      }
      byLineage
          .computeIfAbsent(each.rows.lineage(each.index), first -> new ArrayList<>())
          .add(each);
      return open.add(each);
    }

    boolean isOver() {
      return open.isEmpty();
    }

    @Override
    public void offer(TrueRecord record, Need need, String stage) {
      long[] values = record.values();
      if (isOver() || !(need.allowed() || need == Need.REPEATED)) {
        return;
      }
      if (row.fields != null && values != null) {
        List<Written> alike = byValues.get(row.fields.hashOf(values));
        if (alike != null) {
          alike.removeIf(each -> explains(record, each));
        }
      } else if (row.hasLineage()) {
        byLineage.getOrDefault(record.lineage(), List.of()).forEach(open::remove);
      } else {
        open.clear();
      }
    }

    private boolean explains(TrueRecord record, Written each) {
      boolean fits = row.read(each.rows, each.index) && row.agrees(record) && open.remove(each);
      if (fits) {
        onExplained.accept(record);
      }
      return fits;
    }

    void giveUp() {
      unexplained.addAll(open);
    }

    /** The history has been played to its end. */
    void report() {
      for (Written each : open) {
        row.read(each.rows, each.index);
        findings.wrongIfRolledBack(each.rows, LostHistory.DOES_NOT_GIVE_IT);
      }
    }
  }
}
