package dev.tidemark.spec.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Writes and reads decimal digits eight at a time, as the bytes of one long. A loop over digits
 * would mispredict each number's length. Each method that writes needs room for eight digits,
 * however few it keeps, and returns where they end.
 */
public final class Digits {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GROUP = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;

  private Digits() {}

  /** Writes a number that is not negative. */
  public static int whole(long value, byte[] into, int at) {
    if (value >= GROUP) {
      int end = whole(value / GROUP, into, at);
      LONGS.set(into, end, spread(value % GROUP) + ASCII_ZEROS);
      return end + Long.BYTES;
    }
    long digits = spread(value);
    // The last digit stays, even if it is a zero.
    int zeros = Long.numberOfTrailingZeros(digits | 1L << 56) / Byte.SIZE;
    LONGS.set(into, at, (digits + ASCII_ZEROS) >>> zeros * Byte.SIZE);
    return at + Long.BYTES - zeros;
  }

  /** Writes sixteen decimal places, less the zeros at their end, and at least one. */
  public static int fraction(long places, byte[] into, int at) {
    long first = spread(places / GROUP);
    LONGS.set(into, at, first + ASCII_ZEROS);
    if (places % GROUP == 0) {
      return at + Long.BYTES - Long.numberOfLeadingZeros(first | 1) / Byte.SIZE;
    }
    long second = spread(places % GROUP);
    LONGS.set(into, at + Long.BYTES, second + ASCII_ZEROS);
    return at + 2 * Long.BYTES - Long.numberOfLeadingZeros(second) / Byte.SIZE;
  }

  /** How many of a word's bytes are digits, from its lowest up to the first that is none. */
  public static int countIn(long word) {
    long values = word ^ ASCII_ZEROS;
    long aboveNine = (values + 0x7676_7676_7676_7676L | values) & 0x8080_8080_8080_8080L;
    return Long.numberOfTrailingZeros(aboveNine) / Byte.SIZE;
  }

  /** The number that a word's lowest bytes spell. There are 1 to 8 of them, and all are digits. */
  public static long valueOf(long word, int count) {
    long digits = (word ^ ASCII_ZEROS) << (Long.SIZE - count * Byte.SIZE);
    long twos = (digits * 10 + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
    long fours = (twos * 100 + (twos >>> 16)) & 0x0000_FFFF_0000_FFFFL;
    return (fours * 10_000 + (fours >>> 32)) & 0xFFFF_FFFFL;
  }

  /** A digit a byte, the first in the lowest. Each step divides all parts with one product. */
  private static long spread(long eightDigits) {
    long fours = eightDigits / 10_000 | eightDigits % 10_000 << 32;
    long hundreds = fours * 10_486 >>> 20 & 0x7F_0000_007FL;
    long twos = hundreds | fours - hundreds * 100 << 16;
    long tens = twos * 103 >>> 10 & 0xF_000F_000F_000FL;
    return tens | twos - tens * 10 << 8;
  }
}
