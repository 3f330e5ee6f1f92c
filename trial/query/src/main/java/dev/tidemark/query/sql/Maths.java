package dev.tidemark.query.sql;

import org.apache.calcite.linq4j.function.Strict;

/**
 * Flink's {@link Functions} of doubles, which give NaN where Calcite's throw. A job in a trial gets
 * the bits of {@link StrictMath} on every processor, and so does a query.
 */
@Strict
public final class Maths {
  private Maths() {}

  public static double ln(double x) {
    return StrictMath.log(x);
  }

  public static double log(double x) {
    return StrictMath.log(x);
  }

  public static double log2(double x) {
    return log(2, x);
  }

  public static double log10(double x) {
    return StrictMath.log10(x);
  }

  public static double sqrt(double x) {
    return StrictMath.pow(x, 0.5);
  }

  public static double exp(double x) {
    return StrictMath.exp(x);
  }

  public static double asin(double x) {
    return StrictMath.asin(x);
  }

  public static double acos(double x) {
    return StrictMath.acos(x);
  }

  public static double sin(double x) {
    return StrictMath.sin(x);
  }

  public static double cos(double x) {
    return StrictMath.cos(x);
  }

  public static double tan(double x) {
    return StrictMath.tan(x);
  }

  public static double atan(double x) {
    return StrictMath.atan(x);
  }

  public static double radians(double x) {
    return StrictMath.toRadians(x);
  }

  public static double degrees(double x) {
    return StrictMath.toDegrees(x);
  }

  public static double atan2(double y, double x) {
    return StrictMath.atan2(y, x);
  }

  public static double log(double base, double x) {
    return StrictMath.log(x) / StrictMath.log(base);
  }

  public static double power(double base, double exponent) {
    return StrictMath.pow(base, exponent);
  }

  public static double pow(double base, double exponent) {
    return power(base, exponent);
  }
}
