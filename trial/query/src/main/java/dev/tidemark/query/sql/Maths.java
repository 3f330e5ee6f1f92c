package dev.tidemark.query.sql;

import org.apache.calcite.linq4j.function.Strict;

/** Flink's {@link Functions} of doubles, which give NaN where Calcite's throw. */
@Strict
public final class Maths {
  private Maths() {}

  public static double ln(double x) {
    return Math.log(x);
  }

  public static double log(double x) {
    return Math.log(x);
  }

  public static double log2(double x) {
    return log(2, x);
  }

  public static double log10(double x) {
    return Math.log10(x);
  }

  public static double sqrt(double x) {
    return Math.pow(x, 0.5);
  }

  public static double exp(double x) {
    return Math.exp(x);
  }

  public static double asin(double x) {
    return Math.asin(x);
  }

  public static double acos(double x) {
    return Math.acos(x);
  }

  public static double sin(double x) {
    return Math.sin(x);
  }

  public static double cos(double x) {
    return Math.cos(x);
  }

  public static double tan(double x) {
    return Math.tan(x);
  }

  public static double atan(double x) {
    return Math.atan(x);
  }

  public static double radians(double x) {
    return Math.toRadians(x);
  }

  public static double degrees(double x) {
    return Math.toDegrees(x);
  }

  public static double atan2(double y, double x) {
    return Math.atan2(y, x);
  }

  public static double log(double base, double x) {
    return Math.log(x) / Math.log(base);
  }

  public static double power(double base, double exponent) {
    return Math.pow(base, exponent);
  }

  public static double pow(double base, double exponent) {
    return power(base, exponent);
  }
}
