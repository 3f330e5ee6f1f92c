package dev.tidemark.determinism.hooks;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a job's classes call while a failure of theirs is explained. Only the copies that are loaded
 * for that have these calls, so no verdict depends on them.
 */
public final class Trail {
  /** Is told what runs, and may have one place do something else. */
  public interface Follower {
    void reached(int line);

    /** The sign is that of the left side less the right. */
    void compared(int line, int sign);

    /** The team's code puts some values into its state, or takes them out. */
    void wrote(int write, List<@Nullable Object> values);

    /** Asked first, since a loop would otherwise box each of its numbers. */
    boolean wantsValuesOf(int line);

    /** A line has read or computed a value, of any type. */
    void held(int line, Object value);

    /** Returns 0 for the instruction as it is written, or the number of another. */
    int wayAt(int site);

    /** Returns null for the constant as it is written. */
    @Nullable String constantAt(int site);
  }

  private static @Nullable Follower follower;

  private Trail() {}

  /** Call it before a trial's thread starts, and with null once that has ended. */
  public static void follow(@Nullable Follower next) {
    follower = next;
  }

  public static void reached(int line) {
    follower().reached(line);
  }

  public static void compared(int left, int right, int line) {
    follower().compared(line, Integer.compare(left, right));
  }

  public static void held(@Nullable Object value, int line) {
    if (value != null && follower().wantsValuesOf(line)) {
      follower().held(line, value);
    }
  }

  public static void held(int value, int line) {
    if (follower().wantsValuesOf(line)) {
      follower().held(line, value);
    }
  }

  public static void held(long value, int line) {
    if (follower().wantsValuesOf(line)) {
      follower().held(line, value);
    }
  }

  public static void held(double value, int line) {
    if (follower().wantsValuesOf(line)) {
      follower().held(line, value);
    }
  }

  public static void wrote(int write) {
    follower().wrote(write, List.of());
  }

  public static void wrote(@Nullable Object value, int write) {
    follower().wrote(write, Collections.singletonList(value));
  }

  public static void wrote(@Nullable Object key, @Nullable Object value, int write) {
    follower().wrote(write, Arrays.asList(key, value));
  }

  public static int wayAt(int site) {
    return follower().wayAt(site);
  }

  public static int constant(int written, int site) {
    String other = follower().constantAt(site);
    return other == null ? written : Integer.parseInt(other);
  }

  public static long constant(long written, int site) {
    String other = follower().constantAt(site);
    return other == null ? written : Long.parseLong(other);
  }

  public static float constant(float written, int site) {
    String other = follower().constantAt(site);
    return other == null ? written : Float.parseFloat(other);
  }

  public static double constant(double written, int site) {
    String other = follower().constantAt(site);
    return other == null ? written : Double.parseDouble(other);
  }

  public static String constant(String written, int site) {
    return Objects.requireNonNullElse(follower().constantAt(site), written);
  }

  private static Follower follower() {
    return Objects.requireNonNull(follower, "a traced class runs outside its study");
  }
}
