package dev.tidemark.query;

import dev.tidemark.spec.sql.Declared;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a plan whose rows depend on a script's time zone, unless that is UTC, as a query's is. An
 * instant may be copied, compared and moved. Any other use of it is taken to read a calendar.
 */
final class LocalZone {
  /** What a value is in Flink. A query's own types do not tell the first two apart. */
  private enum Clock {
    INSTANT,
    LOCAL,
    /** It is no time, or the query has itself moved it by the zone's offset. */
    EITHER
  }

  private static final Instant BEFORE_ALL_TRIALS = Instant.parse("2023-01-01T00:00:00Z");
  private static final Set<String> ALWAYS_IN_UTC =
      Set.of(
          "UNIX_SECONDS",
          "UNIX_MILLIS",
          "UNIX_MICROS",
          "FORMAT_TIMESTAMP",
          "IS NULL",
          "IS NOT NULL",
          "COUNT");
  private static final Set<String> ALWAYS_LOCAL = Set.of("FROM_UNIXTIME", "UNIX_TIMESTAMP");

  private final String zone;

  /** Null if it changes. */
  private final @Nullable Long offsetMillis;

  private LocalZone(String zone) {
    this.zone = zone;
    ZoneRules rules = ZoneId.of(zone.equals("default") ? "UTC" : zone).getRules();
    offsetMillis =
        rules.nextTransition(BEFORE_ALL_TRIALS) == null
            ? Long.valueOf(1_000L * rules.getOffset(BEFORE_ALL_TRIALS).getTotalSeconds())
            : null;
  }

  /**
   * @throws IllegalArgumentException if the plan depends on the zone
   */
  static void requireNoPartIn(RelNode plan, Declared declared) {
    LocalZone zone = new LocalZone(declared.zone());
    if (Long.valueOf(0).equals(zone.offsetMillis)) {
      return;
    }
    List<Clock> clocks = zone.of(plan);
    for (int place = 0; place < clocks.size(); place++) {
      String column = plan.getRowType().getFieldNames().get(place);
      String type = declared.typeInSink(column);
      if (clocks.get(place) == Clock.INSTANT
          ? type.equals("TIMESTAMP")
          : clocks.get(place) == Clock.LOCAL && type.equals("TIMESTAMP_LTZ")) {
        throw zone.refusal("the sink's " + type + " " + column);
      }
    }
  }

  private List<Clock> of(RelNode step) {
    List<List<Clock>> inputs = step.getInputs().stream().map(this::of).toList();
    List<Clock> below = inputs.stream().flatMap(List::stream).toList();
    List<Clock> own = new ArrayList<>();
    if (step instanceof TableScan scan) {
      InputTable table = scan.getTable().unwrapOrThrow(InputTable.class);
      for (String name : step.getRowType().getFieldNames()) {
        own.add(
            table.declared.isInstant(name)
                ? Clock.INSTANT
                : table.declared.lacks(name) ? Clock.EITHER : Clock.LOCAL);
      }
    } else if (step instanceof Project project) {
      project.getProjects().forEach(value -> own.add(of(value, below)));
    } else if (step instanceof Aggregate groups) {
      groups.getGroupSet().forEach(key -> own.add(below.get(key)));
      for (AggregateCall total : groups.getAggCallList()) {
        own.add(total.getArgList().isEmpty() ? Clock.EITHER : below.get(total.getArgList().get(0)));
      }
    } else if (step instanceof SetOp) {
      IntStream.range(0, inputs.get(0).size())
          .forEach(
              at -> own.add(common(inputs.stream().map(each -> each.get(at)).toList(), "UNION")));
    } else {
      own.addAll(below);
      checkTermsOf(step, below);
    }
    return step.getRowType().getFieldList().stream()
        .map(
            column ->
                column.getIndex() < own.size()
                    ? ifATime(column.getType(), own.get(column.getIndex()))
                    : Clock.EITHER)
        .toList();
  }

  private void checkTermsOf(RelNode step, List<Clock> below) {
    if (step instanceof Filter filter) {
      of(filter.getCondition(), below);
    } else if (step instanceof Join join) {
      of(join.getCondition(), below);
    } else if (step instanceof TableFunctionScan windows) {
      int time = ClosedWindows.timeColumnOf(windows);
      if (time < 0 || below.get(time) == Clock.INSTANT) {
        throw refusal("a window");
      }
    }
  }

  private Clock of(RexNode value, List<Clock> columns) {
    if (value instanceof RexInputRef column) {
      return columns.get(column.getIndex());
    } else if (value instanceof RexLiteral literal) {
      return literal.isNull() ? Clock.EITHER : ifATime(value.getType(), Clock.LOCAL);
    }
    if (!(value instanceof RexCall call)) {
      return Clock.EITHER;
    }
    List<Clock> operands = new ArrayList<>();
    call.getOperands().forEach(operand -> operands.add(of(operand, columns)));
    if (call instanceof RexSubQuery inner) {
      return ifATime(call.getType(), of(inner.rel).get(0));
    }
    String name = call.getOperator().getName();
    Clock clock = common(operands, name);
    if (ALWAYS_LOCAL.contains(name) || (clock == Clock.INSTANT && !takesAnInstant(call))) {
      throw refusal(name.startsWith("Casts_") ? "CAST" : name);
    }
    return ifATime(
        call.getType(),
        name.equals("TO_TIMESTAMP_LTZ")
            ? Clock.INSTANT
            : movesByTheOffset(call) ? Clock.EITHER : clock);
  }

  private static boolean takesAnInstant(RexCall call) {
    return switch (call.getKind()) {
      case FLOOR, CEIL -> call.getOperands().get(1).toString().matches(".*(SECOND|MINUTE).*");
      case PLUS, MINUS ->
          !(call.getType() + " " + call.getOperands()).matches("(?s).*INTERVAL (MONTH|YEAR).*");
      case EXTRACT -> call.getOperands().get(0).toString().contains("SECOND");
      default ->
          SqlTypeUtil.isTimestamp(call.getType())
              || call.isA(SqlKind.BINARY_COMPARISON)
              || ALWAYS_IN_UTC.contains(call.getOperator().getName());
    };
  }

  /** Only by TIMESTAMPADD, which is a product. A plain interval is more likely a deadline. */
  private boolean movesByTheOffset(RexCall call) {
    return offsetMillis != null
        && call.isA(List.of(SqlKind.PLUS, SqlKind.MINUS))
        && SqlTypeUtil.isTimestamp(call.getType())
        && call.getOperands().get(1).isA(SqlKind.TIMES)
        && Math.abs(constant(call.getOperands().get(1))) == Math.abs(offsetMillis);
  }

  /** An interval's milliseconds, or 0 if they are not constant. */
  private static long constant(RexNode value) {
    if (value instanceof RexCall product && product.isA(SqlKind.TIMES)) {
      return constant(product.getOperands().get(0)) * constant(product.getOperands().get(1));
    }
    return value instanceof RexLiteral literal && literal.getValue() instanceof Number number
        ? number.longValue()
        : 0;
  }

  private Clock common(List<Clock> clocks, String use) {
    if (clocks.contains(Clock.INSTANT) && clocks.contains(Clock.LOCAL)) {
      throw refusal(use + " of a TIMESTAMP_LTZ and a TIMESTAMP");
    }
    return clocks.stream().sorted().findFirst().orElse(Clock.EITHER);
  }

  private static Clock ifATime(RelDataType type, Clock clock) {
    return SqlTypeUtil.isTimestamp(type) ? clock : Clock.EITHER;
  }

  private IllegalArgumentException refusal(String use) {
    return new IllegalArgumentException(
        "for %s, the script's times are in %s, and a query's are in UTC. %s"
            .formatted(
                use,
                zone,
                offsetMillis == null
                    ? "That zone has summer time, so leave the query out, or mark that field 'ignored'"
                    : "Move the time first, as in TIMESTAMPADD(MINUTE, %d, ts)"
                        .formatted(offsetMillis / 60_000)));
  }
}
