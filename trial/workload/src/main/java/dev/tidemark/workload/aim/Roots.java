package dev.tidemark.workload.aim;

import dev.tidemark.workload.draw.Dice;
import java.util.function.DoubleSupplier;

/**
 * Turns one knob until some amount is 0, or else as near to that as it was seen to get. A straight
 * line takes three looks. Anything else is bracketed by a change of sign, and narrowed down.
 */
final class Roots {
  /** A knob with no more places is tried at each. */
  static final int FEW_PLACES = 32;

  private static final int RETREATS = 4;

  private final Knob knob;
  private final DoubleSupplier amount;
  private long best;
  private double least;
  private boolean moves;

  private Roots(Knob knob, DoubleSupplier amount) {
    this.knob = knob;
    this.amount = amount;
  }

  /**
   * Returns whether the knob bears on the amount.
   *
   * @param amount NaN where the record is gone
   */
  static boolean find(Knob knob, DoubleSupplier amount, Dice dice) {
    Roots roots = new Roots(knob, amount);
    roots.best = knob.get();
    roots.least = amount.getAsDouble();
    roots.search(dice);
    knob.set(roots.best);
    return roots.moves;
  }

  private void search(Dice dice) {
    long last = knob.places() - 1;
    if (last < FEW_PLACES) {
      for (long place = 0; place <= last && least != 0; place++) {
        at(place);
      }
      return;
    }
    long start = best;
    double here = least;
    long next = start < last ? start + 1 : start - 1;
    double slope = (at(next) - here) * (double) (next - start);
    long straight = start - Math.round(Math.max(-0x1p61, Math.min(0x1p61, here / slope)));
    long any = Dice.below(last + 1, dice.nextLong());
    for (long probe : new long[] {Math.max(0, Math.min(last, straight)), 0, last, any, last / 2}) {
      long place = probe;
      double there = least == 0 ? 0 : at(place);
      for (int retreat = 0; Double.isNaN(there) && retreat < RETREATS; retreat++) {
        place = start + (place - start) / 2;
        there = at(place);
      }
      if (least == 0 || here * there < 0) {
        narrow(start, here, place, there);
        return;
      }
    }
  }

  /** Every other step halves, so that a curve takes no more than twice as long as halving. */
  private void narrow(long one, double atOne, long other, double atOther) {
    for (int step = 0; least != 0 && Math.abs(other - one) > 1; step++) {
      double share = step % 2 == 0 ? atOne / (atOne - atOther) : 0.5;
      long between = one + Math.round((double) (other - one) * share);
      between = Math.max(Math.min(one, other) + 1, Math.min(Math.max(one, other) - 1, between));
      double there = at(between);
      if (there * atOne > 0) {
        one = between;
        atOne = there;
      } else if (Double.isNaN(there)) {
        return;
      } else {
        other = between;
        atOther = there;
      }
    }
  }

  private double at(long place) {
    knob.set(place);
    double there = amount.getAsDouble();
    moves |= !Double.isNaN(there) && there != least;
    if (Math.abs(there) < Math.abs(least) || (Double.isNaN(least) && !Double.isNaN(there))) {
      best = place;
      least = there;
    }
    return there;
  }
}
