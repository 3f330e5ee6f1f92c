package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.graph.TrueRecord.Total;
import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.stages.Layout;
import dev.tidemark.taps.Invariant;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the records of one stream lie in a row of longs. Every value is a long already: a text is its
 * number, and a decimal is unscaled. The few records that {@linkplain #holdAllOf hold more} are
 * kept as objects beside their rows.
 */
final class RecordColumns {
  private static final int LINEAGE = 0;
  static final int TIME = 1;

  /** Its window's place among the rules plus one, or 0, above a bit for whether it has values. */
  private static final int SHAPE = 2;

  static final int VALUES = 3;

  // These follow the values, in a stream that has passed a window.
  private static final int WINDOW_ID = 0;
  private static final int FIRING_AND_UPDATE = 1;
  private static final int START = 2;
  private static final int END = 3;
  private static final int KEY = 4;

  final int width;
  private final int totalAt;
  private final List<Rule> rules;

  /**
   * @param streams several for a union, whose layout is that of the fields they share
   */
  RecordColumns(Layout layout, List<String> streams, Graph graph, List<Rule> rules) {
    this.rules = rules;
    totalAt = VALUES + layout.size();
    width =
        totalAt
            + streams.stream()
                .flatMap(stream -> graph.upstreamOf(stream).stream())
                .filter(stage -> stage.window() != null)
                .mapToInt(stage -> KEY + (stage.key() == null ? 0 : stage.key().size()))
                .max()
                .orElse(0);
  }

  boolean hasTotals() {
    return width > totalAt;
  }

  /** False for one that tells of merged sessions, or of a mistake that may have been made. */
  static boolean holdAllOf(TrueRecord record) {
    Total total = record.total();
    return record.suspect() == null
        && record.sessions().isEmpty()
        && (total == null
            || (total.replaces().length == 0
                && total.withUpdatesAdded() == null
                && total.key().length == total.window().keyWidth));
  }

  void write(TrueRecord record, long[] page, int at) {
    long[] values = record.values();
    Total total = record.total();
    page[at + LINEAGE] = record.lineage();
    page[at + TIME] = record.time();
    page[at + SHAPE] =
        (total == null ? 0 : total.window().place + 1L) << 1 | (values == null ? 0 : 1);
    if (values != null) {
      Invariant.check(
          VALUES + values.length == totalAt, "a record has its stream's fields", record);
      System.arraycopy(values, 0, page, at + VALUES, values.length);
    }
    if (total != null) {
      int to = at + totalAt;
      page[to + WINDOW_ID] = total.id();
      page[to + FIRING_AND_UPDATE] = (long) total.firing() << Integer.SIZE | total.update();
      page[to + START] = total.start();
      page[to + END] = total.end();
      System.arraycopy(total.key(), 0, page, to + KEY, total.key().length);
    }
  }

  TrueRecord read(long[] page, int at) {
    int window = (int) (page[at + SHAPE] >> 1) - 1;
    return new TrueRecord(
        page[at + LINEAGE],
        page[at + TIME],
        values(page, at),
        window < 0 ? null : total((WindowRule) rules.get(window), page, at + totalAt),
        null);
  }

  long @Nullable [] values(long[] page, int at) {
    return (page[at + SHAPE] & 1) == 0 ? null : Arrays.copyOfRange(page, at + VALUES, at + totalAt);
  }

  private static Total total(WindowRule window, long[] page, int at) {
    return new Total(
        page[at + WINDOW_ID],
        LongArrays.EMPTY_ARRAY,
        window,
        (int) (page[at + FIRING_AND_UPDATE] >> Integer.SIZE),
        (int) page[at + FIRING_AND_UPDATE],
        page[at + START],
        page[at + END],
        Arrays.copyOfRange(page, at + KEY, at + KEY + window.keyWidth),
        null);
  }
}
