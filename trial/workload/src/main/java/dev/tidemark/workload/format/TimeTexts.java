package dev.tidemark.workload.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes times as a formatter does, many times as fast. The times of one minute differ only in some
 * digits. So the formatter writes two of them, and the others are copies with those digits changed.
 */
final class TimeTexts {
  private static final int MINUTE_MILLIS = 60_000;
  private static final int[] UNITS = {10_000, 1_000, 100, 10, 1};

  // A formatter may leave out zeros at the end, so each count of those has its own two examples.
  // They differ in all other digits, each in its own way, and the first shows any lack of padding.
  private static final int[] EARLY = {1_034, 1_030, 1_200, 1_000};
  private static final int[] LATE = {59_876, 59_870, 59_800, 59_000};

  private static final int KEPT = 64;

  /**
   * @param digits pairs of a place in the text, and the milliseconds that its digit counts
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Stencil(byte[] text, int[] digits) {}

  /** For a minute whose texts differ in more than those digits. */
  private static final Stencil NONE = new Stencil(new byte[0], new int[0]);

  private final DateTimeFormatter formatter;

  /** Each is a minute and a count of zeros. It gets its stencil when it comes a second time. */
  private final long[] kinds = new long[KEPT];

  private final @Nullable Stencil[] stencils = new Stencil[KEPT];

  TimeTexts(DateTimeFormatter formatter) {
    this.formatter = formatter;
    Arrays.fill(kinds, Long.MIN_VALUE);
  }

  String text(long epochMillis) {
    Stencil stencil = stencilFor(epochMillis);
    if (stencil == null) {
      return formatted(epochMillis);
    }
    byte[] text = stencil.text.clone();
    fill(stencil, epochMillis, text, 0);
    return new String(text, UTF_8);
  }

  /** Writes UTF-8, and returns where it ends. */
  int write(long epochMillis, byte[] into, int at) {
    Stencil stencil = stencilFor(epochMillis);
    byte[] text = stencil == null ? formatted(epochMillis).getBytes(UTF_8) : stencil.text;
    System.arraycopy(text, 0, into, at, text.length);
    if (stencil != null) {
      fill(stencil, epochMillis, into, at);
    }
    return at + text.length;
  }

  private static void fill(Stencil stencil, long epochMillis, byte[] into, int at) {
    int millis = Math.floorMod(epochMillis, MINUTE_MILLIS);
    for (int i = 0; i < stencil.digits.length; i += 2) {
      into[at + stencil.digits[i]] = digitOf(millis, stencil.digits[i + 1]);
    }
  }

  @SuppressWarnings("ReferenceEquality") // NONE is a mark.
  private @Nullable Stencil stencilFor(long epochMillis) {
    long minute = Math.floorDiv(epochMillis, MINUTE_MILLIS);
    int millis = Math.floorMod(epochMillis, MINUTE_MILLIS);
    int zeros = millis % 10 != 0 ? 0 : millis % 100 != 0 ? 1 : millis % 1000 != 0 ? 2 : 3;
    long kind = minute * EARLY.length + zeros;
    int place = (int) kind & (KEPT - 1);
    if (kinds[place] != kind) {
      kinds[place] = kind;
      stencils[place] = null;
    } else if (stencils[place] == null) {
      stencils[place] = stencilOf(minute * MINUTE_MILLIS, EARLY[zeros], LATE[zeros]);
    }
    return stencils[place] == NONE ? null : stencils[place];
  }

  private Stencil stencilOf(long start, int early, int late) {
    byte[] one = formatted(start + early).getBytes(UTF_8);
    byte[] other = formatted(start + late).getBytes(UTF_8);
    if (one.length != other.length) {
      return NONE;
    }
    IntArrayList digits = new IntArrayList();
    for (int place = 0; place < one.length; place++) {
      int counted = 0;
      for (int unit : UNITS) {
        if (one[place] == digitOf(early, unit) && other[place] == digitOf(late, unit)) {
          counted = unit;
        }
      }
      if (one[place] != other[place]) {
        if (counted == 0) {
          return NONE;
        }
        digits.add(place);
        digits.add(counted);
      }
    }
    return new Stencil(one, digits.toIntArray());
  }

  private static byte digitOf(int millis, int unit) {
    return (byte) ('0' + millis / unit % 10);
  }

  private String formatted(long epochMillis) {
    return formatter.format(Instant.ofEpochMilli(epochMillis));
  }
}
