package dev.tidemark.query.sql;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.tidemark.query.sql.Engine.Answer;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds an engine to a yardstick. Types and values must be equal, and where one fails so must the
 * other. Only an overflow or a time before 1970 may stop the engine alone, since Flink has no right
 * value for those.
 */
final class Differences {
  private static final int COLUMNS_IN_A_QUERY = 24;
  private static final int NESTED = Integer.getInteger("nested", 400);

  /** A job that meets one of these crashes, so its rows are never compared. */
  private static final Pattern FLINKS_OWN_FAULTS = Pattern.compile("Cannot invoke|is NOT NULL");

  /** An engine need not compute an operand that cannot change the result. */
  private static final Pattern BAD_VALUE =
      Pattern.compile(
          "by zero|Division undefined|Invalid time format|is no integer|NumberFormat|neither a decimal digit|For input string");

  /** Totals of doubles are rounded to one in so many. No decimal value lies halfway on it. */
  private static final double GRID = 1 << 30;

  final List<String> found = new ArrayList<>();

  private final Engine engine;
  private final Engine yardstick;
  private final Random random;
  private final List<Nesting.Typed> withoutNulls = new ArrayList<>();

  Differences(Engine engine, Engine yardstick, Random random) {
    this.engine = engine;
    this.yardstick = yardstick;
    this.random = random;
  }

  void lookIn(List<Instance> instances) throws Exception {
    compare(batched(instances));
    compare(batched(Lists.transform(withoutNulls, Nesting.Typed::instance)));
    compare(batched(Nesting.of(withoutNulls, NESTED, random)));
  }

  private List<Batch> batched(List<Instance> instances) {
    return instances.stream()
        .collect(Collectors.groupingBy(Instance::context, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .flatMap(
            alike ->
                Lists.partition(alike.getValue(), alike.getKey().isEmpty() ? 1 : COLUMNS_IN_A_QUERY)
                    .stream())
        .map(some -> new Batch(some, random))
        .toList();
  }

  private void compare(List<Batch> batches) throws Exception {
    List<Answer> ours = engine.answer(Lists.transform(batches, each -> each.question(false)));
    List<Answer> right = yardstick.answer(Lists.transform(batches, each -> each.question(true)));
    List<Batch> split = new ArrayList<>();
    for (int place = 0; place < batches.size(); place++) {
      Batch batch = batches.get(place);
      Answer our = ours.get(place);
      Answer flinks = right.get(place);
      if (our.failure() == null && flinks.failure() == null && !hidesARow(batch, our, flinks)) {
        for (int column = 0; column < batch.instances.size(); column++) {
          String difference = difference(batch, column, our, flinks);
          if (difference != null) {
            found.add(batch.instances.get(column) + ": " + difference);
          }
        }
      } else if (batch.instances.size() > 1) {
        batch.instances.forEach(one -> split.add(new Batch(List.of(one), random)));
      } else if (!isRuledOutOnAnOlderFlink(our, flinks)
          && !foldsAFloat(batch.instances.get(0), our)
          && (flinks.failure() == null || !batch.instances.get(0).isNested())) {
        found.add(
            "%s: fails with %s, and in Flink with %s"
                .formatted(batch.instances.get(0), our.failure(), flinks.failure()));
      }
    }
    if (!split.isEmpty()) {
      compare(split);
    }
  }

  /** Two forms together may make one that is refused, and that no query can then have. */
  private static boolean foldsAFloat(Instance instance, Answer our) {
    return instance.isNested()
        && String.valueOf(our.failure()).contains("a FLOAT and constants alone");
  }

  /** A query is refused what its release gets wrong, and no job has what its release rejects. */
  private static boolean isRuledOutOnAnOlderFlink(Answer our, Answer flinks) {
    return CalciteEngine.RELEASE != Release.NEWEST
        && (flinks.failure() != null || String.valueOf(our.failure()).startsWith(Release.REFUSAL));
  }

  /** One column that fails on its filler would take the rows of all others with it. */
  private static boolean hidesARow(Batch batch, Answer our, Answer flinks) {
    return batch.instances.size() > 1
        && Stream.of(our, flinks)
            .anyMatch(
                answer ->
                    batch.tries.stream()
                        .anyMatch(
                            own ->
                                own.stream()
                                    .allMatch(one -> answer.failedRows().containsKey(one.row()))));
  }

  private @Nullable String difference(Batch batch, int place, Answer our, Answer flinks) {
    boolean listed = !batch.instances.get(place).context().isEmpty();
    List<Integer> columns =
        listed
            ? List.of(0, place + 1)
            : Stream.iterate(0, i -> i + 1).limit(flinks.types().size()).toList();
    List<String> ourTypes = Lists.transform(columns, our.types()::get);
    List<String> rightTypes = Lists.transform(columns, flinks.types()::get);
    if (!ourTypes.equals(rightTypes)) {
      return "is of %s, and in Flink of %s".formatted(ourTypes, rightTypes);
    }
    if (batch.isRowByRow()) {
      return rowByRow(batch, place, our, flinks);
    }
    Multiset<List<String>> ourRows = rows(our, columns);
    Multiset<List<String>> rightRows = rows(flinks, columns);
    if (rightRows.isEmpty() || !flinks.failedRows().isEmpty()) {
      return "shows nothing in Flink: " + flinks.failedRows();
    }
    return ourRows.equals(rightRows)
        ? null
        : "has %s, and in Flink %s"
            .formatted(
                Multisets.difference(ourRows, rightRows).stream().limit(3).toList(),
                Multisets.difference(rightRows, ourRows).stream().limit(3).toList());
  }

  private @Nullable String rowByRow(Batch batch, int place, Answer our, Answer flinks) {
    Map<Object, @Nullable Object> ours = byRow(our, place + 1);
    Map<Object, @Nullable Object> right = byRow(flinks, place + 1);
    List<List<@Nullable Object>> plain = new ArrayList<>();
    Instance instance = batch.instances.get(place);
    for (Batch.Try one : batch.tries.get(place)) {
      String ourFailure = our.failedRows().get(one.row());
      String flinksFailure = flinks.failedRows().get(one.row());
      String value = ourFailure == null ? text(ours.get(one.row())) : "a failure";
      String flinksValue = flinksFailure == null ? text(right.get(one.row())) : "a failure";
      if (!value.equals(flinksValue)
          && !isOverflow(ourFailure, one, instance.isNested() || right.get(one.row()) == null)
          && !isBefore1970(ourFailure, one, instance.isNested())
          && !(instance.isNested() && BAD_VALUE.matcher(ourFailure + " " + flinksFailure).find())
          && !(flinksFailure != null && FLINKS_OWN_FAULTS.matcher(flinksFailure).find())) {
        return "on %s gives %s, and in Flink %s"
            .formatted(
                one.values(),
                Objects.requireNonNullElse(ourFailure, value),
                Objects.requireNonNullElse(flinksFailure, flinksValue));
      }
      if (ours.get(one.row()) != null
          && !value.matches("NaN|-?Infinity|-0.0")
          && one.values().stream()
              .allMatch(each -> each != null && !each.equals(-0.0) && !Operand.isExtreme(each))) {
        plain.add(one.values());
      }
    }
    if (instance.isNested() || !instance.filler().contains(null)) {
      return null;
    }
    if (plain.isEmpty()) {
      return "shows nothing";
    }
    withoutNulls.add(
        new Nesting.Typed(
            instance.withoutNulls(Instance.any(plain, random), random),
            flinks.types().get(place + 1)));
    return null;
  }

  private static boolean isOverflow(@Nullable String failure, Batch.Try one, boolean likely) {
    return failure != null
        && failure.matches("(?is).*(overflow|out of range).*")
        && (likely || one.values().stream().anyMatch(Operand::isExtreme));
  }

  private static boolean isBefore1970(@Nullable String failure, Batch.Try one, boolean likely) {
    return failure != null
        && failure.contains("before 1970")
        && (likely
            || one.values().stream()
                .anyMatch(each -> each instanceof LocalDateTime time && time.getYear() < 1970));
  }

  private static Map<Object, @Nullable Object> byRow(Answer answer, int column) {
    Map<Object, @Nullable Object> values = new HashMap<>();
    answer.rows().forEach(row -> values.put(row.get(0), row.get(column)));
    return values;
  }

  /** The last digits of a total of doubles depend on the order of its terms. */
  private static Multiset<List<String>> rows(Answer answer, List<Integer> columns) {
    return answer.rows().stream()
        .map(
            row ->
                columns.stream()
                    .map(row::get)
                    .map(
                        value ->
                            value instanceof Double number
                                ? text(Math.rint(number * GRID) / GRID + 0.0)
                                : text(value))
                    .toList())
        .collect(Collectors.toCollection(HashMultiset::create));
  }

  private static String text(@Nullable Object value) {
    if (value instanceof Map<?, ?> map) {
      return new TreeMap<>(map).toString();
    }
    return value instanceof String text ? "'" + text + "'" : String.valueOf(value);
  }
}
