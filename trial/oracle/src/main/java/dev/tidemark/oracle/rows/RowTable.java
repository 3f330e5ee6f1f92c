package dev.tidemark.oracle.rows;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.oracle.ledger.Batch;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.OpaqueField;
import dev.tidemark.spec.fields.Cell;
import dev.tidemark.spec.fields.FloatDigits;
import dev.tidemark.spec.fields.Mapping;
import dev.tidemark.spec.fields.Wire;
import dev.tidemark.taps.Stretch;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one output. Each is a 64-bit hash of its exact fields, its <em>identity</em>, and the
 * values of those that have a tolerance. Numbers are equal by value, however they are written.
 */
public final class RowTable {
  /** What is known of a field by its name: its number among the texts, and its hash. */
  private record Name(
      String text,
      int number,
      long hash,
      boolean inKey,
      boolean marksTombstone,
      Floats.Field floats) {}

  /** That of a tombstone whose record key has never had a row. */
  static final long NO_KEY = 0;

  final Contract.Output output;
  private final FieldNames naming;
  private final RowTexts texts;
  private final boolean floatInputs;
  private final List<String> keyFields;
  private final List<String> keyFieldsUnseen;
  private final LongArrayList identities = new LongArrayList();
  private final LongArrayList positions = new LongArrayList();
  private final List<@Nullable Batch> origins = new ArrayList<>();
  private final Floats floats;

  /** Only for an upsert. */
  private final LongArrayList keys = new LongArrayList();

  private final LongArrayList sequences = new LongArrayList();
  private final BitSet tombstones = new BitSet();
  private final Map<String, Name> names = new HashMap<>();
  private final List<Name> lastNames = new ArrayList<>();

  /** For each field that may yet be left out, what it adds to the identity of each row. */
  private final Map<String, Int2LongOpenHashMap> optional = new TreeMap<>();

  private final List<String> leftOut = new ArrayList<>();
  private final IntComparator order = this::compare;

  // Each is sorted when it is first asked for.
  private @Nullable SortedRows standing;
  private @Nullable SortedRows all;

  public RowTable(Spec spec, String name, RowTexts texts) {
    this(
        Objects.requireNonNull(spec.contract().outputs().get(name)),
        FieldNames.of(spec, name),
        texts,
        spec.contract().inputs().values().stream()
            .flatMap(input -> input.versions().stream())
            .flatMap(version -> version.mappings().stream())
            .anyMatch(Mapping::single));
    if (output.wire().schema() != null) {
      OpaqueField.copiedUnderModel(spec.contract(), output).stream()
          .filter(
              field -> output.fields().keySet().stream().noneMatch(own -> Cell.covers(own, field)))
          .forEach(field -> optional.put(field, new Int2LongOpenHashMap()));
    }
  }

  private RowTable(Contract.Output output, FieldNames naming, RowTexts texts, boolean floatInputs) {
    floats = new Floats(texts.spill);
    this.floatInputs = floatInputs;
    this.naming = naming;
    this.output = output;
    this.texts = texts;
    keyFields = naming.keyOf(output);
    keyFieldsUnseen = new ArrayList<>(keyFields);
  }

  /** An empty one for the same output. */
  public RowTable another() {
    RowTable other = new RowTable(output, naming, texts, floatInputs);
    other.leftOut.addAll(leftOut);
    return other;
  }

  /** The schema's fields that are named like an input's opaque ones. A model need not give them. */
  public List<String> optional() {
    return List.copyOf(optional.keySet());
  }

  void leaveOut(String field) {
    leftOut.add(field);
    Objects.requireNonNull(optional.remove(field))
        .int2LongEntrySet()
        .forEach(
            row -> identities.set(row.getIntKey(), identity(row.getIntKey()) - row.getLongValue()));
    forgetOrder();
  }

  /** Adds a flat row. Of two with one key, the one with the higher sequence stands. */
  public void add(Map<String, Object> fields, long sequence, @Nullable Batch origin) {
    add(fields, NO_KEY, sequence, origin);
  }

  /**
   * @param deleted for a tombstone, the key of the row that it deletes, whose fields it lacks
   */
  void add(Map<String, Object> fields, long deleted, long sequence, @Nullable Batch origin) {
    long identity = deleted;
    long key = deleted;
    boolean isTombstone = false;
    int place = 0;
    positions.add(texts.begin());
    for (Map.Entry<String, Object> field : naming.of(fields).entrySet()) {
      if (!leftOut.isEmpty() && leftOut.contains(field.getKey())) {
        continue;
      }
      Name name = nameAt(place++, field.getKey());
      isTombstone |= name.marksTombstone;
      if (name.inKey && deleted != NO_KEY) {
        continue;
      }
      texts.add(name.number, field.getValue());
      long hash = addField(name, field.getValue());
      identity += hash;
      if (!optional.isEmpty() && optional.containsKey(name.text)) {
        optional.get(name.text).put(size(), hash);
      }
      key += name.inKey ? hash : 0;
    }
    texts.end();
    identities.add(identity);
    origins.add(origin);
    forgetOrder();
    if (!keyFields.isEmpty()) {
      keys.add(key);
      sequences.add(sequence);
      if (isTombstone) {
        tombstones.set(size() - 1);
      }
    }
  }

  /** Notes a number that may have the tolerance, and returns what a field adds to the identity. */
  private long addField(Name name, Object value) {
    if (!name.inKey && output.tolerance() > 0 && value instanceof Number number) {
      double floating = Floats.valueOf(number, output.tolerance());
      if (Double.isFinite(floating)) {
        // A fraction settles at once that its field has the tolerance.
        boolean fraction = hasFraction(number);
        long ofValue = fraction ? 0 : FieldHashes.ofField(name.hash, value) - name.hash;
        floats.add(size(), name.floats, floating, ofValue, fraction);
        return name.hash + ofValue;
      }
    }
    // Text may hold a copied float by its own digits, or by those of a double.
    if (floatInputs
        && !output.wire().described()
        && value instanceof Number number
        && FloatDigits.isFraction(number.doubleValue())) {
      return FieldHashes.ofField(name.hash, FloatDigits.of(number.doubleValue()));
    }
    return FieldHashes.ofField(name.hash, value);
  }

  /** A row mostly has the very names of the one before it. */
  private Name nameAt(int place, String field) {
    if (place == lastNames.size()) {
      lastNames.add(nameOf(field));
    } else if (!lastNames.get(place).text.equals(field)) {
      lastNames.set(place, nameOf(field));
    }
    return lastNames.get(place);
  }

  private Name nameOf(String field) {
    Name name = names.get(field);
    if (name == null) {
      name =
          new Name(
              field,
              texts.register(field),
              FieldHashes.ofName(field),
              isKey(field),
              field.equals(SequentialModel.Outputs.TOMBSTONE),
              floats.field(field));
      names.put(field, name);
    }
    return name;
  }

  private boolean isKey(String name) {
    for (String field : keyFields) {
      if (holds(field, name)) {
        keyFieldsUnseen.remove(field);
        return true;
      }
    }
    return false;
  }

  /** Whether a name is a field's own, or that of something inside it. */
  static boolean holds(String field, String name) {
    return Cell.covers(field, name) || name.startsWith(field + "[");
  }

  /** Avro tells a decimal from a double. In JSON, any number with a point may be either. */
  private boolean hasFraction(Number value) {
    return value instanceof Double
        || (value instanceof BigDecimal decimal
            && decimal.scale() != 0
            && output.wire().format() == Wire.Format.JSON);
  }

  public int size() {
    return identities.size();
  }

  /** A field of the upsert's key that no row has, which must be a mistake in the spec. */
  public @Nullable String missingKeyField() {
    return size() == 0 || keyFieldsUnseen.isEmpty() ? null : keyFieldsUnseen.get(0);
  }

  /** Settles which fields of two tables have the tolerance. Call it before comparing them. */
  void alignWith(RowTable other) {
    chooseFloats(other);
    other.chooseFloats(this);
  }

  private void chooseFloats(RowTable other) {
    if (floats.choose(other.floats, identities)) {
      forgetOrder();
    }
  }

  private void forgetOrder() {
    standing = null;
    all = null;
  }

  /** The rows that a reader is left with, sorted by identity and then by their floats. */
  SortedRows standing() {
    if (standing == null) {
      standing = keyFields.isEmpty() ? all() : sorted(lastOfEachKey());
    }
    return standing;
  }

  /** The same with those that an upsert has replaced. */
  SortedRows all() {
    if (all == null) {
      all = sorted(IntStream.range(0, size()).toArray());
    }
    return all;
  }

  /** Sorts by the identities' upper bits first, which needs no look-up, and settles nearly all. */
  SortedRows sorted(int[] rows) {
    long rowMask = 2L * Integer.highestOneBit(size() + 1) - 1;
    long[] packed = new long[rows.length];
    Arrays.setAll(packed, index -> identity(rows[index]) & ~rowMask | rows[index]);
    LongArrays.radixSort(packed);
    Arrays.setAll(rows, index -> (int) (packed[index] & rowMask));
    for (int from = 0, to = 1; from < rows.length; to++) {
      if (to == rows.length || ((packed[from] ^ packed[to]) & ~rowMask) != 0) {
        IntArrays.quickSort(rows, from, to, order);
        from = to;
      }
    }
    return new SortedRows(this, rows);
  }

  /** The rows that a reader is left with, in no order. */
  public IntStream standingRows() {
    return keyFields.isEmpty() ? IntStream.range(0, size()) : IntStream.of(lastOfEachKey());
  }

  /** The standing rows that equal one of another table's, but for their floats. */
  public IntStream standingLike(RowTable other) {
    alignWith(other);
    int[] rows = standing().rows;
    return Arrays.stream(other.standing().identities)
        .distinct()
        .mapToObj(identity -> withIdentity(rows, identity))
        .flatMapToInt(alike -> alike);
  }

  /** Those of another table's rows that equal one here, standing or not, but for their floats. */
  public IntStream has(RowTable other, IntStream rows) {
    alignWith(other);
    LongOpenHashSet own = new LongOpenHashSet(identities);
    return rows.filter(row -> own.contains(other.identity(row)));
  }

  private IntStream withIdentity(int[] sorted, long identity) {
    // No row is found equal, so the search gives the place before the first that is.
    int first =
        -1 - IntArrays.binarySearch(sorted, -1, (row, unused) -> identity(row) < identity ? -1 : 1);
    return Arrays.stream(sorted, first, sorted.length).takeWhile(row -> identity(row) == identity);
  }

  /**
   * The tombstones that delete nothing, or what another history, which was rolled back, has left
   * behind.
   */
  public BitSet cleanUps() {
    BitSet found = new BitSet();
    int[] rows = IntStream.range(0, tombstones.isEmpty() ? 0 : size()).toArray();
    IntArrays.quickSort(rows, (a, b) -> Long.compare(sequences.getLong(a), sequences.getLong(b)));
    Long2IntOpenHashMap last = new Long2IntOpenHashMap();
    for (int row : rows) {
      int before = last.getOrDefault(keys.getLong(row), row);
      found.set(
          row,
          tombstones.get(row)
              && (keys.getLong(row) == NO_KEY
                  || (rolledBack(before) && undoneBy(before) != undoneBy(row))));
      last.put(keys.getLong(row), row);
    }
    return found;
  }

  private int[] lastOfEachKey() {
    Long2IntOpenHashMap last = new Long2IntOpenHashMap();
    for (int row = 0; row < size(); row++) {
      if (sequences.getLong(row) >= sequences.getLong(last.getOrDefault(keys.getLong(row), row))) {
        last.put(keys.getLong(row), row);
      }
    }
    return last.values().intStream().filter(row -> !tombstones.get(row)).toArray();
  }

  private int compare(int first, int second) {
    int sign = Long.compare(identity(first), identity(second));
    for (int i = 0; sign == 0 && i < floatCount(first); i++) {
      sign = Double.compare(floatOf(first, i), floatOf(second, i));
    }
    return sign == 0 ? Integer.compare(first, second) : sign;
  }

  long identity(int row) {
    return identities.getLong(row);
  }

  boolean hasFloats() {
    return floats.any();
  }

  /** Rows of one identity have equally many. */
  int floatCount(int row) {
    return floats.count(row);
  }

  double floatOf(int row, int index) {
    return floats.get(row, index);
  }

  @Nullable Batch origin(int row) {
    return origins.get(row);
  }

  boolean rewound(int row) {
    Batch origin = origin(row);
    return origin != null && origin.stretch().fate() == Stretch.Fate.REWOUND;
  }

  /** The restart that rolled back the row's history, or -1. */
  public int undoneBy(int row) {
    Batch origin = origin(row);
    return origin == null ? -1 : origin.stretch().undoneBy().orElse(-1);
  }

  /** Those of another table's rows whose key has a row here, for an upsert. */
  public IntStream hasKeyOf(RowTable other, IntStream rows) {
    LongOpenHashSet own = new LongOpenHashSet(keys);
    return rows.filter(row -> own.contains(other.keyOf(row)));
  }

  boolean isTombstone(int row) {
    return tombstones.get(row);
  }

  long keyOf(int row) {
    return keyFields.isEmpty() ? NO_KEY : keys.getLong(row);
  }

  /**
   * Those of some rows of an upsert that a zombie wrote, and whose key a later history wrote too.
   *
   * @param restart the one that rolled them back
   * @param rowsBefore how many rows there were at that restart
   */
  public IntSet ofZombiesOverTheReplay(IntSet rows, int restart, int rowsBefore) {
    IntSet found = IntOpenHashSet.toSet(rows.intStream().filter(this::afterRestart));
    if (!found.isEmpty()) {
      LongOpenHashSet replayed =
          LongOpenHashSet.toSet(
              IntStream.range(rowsBefore, size())
                  .filter(row -> undoneBy(row) < 0 || undoneBy(row) > restart)
                  .mapToLong(this::keyOf));
      found.removeIf(row -> !replayed.contains(keyOf(row)));
    }
    return found;
  }

  boolean afterRestart(int row) {
    Batch origin = origin(row);
    return origin != null && origin.afterRestart();
  }

  public boolean rolledBack(int row) {
    Batch origin = origin(row);
    return origin != null && origin.stretch().fate() == Stretch.Fate.ROLLED_BACK;
  }

  /** The rolled-back rows, but for those that another history is known to have written too. */
  public IntStream onlyRolledBack() {
    int[] lost = IntStream.range(0, size()).filter(this::rolledBack).toArray();
    if (lost.length == 0 || hasFloats()) {
      return IntStream.of(lost);
    }
    LongOpenHashSet own = LongOpenHashSet.toSet(IntStream.of(lost).mapToLong(this::identity));
    for (int row = 0; row < size(); row++) {
      if (!rolledBack(row)) {
        own.remove(identity(row));
      }
    }
    return IntStream.of(lost).filter(row -> own.contains(identity(row)));
  }

  /** A row's fields in words, for evidence. */
  public Map<String, String> fields(int row) {
    Map<String, String> fields = texts.get(positions.getLong(row));
    if (tombstones.get(row)) {
      Map<String, String> first = texts.get(positions.getLong(keys.indexOf(keyOf(row))));
      first.keySet().removeIf(name -> !nameOf(name).inKey);
      fields.putAll(first);
    }
    leftOut.forEach(fields::remove);
    return fields;
  }
}
