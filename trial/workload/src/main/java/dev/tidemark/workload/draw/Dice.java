package dev.tidemark.workload.draw;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** SplitMix64, as a stream and as a hash. Its numbers are the same on every JDK. */
public final class Dice implements RandomGenerator {
  public static final long GAMMA = 0x9E3779B97F4A7C15L;

  /** A loop that reads these becomes vector code, and one that multiplies its index does not. */
  private static final long[] MULTIPLES = LongStream.range(0, 256).map(i -> i * GAMMA).toArray();

  private long state;

  /** A stream of its own for each purpose, so that a change to one leaves the others alone. */
  public Dice(long seed, long purpose) {
    state = mix(mix(seed + GAMMA) + purpose * GAMMA);
  }

  public static long mix(long bits) {
    long mixed = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
    return mixed ^ mixed >>> 31;
  }

  /** More random bits from some that are already mixed, for one multiplication. */
  public static long stir(long bits) {
    return (bits ^ bits >>> 32) * GAMMA;
  }

  /** The hashes of at most 256 numbers in a row. */
  public static void hash(long first, long salt, long[] into, int count) {
    long base = first * GAMMA + salt;
    for (int i = 0; i < count; i++) {
      into[i] = mix(base + MULTIPLES[i]);
    }
  }

  public static void stir(long[] bits, long[] into, int count) {
    for (int i = 0; i < count; i++) {
      into[i] = stir(bits[i]);
    }
  }

  /** As {@link #below(long, long)}, for each. There is no vector form of its multiplication. */
  public static void below(long bound, long[] bits, long[] into, int count) {
    if (bound >>> 32 != 0) {
      for (int i = 0; i < count; i++) {
        into[i] = below(bound, bits[i]);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      into[i] = ((bits[i] >>> 32) * bound + ((bits[i] & 0xFFFFFFFFL) * bound >>> 32)) >>> 32;
    }
  }

  /** Scales random bits to a number from 0 up to a bound, by their upper end. */
  public static long below(long bound, long bits) {
    return Math.multiplyHigh(bits, bound) + (bits >> 63 & bound);
  }

  @Override
  public long nextLong() {
    state += GAMMA;
    return mix(state);
  }

  public int below(int bound) {
    return (int) below(bound, nextLong());
  }

  /** In a new list. */
  public <T> List<T> shuffled(List<T> items) {
    List<T> all = new ArrayList<>(items);
    for (int last = all.size() - 1; last > 0; last--) {
      Collections.swap(all, last, below(last + 1));
    }
    return all;
  }

  public double between(double least, double greatest) {
    return least + (greatest - least) * ((nextLong() >>> 11) * 0x1p-53);
  }

  public boolean chance(double share) {
    return between(0, 1) < share;
  }
}
