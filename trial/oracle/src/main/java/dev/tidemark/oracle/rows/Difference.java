package dev.tidemark.oracle.rows;

import dev.tidemark.spec.contract.Contract;
import dev.tidemark.taps.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How two tables of one output differ. Rows are paired one to one, in any order. An actual row that
 * is left over is <em>repeated</em> if it is like some expected row, and otherwise
 * <em>strange</em>. An expected row that is left over is <em>missing</em>.
 */
public final class Difference {
  /** Takes the same range of two arrays of rows, and changes neither. */
  public interface Pairs {
    void accept(int[] expected, int[] actual, int from, int to);
  }

  /** How many missing rows are tried as the one that a strange row should have been. */
  private static final int COUNTERPARTS_TRIED = 20_000;

  public final RowTable expected;
  final RowTable actual;
  final IntList missing = new IntArrayList();
  final IntList repeated = new IntArrayList();
  final IntList strange = new IntArrayList();
  private final SortedRows wanted;
  private final SortedRows found;
  private final BitSet taken = new BitSet();

  public Difference(RowTable expected, RowTable actual) {
    this(expected, actual, null);
  }

  /**
   * @param only the standing rows of the actual table to look at, or null for all
   */
  public Difference(RowTable expected, RowTable actual, @Nullable IntSet only) {
    this(expected, actual, only, false);
  }

  private Difference(
      RowTable expected, RowTable actual, @Nullable IntSet only, boolean withReplaced) {
    this.expected = expected;
    this.actual = actual;
    expected.alignWith(actual);
    wanted = withReplaced ? expected.all() : expected.standing();
    found = only == null ? actual.standing() : actual.sorted(only.toIntArray());
    int from = 0;
    int free = 0;
    for (int place = 0; place < found.rows.length; place++) {
      while (from < wanted.rows.length && order(from, place) < 0) {
        from++;
      }
      free = taken.nextClearBit(Math.max(free, from));
      int partner = firstAlike(place, free, true);
      if (partner >= 0) {
        taken.set(partner);
      } else {
        (firstAlike(place, from, false) >= 0 ? repeated : strange).add(found.rows[place]);
      }
    }
    for (int at = taken.nextClearBit(0); at < wanted.rows.length; at = taken.nextClearBit(at + 1)) {
      missing.add(wanted.rows[at]);
    }
    Invariant.check(
        wanted.rows.length - missing.size() == found.rows.length - repeated.size() - strange.size(),
        "rows are paired one to one",
        taken.cardinality());
    excuseRewound();
    // Among wrong rows, and with none too many, a repeat is a wrong row that happens to look right.
    if (exactlyOnce()
        && !withReplaced
        && !strange.isEmpty()
        && strange.size() + repeated.size() <= missing.size()) {
      strange.addAll(repeated);
      repeated.clear();
    }
    List.of(missing, repeated, strange).forEach(rows -> rows.sort(null));
  }

  /** Those of some rows that are like none of another table's, not even one that was replaced. */
  public static IntSet strangeTo(RowTable expected, RowTable actual, IntSet rows) {
    return new IntOpenHashSet(new Difference(expected, actual, rows, true).strange);
  }

  /** If the tables are equal: shows each group of expected rows that look alike, with their own. */
  public void forEachPair(Pairs action) {
    for (int from = 0, to = 1; from < wanted.rows.length; to++) {
      if (to == wanted.rows.length || order(to - 1, to) != 0) {
        action.accept(wanted.rows, found.rows, from, to);
        from = to;
      }
    }
  }

  /** A row that a rewind has undone is still committed, and may be written once more. */
  private void excuseRewound() {
    if (repeated.isEmpty()) {
      return;
    }
    Long2IntOpenHashMap spare = new Long2IntOpenHashMap();
    Arrays.stream(found.rows)
        .filter(actual::rewound)
        .forEach(row -> spare.addTo(actual.identity(row), 1));
    repeated.removeIf(row -> spare.addTo(actual.identity(row), -1) > 0);
  }

  private int firstAlike(int place, int from, boolean onlyFree) {
    int row = found.rows[place];
    for (int at = from; at < wanted.rows.length && order(at, place) == 0; at++) {
      boolean alike = !(onlyFree && taken.get(at));
      for (int i = 1; alike && found.moreFloats && i < actual.floatCount(row); i++) {
        alike = near(expected.floatOf(wanted.rows[at], i), actual.floatOf(row, i));
      }
      if (alike) {
        return at;
      }
    }
    return -1;
  }

  private int order(int wantedPlace, int foundPlace) {
    return wanted.order(wantedPlace, found, foundPlace, expected.output.tolerance());
  }

  private boolean near(double truth, double value) {
    return near(truth, value, expected.output.tolerance());
  }

  static boolean near(double truth, double value, double tolerance) {
    return Math.abs(value - truth) <= tolerance * Math.max(1, Math.abs(truth));
  }

  public boolean isEmpty() {
    return missing.isEmpty() && strange.isEmpty() && repeated.isEmpty();
  }

  /** Whether the output's guarantee forbids it. */
  public boolean breaksGuarantee() {
    return !missing.isEmpty() || !strange.isEmpty() || (exactlyOnce() && !repeated.isEmpty());
  }

  /** The identity of each row that breaks the guarantee. */
  public LongStream offences() {
    return LongStream.concat(
        missing.intStream().mapToLong(expected::identity), surplus().mapToLong(actual::identity));
  }

  /** The actual rows that break the guarantee. */
  public IntStream surplus() {
    return IntStream.concat(
        strange.intStream(), exactlyOnce() ? repeated.intStream() : IntStream.empty());
  }

  public int missingCount() {
    return missing.size();
  }

  /** Whether an exactly-once output has a surplus, and rows from a history that was rolled back. */
  public boolean commitsWhatWasRolledBack() {
    return exactlyOnce()
        && actual.size() > expected.size()
        && IntStream.range(0, actual.size()).anyMatch(actual::rolledBack);
  }

  public void forgetStrangeRolledBack() {
    strange.removeIf(actual::rolledBack);
  }

  /**
   * Whether an upsert has wrong rows, all of which were rolled back, and no other key lacks one.
   */
  public boolean onlyRolledBackRowsAreWrong() {
    LongSet keys = LongOpenHashSet.toSet(strange.intStream().mapToLong(actual::keyOf));
    return !strange.isEmpty()
        && strange.intStream().allMatch(actual::rolledBack)
        && missing.intStream().mapToLong(expected::keyOf).allMatch(keys::contains);
  }

  /** Whether each missing row was committed at some time, and only replaced since. */
  public boolean missingWereWritten() {
    return actual.has(expected, missing.intStream()).count() == missing.size();
  }

  /** Whether a zombie has put back a row of an upsert that the expected table has replaced. */
  public boolean zombieRestoredAnOlderRow() {
    IntStream ofZombies =
        strange.intStream().filter(row -> actual.floatCount(row) == 0 && actual.afterRestart(row));
    return expected.has(actual, ofZombies).findAny().isPresent();
  }

  boolean exactlyOnce() {
    return expected.output.guarantee() == Contract.Guarantee.EXACTLY_ONCE;
  }

  /** How many rows the output's guarantee does not allow, or misses. */
  public int size() {
    return missing.size() + strange.size() + (exactlyOnce() ? repeated.size() : 0);
  }

  /**
   * Whether it misses only rows that another difference from the same expected rows misses too, and
   * has no more rows besides than could stand in for them.
   */
  public boolean liesWithin(Difference other) {
    int surplus = size() - missing.size();
    return new IntOpenHashSet(other.missing).containsAll(missing)
        && surplus <= Math.max(missing.size(), other.size() - other.missing.size());
  }

  /** Forgets the rows in which another difference from the same expected rows differs too. */
  public void forgetThoseOf(Difference other) {
    LongSet theirs = LongOpenHashSet.toSet(other.offences());
    missing.removeIf(row -> theirs.contains(expected.identity(row)));
    List.of(strange, repeated)
        .forEach(rows -> rows.removeIf(row -> theirs.contains(actual.identity(row))));
  }

  /** Whether another run, held to the same expected rows, went wrong in this way too, in part. */
  public boolean sharedBy(Difference other) {
    if (!strange.isEmpty()) {
      actual.alignWith(other.actual);
      LongSet theirs = new LongOpenHashSet();
      other.strange.forEach(row -> theirs.add(other.actual.identity(row)));
      return strange.intStream().anyMatch(row -> theirs.contains(actual.identity(row)));
    }
    return missing.isEmpty()
        ? !other.repeated.isEmpty()
        : other.strange.isEmpty()
            && new LongOpenHashSet(other.missing.intStream().asLongStream().toArray())
                .contains(missing.getInt(0));
  }

  /**
   * The missing row that an actual one should have been, or -1. In an upsert that is the row of its
   * key. A key that should have no row can only stand for one that has none.
   */
  int counterpartOf(int row) {
    if (expected.output.guarantee() != Contract.Guarantee.UPSERT) {
      return mostAlike(row, missing);
    }
    LongSet written = LongOpenHashSet.toSet(strange.intStream().mapToLong(actual::keyOf));
    IntStream unwritten =
        missing.intStream().filter(each -> !written.contains(expected.keyOf(each)));
    return missing
        .intStream()
        .filter(each -> expected.keyOf(each) == actual.keyOf(row))
        .findFirst()
        .orElseGet(() -> mostAlike(row, IntArrayList.toList(unwritten)));
  }

  private int mostAlike(int row, IntList candidates) {
    Map<String, String> fields = actual.fields(row);
    int best = -1;
    int fewest = fields.size();
    for (int i = 0;
        i < Math.min(candidates.size(), COUNTERPARTS_TRIED) && (best < 0 || fewest > 1);
        i++) {
      int differing = differingFields(fields, expected.fields(candidates.getInt(i))).size();
      if (differing < fewest || (best < 0 && candidates.size() == 1)) {
        best = candidates.getInt(i);
        fewest = differing;
      }
    }
    return best;
  }

  public static Set<String> differingFields(Map<String, String> one, Map<String, String> other) {
    Set<String> names = new LinkedHashSet<>(one.keySet());
    names.addAll(other.keySet());
    names.removeIf(name -> Objects.equals(one.get(name), other.get(name)));
    return names;
  }

  /** One example of the difference, in words. */
  public String example() {
    if (strange.isEmpty()) {
      return missing.isEmpty()
          ? "one has " + actual.fields(repeated.getInt(0)) + " more often"
          : "one lacks " + expected.fields(missing.getInt(0));
    }
    Map<String, String> row = actual.fields(strange.getInt(0));
    int counterpart = counterpartOf(strange.getInt(0));
    if (counterpart < 0) {
      return "only one has " + row;
    }
    Map<String, String> other = expected.fields(counterpart);
    return "one has %s where another has %s, which differ in %s"
        .formatted(row, other, String.join(", ", differingFields(row, other)));
  }
}
