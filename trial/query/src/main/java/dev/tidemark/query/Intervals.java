package dev.tidemark.query;

import dev.tidemark.query.sql.Dialect;
import dev.tidemark.spec.Contract;
import dev.tidemark.workload.durations.Stated;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.parser.SqlParserUtil;
import org.jspecify.annotations.Nullable;

/**
 * The {@code INTERVAL}s of a contract's queries that decide which events belong together. One that
 * only moves a time in a row shows in any trial.
 */
public final class Intervals {
  private static final long MONTH_MILLIS = 31 * 86_400_000L;

  private static final Set<String> OF_NEIGHBOURS = Set.of("LAG", "LEAD", "LAST_VALUE");

  private final Contract contract;
  private final String output;
  private final List<Stated> found = new ArrayList<>();

  /** What it would compare with then is how long a key was quiet. */
  private final List<Stated> ifOfNeighbours = new ArrayList<>();

  private boolean readsNeighbours;

  private Intervals(Contract contract, String output) {
    this.contract = contract;
    this.output = output;
  }

  /** Each query must have been compiled before, which refuses those that do not parse. */
  public static List<Stated> in(Contract contract) {
    List<Stated> all = new ArrayList<>();
    for (String output : contract.queried()) {
      Intervals intervals = new Intervals(contract, output);
      String sql = Objects.requireNonNull(contract.outputs().get(output)).query();
      intervals.visit(Dialect.parse(Objects.requireNonNull(sql)), null);
      all.addAll(intervals.found);
      all.addAll(intervals.readsNeighbours ? intervals.ifOfNeighbours : List.of());
    }
    return all;
  }

  /**
   * @param kind what an interval here would be the length of, if of anything
   */
  private void visit(@Nullable SqlNode node, Stated.@Nullable Kind kind) {
    if (node instanceof SqlIntervalLiteral literal && kind != null) {
      found.add(Stated.inQuery(contract, output, kind, millisOf(literal)));
      if (kind == Stated.Kind.BOUND) {
        ifOfNeighbours.add(Stated.inQuery(contract, output, Stated.Kind.GAP, millisOf(literal)));
      }
    } else if (node instanceof SqlNodeList list) {
      list.forEach(item -> visit(item, kind));
    } else if (node instanceof SqlCall call) {
      readsNeighbours |=
          call.getKind() == SqlKind.OVER
              && call.operand(0) instanceof SqlCall function
              && OF_NEIGHBOURS.contains(nameOf(function));
      call.getOperandList().forEach(operand -> visit(operand, kindWithin(call, kind)));
    }
  }

  private static Stated.@Nullable Kind kindWithin(SqlCall call, Stated.@Nullable Kind outside) {
    return switch (call.getKind()) {
      case SELECT -> null;
      case BETWEEN, WINDOW, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          Stated.Kind.BOUND;
      default ->
          switch (nameOf(call)) {
            case "TUMBLE", "HOP", "CUMULATE" -> Stated.Kind.WINDOW;
            default -> outside;
          };
    };
  }

  private static String nameOf(SqlCall call) {
    return call.getOperator().getName().toUpperCase(Locale.ROOT);
  }

  private static long millisOf(SqlIntervalLiteral literal) {
    var value = literal.getValueAs(SqlIntervalLiteral.IntervalValue.class);
    return Math.abs(
        value.getIntervalQualifier().isYearMonth()
            ? SqlParserUtil.intervalToMonths(value) * MONTH_MILLIS
            : SqlParserUtil.intervalToMillis(value));
  }
}
