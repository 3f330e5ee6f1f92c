package dev.tidemark.oracle.graph;

import static dev.tidemark.spec.expression.Type.NULL;
import static java.lang.Double.longBitsToDouble;

import dev.tidemark.spec.expression.BoundaryWatch;
import dev.tidemark.spec.expression.Program;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.stages.Projection;
import dev.tidemark.spec.stages.WindowProjection;
import dev.tidemark.workload.SumOverflowException;
import java.util.Arrays;
import java.util.Locale;

/**
 * A window's running totals: its count, one long for each total that its formulas name, and if some
 * go by the order of arrival, the place of the record that each has. All pass over nulls.
 */
final class Folds {

  private enum Function {
    SUM,
    MIN,
    MAX,
    FIRST,
    LAST
  }

  private final Projection.Run terms;
  private final Function[] functions;
  private final boolean[] floating;
  private final boolean ordered;
  private final long[] ofOne;

  Folds(WindowProjection formulas, BoundaryWatch watch) {
    terms = formulas.terms().start(watch);
    functions = new Function[formulas.folds().size()];
    floating = new boolean[functions.length];
    for (int i = 0; i < functions.length; i++) {
      WindowProjection.Fold fold = formulas.folds().get(i);
      functions[i] = Function.valueOf(fold.function().toUpperCase(Locale.ROOT));
      floating[i] = fold.floating();
    }
    ordered = formulas.goesByOrder();
    ofOne = new long[width()];
  }

  int width() {
    return 1 + (ordered ? 2 : 1) * functions.length;
  }

  private int placeOf(int total) {
    return 1 + functions.length + total;
  }

  /**
   * The totals of one record by itself, which are valid until the next call.
   *
   * @param place among all records that the stage has taken
   */
  long[] of(long[] record, long place) {
    terms.over(record);
    ofOne[0] = 1;
    for (int i = 0; i < functions.length; i++) {
      ofOne[i + 1] = terms.result(i);
    }
    Arrays.fill(ofOne, placeOf(0), ofOne.length, place);
    return ofOne;
  }

  /** Gives one record's totals an earlier place, for those that take the first. */
  void backdate(long[] ofRecord, long place) {
    for (int i = 0; i < functions.length; i++) {
      if (functions[i] == Function.FIRST) {
        ofRecord[placeOf(i)] = place;
      }
    }
  }

  /** Folds in the totals of other records. Totals of no record are all 0. */
  void merge(long[] into, long[] others) {
    if (into[0] == 0) {
      System.arraycopy(others, 0, into, 0, into.length);
      return;
    }
    into[0] += others[0];
    for (int i = 0; i < functions.length && others[0] > 0; i++) {
      long own = into[i + 1];
      long other = others[i + 1];
      if (other == NULL) {
        continue;
      }
      if (own != NULL && functions[i] == Function.SUM) {
        into[i + 1] =
            floating[i]
                ? Type.bits(longBitsToDouble(own) + longBitsToDouble(other))
                : sum(own, other);
      } else if (own == NULL || beats(i, others, into)) {
        into[i + 1] = other;
        if (ordered) {
          into[placeOf(i)] = others[placeOf(i)];
        }
      }
    }
  }

  private boolean beats(int total, long[] one, long[] other) {
    Function function = functions[total];
    boolean byPlace = function == Function.FIRST || function == Function.LAST;
    int at = byPlace ? placeOf(total) : total + 1;
    int order =
        floating[total] && !byPlace
            ? Double.compare(longBitsToDouble(one[at]), longBitsToDouble(other[at]))
            : Long.compare(one[at], other[at]);
    return function == Function.MIN || function == Function.FIRST ? order < 0 : order > 0;
  }

  /** Whether some total has had no term. */
  boolean anyNull(long[] totals) {
    return Arrays.stream(totals, 1, placeOf(0)).anyMatch(total -> total == NULL);
  }

  /**
   * Takes totals out again that were folded in, none of them null. False, and no change, unless all
   * are exact sums.
   */
  boolean subtract(long[] from, long[] earlier) {
    for (int i = 0; i < functions.length; i++) {
      if (functions[i] != Function.SUM || floating[i]) {
        return false;
      }
    }
    for (int i = 0; i < from.length; i++) {
      from[i] -= earlier[i];
    }
    return true;
  }

  private static long sum(long a, long b) {
    try {
      return Program.exact(Math.addExact(a, b));
    } catch (ArithmeticException overflow) {
      throw new SumOverflowException();
    }
  }
}
