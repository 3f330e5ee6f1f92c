package dev.tidemark.workload.format;

/**
 * What becomes of a recorded -0.0 in one field. Its own bits stand for null in a true value, and
 * Flink tells it from 0.0 in a key and in a text.
 */
public enum MinusZero {
  /** Only formulas read it, to which all zeros are equal. */
  AS_ZERO,
  /** It is held as {@link #BITS}, and a query gets -0.0 for those. */
  KEPT,
  /** The contract would take it for 0.0 where the job does not. */
  REFUSED;

  /** Those of the negative double that is nearest to zero. */
  static final long BITS = Double.doubleToLongBits(-Double.MIN_VALUE);
}
