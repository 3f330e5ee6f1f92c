package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Boundary;
import dev.tidemark.spec.expression.Range;
import dev.tidemark.spec.expression.Type;
import java.util.ArrayList;
import java.util.List;

/** One boundary of a contract, and what the fields' ranges let its two operands be. */
public final class Aim {
  /** Whether some input can meet the boundary. */
  public enum Reach {
    /** The ranges prove that none can. */
    NONE,
    /** It depends on what no field's range decides: keys, times, texts or floating point. */
    UNCERTAIN,
    /** For all that the ranges tell, one can. */
    EXPECTED
  }

  final int step;
  final Range left;

  private final Boundary boundary;
  private final String place;
  private final boolean sketched;
  final Range right;

  Aim(Boundary boundary, int step, String place, boolean sketched, Range left, Range right) {
    this.sketched = sketched;
    this.boundary = boundary;
    this.step = step;
    this.place = place;
    this.left = left;
    this.right = right;
  }

  public Boundary boundary() {
    return boundary;
  }

  /** The stage, filter or output that has it. */
  public String place() {
    return place;
  }

  /** Whether it is a query's, so that only the aiming can tell whether it was met. */
  public boolean isSketched() {
    return sketched;
  }

  public Reach reach() {
    if (boundary.operands() == Type.Kind.FLOATING) {
      return Reach.UNCERTAIN;
    }
    boolean possible =
        switch (boundary.kind()) {
          case EQUALITY -> left.mayExceedBy(right, 0);
          case TIE -> left.mayTieOver(right);
          case WHOLE -> left.mayDivideBy(right);
        };
    if (!possible) {
      return Reach.NONE;
    }
    boolean free = left.control() == Range.Control.FREE || right.control() == Range.Control.FREE;
    return free && !mayBeInexact() && boundary.operands() == Type.Kind.EXACT
        ? Reach.EXPECTED
        : Reach.UNCERTAIN;
  }

  /** Whether doubles may bear on it. */
  boolean mayBeInexact() {
    return left.control() == Range.Control.UNCERTAIN || right.control() == Range.Control.UNCERTAIN;
  }

  /** The cases that tell right jobs from wrong ones here. */
  List<Goal> goals() {
    List<Goal> goals = new ArrayList<>();
    if (reach() != Reach.NONE) {
      goals.add(new Goal(this, Goal.Case.ON, 0));
      if (boundary.kind() == Boundary.Kind.TIE) {
        goals.add(new Goal(this, Goal.Case.EVEN, 0));
        goals.add(new Goal(this, Goal.Case.ODD, 0));
        if (left.min() < 0 && !mayBeInexact()) {
          goals.add(new Goal(this, Goal.Case.NEGATIVE, 0));
        }
      }
    }
    if (boundary.kind() == Boundary.Kind.EQUALITY && boundary.operands() == Type.Kind.EXACT) {
      for (int side : new int[] {-1, 1}) {
        long gap = side * nearest(side);
        if (left.mayExceedBy(right, gap)) {
          goals.add(new Goal(this, Goal.Case.BESIDE, gap));
        }
      }
    }
    return goals;
  }

  /** The least amount by which the left side can be above the right one, or below it. */
  private long nearest(int side) {
    if (left.isConstant() == right.isConstant()) {
      return Math.max(1, Range.commonStride(left.stride(), right.stride()));
    }
    long stride = Math.max(1, left.isConstant() ? right.stride() : left.stride());
    long offset = (long) (left.isConstant() ? left.min() : -right.min());
    long rest = Math.floorMod(side * offset, stride);
    return rest == 0 ? stride : rest;
  }
}
