package dev.tidemark.flink.differences;

import java.util.Comparator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** One release of Flink, such as 1.20.3. */
record Patch(int major, int minor, int number) implements Comparable<Patch> {
  private static final Pattern PART = Pattern.compile("\\d{1,9}");
  private static final Comparator<Patch> ORDER =
      Comparator.comparingInt(Patch::major)
          .thenComparingInt(Patch::minor)
          .thenComparingInt(Patch::number);

  /** The first release that a name may stand for: 1.20.0 for "1.20". */
  static Patch first(String name) {
    return of(name, 0);
  }

  /** A release that has all the patches which a name may stand for. */
  static Patch last(String name) {
    return of(name, Integer.MAX_VALUE);
  }

  private static Patch of(String name, int unsaid) {
    int[] parts =
        PART.matcher(name).results().map(MatchResult::group).mapToInt(Integer::parseInt).toArray();
    return new Patch(
        parts[0], parts.length > 1 ? parts[1] : unsaid, parts.length > 2 ? parts[2] : unsaid);
  }

  boolean sharesMinorWith(Patch other) {
    return major == other.major && minor == other.minor;
  }

  /** A patch's fix is only in its own line. That of a minor release is in all that follow. */
  boolean hasFixOf(Patch fix) {
    return compareTo(fix) >= 0 && (fix.number == 0 || sharesMinorWith(fix));
  }

  @Override
  public int compareTo(Patch other) {
    return ORDER.compare(this, other);
  }
}
