package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Boundary;
import dev.tidemark.spec.expression.Type;

/**
 * One case of a boundary that some records of each trial should have.
 *
 * @param gap of a comparison: its left side less its right one
 */
record Goal(Aim aim, Case which, long gap) {
  /** Halves tell the rounding modes apart by what is before their point, and by their sign. */
  enum Case {
    ON,
    BESIDE,
    EVEN,
    ODD,
    NEGATIVE
  }

  Boundary boundary() {
    return aim.boundary();
  }

  /** Whether a run cannot pass without it. */
  boolean isOwed() {
    return which == Case.ON && aim.reach() == Aim.Reach.EXPECTED;
  }

  /** How far a comparison is off, or NaN. */
  double miss(Computed record) {
    return boundary().gap(record.left(boundary()), record.right(boundary())) - (double) gap;
  }

  /** The {@link #miss} of a comparison, or how far a rounding is beyond its nearest step. */
  double distance(Computed record) {
    Boundary boundary = boundary();
    if (boundary.kind() == Boundary.Kind.EQUALITY) {
      return miss(record);
    }
    long dividend = boundary.dividend(record.left(boundary), record.right(boundary));
    if (dividend == Type.NULL) {
      return Double.NaN;
    }
    double divisor = (double) boundary.divisor(record.right(boundary));
    // A small total is near 0, but its terms' ranges seldom let it get there.
    double beyond =
        Math.abs((double) dividend)
            - (boundary.kind() == Boundary.Kind.TIE ? divisor / 2 : divisor);
    return beyond < 0 ? beyond : Math.IEEEremainder(beyond, divisor);
  }

  boolean isMetBy(Computed record) {
    Boundary boundary = boundary();
    if (which == Case.BESIDE) {
      return miss(record) == 0;
    }
    long left = record.left(boundary);
    long right = record.right(boundary);
    if (!boundary.isMet(left, right)) {
      return false;
    }
    return switch (which) {
      case ON, BESIDE -> true;
      case EVEN -> boundary.dividend(left, right) / boundary.divisor(right) % 2 == 0;
      case ODD -> boundary.dividend(left, right) / boundary.divisor(right) % 2 != 0;
      case NEGATIVE -> boundary.dividend(left, right) < 0;
    };
  }
}
