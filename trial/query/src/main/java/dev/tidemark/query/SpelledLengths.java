package dev.tidemark.query;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.parser.SqlParserUtil;
import org.jspecify.annotations.Nullable;

/** The ways in which a query writes a length of time. Each gives milliseconds, without a sign. */
final class SpelledLengths {
  private static final long MONTH_MILLIS = 31 * 86_400_000L;
  private static final Map<String, Long> MILLIS_BY_EPOCH_FUNCTION =
      Map.of("UNIX_MILLIS", 1L, "UNIX_SECONDS", 1_000L, "UNIX_TIMESTAMP", 1_000L);

  private SpelledLengths() {}

  /** Of an {@code INTERVAL} or a {@code TIMESTAMPADD}, and none for any other node. */
  static LongStream of(SqlNode node) {
    if (node instanceof SqlIntervalLiteral literal) {
      var value = literal.getValueAs(SqlIntervalLiteral.IntervalValue.class);
      return LongStream.of(
          Math.abs(
              value.getIntervalQualifier().isYearMonth()
                  ? SqlParserUtil.intervalToMonths(value) * MONTH_MILLIS
                  : SqlParserUtil.intervalToMillis(value)));
    }
    return node instanceof SqlCall call && nameOf(call).equals("TIMESTAMPADD")
        ? unitsOf(call).flatMap(unit -> constantsIn(call.operand(1)).map(count -> count * unit))
        : LongStream.empty();
  }

  /**
   * The numbers in a comparison that has the difference of two times.
   *
   * @param named what the query's own names of columns stand for
   */
  static LongStream comparedIn(SqlCall comparison, Map<String, SqlNode> named) {
    List<SqlCall> calls =
        comparison.getOperandList().stream().flatMap(side -> termsOf(side, named)).toList();
    long[] epochUnits =
        calls.stream()
            .map(call -> MILLIS_BY_EPOCH_FUNCTION.get(nameOf(call)))
            .filter(Objects::nonNull)
            .mapToLong(Long::longValue)
            .toArray();
    LongStream units =
        epochUnits.length > 1
            ? LongStream.of(epochUnits[0])
            : calls.stream()
                .filter(call -> nameOf(call).equals("TIMESTAMPDIFF"))
                .flatMapToLong(SpelledLengths::unitsOf);
    return units.flatMap(
        unit ->
            comparison.getOperandList().stream()
                .flatMapToLong(SpelledLengths::constantsIn)
                .map(count -> count * unit));
  }

  static String nameOf(SqlCall call) {
    return call.getOperator().getName().toUpperCase(Locale.ROOT);
  }

  /** A call, and those that it adds or subtracts. A quotient is in another unit. */
  private static Stream<SqlCall> termsOf(@Nullable SqlNode node, Map<String, SqlNode> named) {
    if (node instanceof SqlIdentifier column) {
      // A name may stand for a formula of an earlier column with that name.
      Map<String, SqlNode> others = new HashMap<>(named);
      return termsOf(others.remove(column.names.get(column.names.size() - 1)), others);
    }
    if (!(node instanceof SqlCall call)) {
      return Stream.empty();
    }
    return isASum(call)
        ? call.getOperandList().stream().flatMap(term -> termsOf(term, named))
        : Stream.of(call);
  }

  private static boolean isASum(SqlCall call) {
    return call.isA(Set.of(SqlKind.PLUS, SqlKind.MINUS)) || nameOf(call).equals("ABS");
  }

  private static LongStream constantsIn(SqlNode node) {
    if (node instanceof SqlNumericLiteral number) {
      return LongStream.of(Math.abs(number.longValue(false)));
    }
    if (node instanceof SqlCall call && call.getKind() == SqlKind.TIMES) {
      return constantsIn(call.operand(0))
          .flatMap(one -> constantsIn(call.operand(1)).map(other -> one * other));
    }
    return node instanceof SqlCall call && isASum(call)
        ? call.getOperandList().stream().flatMapToLong(SpelledLengths::constantsIn)
        : LongStream.empty();
  }

  private static LongStream unitsOf(SqlCall call) {
    if (!(call.operand(0) instanceof SqlIntervalQualifier qualifier)) {
      return LongStream.empty();
    }
    TimeUnit unit = qualifier.getStartUnit();
    return Stream.ofNullable(unit.multiplier)
        .mapToLong(count -> count.longValue() * (unit.yearMonth ? MONTH_MILLIS : 1));
  }
}
