package dev.tidemark.guard;

/**
 * How much a job's start may wait for a digest. It counts steps and not time, so that the same code
 * has the same digest on any machine.
 */
final class Budget {
  // In units of one look-up.
  static final int VISIT = 10;
  static final int VALUE = 20;

  /** There is more to read than the budget allows. */
  static final class SpentException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private long left;

  Budget(long units) {
    left = units;
  }

  void spend(long units) {
    left -= units;
    if (left < 0) {
      throw new SpentException();
    }
  }
}
