package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/**
 * Splits totals into those of a group's parts, and those that make the whole of the parts. The
 * terms of a distinct total join the parts' key, so that the whole still sees each value.
 */
final class Parts {
  private static final Set<SqlKind> EXTREMES = Set.of(SqlKind.MIN, SqlKind.MAX, SqlKind.ANY_VALUE);
  private static final Set<SqlKind> COUNTS = Set.of(SqlKind.COUNT, SqlKind.COUNTIF);
  private static final Set<SqlKind> SUMS = Set.of(SqlKind.SUM, SqlKind.AVG);

  private final List<Integer> key;
  private final List<Measure> ofRows = new ArrayList<>();
  private final List<Measure> wholes = new ArrayList<>();

  /**
   * @param slides whether parts will be taken out of a whole again
   */
  Parts(List<Integer> firstColumns, List<AggregateCall> calls, boolean slides) {
    key = new ArrayList<>(firstColumns);
    for (AggregateCall call : calls) {
      if (countsEachValueOnce(call)) {
        call.getArgList().forEach(this::placeInKey);
        placeInKey(call.filterArg);
      }
    }
    calls.forEach(call -> wholes.add(wholeOf(call, slides)));
  }

  /** The others go by the order of their rows. */
  static boolean suit(AggregateCall call) {
    SqlKind kind = call.getAggregation().getKind();
    return call.collation.getKeys().isEmpty()
        && (EXTREMES.contains(kind) || COUNTS.contains(kind) || SUMS.contains(kind));
  }

  /**
   * The parts of some rows. A key has several if its rows lie far apart.
   *
   * @param share it holds so many times fewer groups than the heap may
   */
  Rows of(Rows rows, int share) {
    return (shelf, out) -> {
      Tally open = new Tally(key, ofRows);
      int most = open.mostOn(shelf) / share;
      rows.forEach(
          shelf,
          row -> {
            open.add(row, true);
            if (open.size() > most) {
              open.drainResults(out);
            }
          });
      open.drainResults(out);
    };
  }

  int width() {
    return key.size() + ofRows.size();
  }

  /** For each call, its measure of the parts. */
  List<Measure> wholes() {
    return wholes;
  }

  private Measure wholeOf(AggregateCall call, boolean slides) {
    SqlKind kind = call.getAggregation().getKind();
    List<Integer> terms = call.getArgList();
    if (countsEachValueOnce(call)) {
      List<Integer> places = terms.stream().map(this::placeInKey).toList();
      return Measure.of(call.getAggregation(), places, true, slides)
          .where(placeInKey(call.filterArg));
    }
    int part =
        placeOf(
            kind == SqlKind.AVG
                ? Measure.of(SqlStdOperatorTable.SUM, terms, false, false)
                : Measure.of(call.getAggregation(), terms, false, false),
            call);
    if (COUNTS.contains(kind)) {
      return new Measure(new int[] {part}, () -> new Sums.Count(part));
    } else if (kind == SqlKind.AVG) {
      int count = placeOf(Measure.of(SqlStdOperatorTable.COUNT, terms, false, false), call);
      return new Measure(new int[] {part}, () -> new Sums.Sum(part, count, true));
    }
    return Measure.of(call.getAggregation(), List.of(part), false, slides);
  }

  private static boolean countsEachValueOnce(AggregateCall call) {
    return call.isDistinct() && !EXTREMES.contains(call.getAggregation().getKind());
  }

  private int placeOf(Measure ofAPart, AggregateCall call) {
    ofRows.add(ofAPart.where(call.filterArg));
    return width() - 1;
  }

  /** It is -1 for -1. */
  private int placeInKey(int column) {
    if (column >= 0 && !key.contains(column)) {
      key.add(column);
    }
    return key.indexOf(column);
  }
}
