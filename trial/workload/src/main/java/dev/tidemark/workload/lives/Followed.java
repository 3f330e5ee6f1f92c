package dev.tidemark.workload.lives;

import static dev.tidemark.workload.lives.Pool.NONE;

import dev.tidemark.workload.draw.Dice;
import java.util.Arrays;

/**
 * Ties each life of one input to an earlier life of another, as a payment is tied to its order. No
 * life is followed twice from one input. A life that finds none to follow, as the first ones of a
 * trial may, has a key that the other input lacks.
 */
final class Followed {
  private final DrawnInput own;
  private final DrawnInput other;

  /** By the place of a life's first event, that of the followed life's, or {@link Pool#NONE}. */
  private final int[] followed;

  Followed(
      DrawnInput own,
      Pool ownFirsts,
      DrawnInput other,
      Pool otherFirsts,
      Lengths delays,
      Dice dice) {
    this.own = own;
    this.other = other;
    followed = new int[own.events()];
    Arrays.fill(followed, NONE);
    ownFirsts.sort();
    otherFirsts.sort();
    for (int rank = 0; rank < ownFirsts.size(); rank++) {
      long time = ownFirsts.time(rank);
      long latest = time - delays.leastMillis;
      int found =
          otherFirsts.freeBetween(time - delays.drawMillis(otherFirsts, time, -1, dice), latest);
      found = found != NONE ? found : otherFirsts.freeBetween(time - delays.mostMillis, latest);
      if (found != NONE) {
        otherFirsts.take(found);
        followed[ownFirsts.place(rank)] = otherFirsts.place(found);
      }
    }
  }

  /** The other input's keys are its serial numbers, which are all below its number of events. */
  long keyOf(int first) {
    return followed[first] == NONE
        ? (long) other.events() + own.serial(first)
        : other.serial(followed[first]);
  }

  /** The id of the followed life's first event, or else this event's own. */
  long neededBy(int first) {
    return followed[first] == NONE ? own.idAt(first) : other.idAt(followed[first]);
  }
}
