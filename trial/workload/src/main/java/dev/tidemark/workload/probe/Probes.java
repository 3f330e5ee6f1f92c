package dev.tidemark.workload.probe;

import java.math.BigDecimal;
import java.util.Objects;

/** What a copy of a model calls in place of its comparisons. Each gives what that would. */
public final class Probes {
  private Probes() {}

  public static int compare(int left, int right, Class<?> caller, String place) {
    return compare((long) left, (long) right, caller, place);
  }

  public static int compare(long left, long right, Class<?> caller, String place) {
    double gap =
        (left < 0) == (right < 0) ? (double) (left - right) : (double) left - (double) right;
    listenerOf(caller).see(place, (double) left, (double) right, gap);
    return Long.compare(left, right);
  }

  public static int compare(Long left, Long right, Class<?> caller, String place) {
    return compare(left.longValue(), right.longValue(), caller, place);
  }

  public static int compare(BigDecimal left, BigDecimal right, Class<?> caller, String place) {
    double gap = left.subtract(right).doubleValue();
    listenerOf(caller).see(place, Double.NaN, Double.NaN, gap);
    return left.compareTo(right);
  }

  /** In place of {@link BigDecimal#signum}. */
  public static int compare(BigDecimal value, Class<?> caller, String place) {
    return compare(value, BigDecimal.ZERO, caller, place);
  }

  public static int compare(double left, double right, Class<?> caller, String place) {
    listenerOf(caller).see(place, left, right, left - right);
    return Double.compare(left, right);
  }

  /**
   * @param unordered the result if either is NaN
   */
  public static int compare(
      double left, double right, int unordered, Class<?> caller, String place) {
    listenerOf(caller).see(place, left, right, left - right);
    return left < right ? -1 : left > right ? 1 : left == right ? 0 : unordered;
  }

  public static int compare(float left, float right, int unordered, Class<?> caller, String place) {
    return compare((double) left, (double) right, unordered, caller, place);
  }

  private static ProbingLoader.Listener listenerOf(Class<?> caller) {
    return ((ProbingLoader) Objects.requireNonNull(caller.getClassLoader())).listener;
  }
}
