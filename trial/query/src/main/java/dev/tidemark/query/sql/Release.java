package dev.tidemark.query.sql;

import java.util.Objects;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;

/** The Flink that plans a job's SQL, where it gives SQL another meaning than the newest does. */
public enum Release {
  V1_20,
  V2_1,
  V2_2,
  NEWEST;

  static final String REFUSAL = "on the job's release of Flink, ";

  /** Of {@code pipeline.flink-version}. A Flink 2 with no planner of its own gets the newest. */
  public static Release of(@Nullable String version) {
    String name = version + ".";
    if (name.startsWith("1.")) {
      return V1_20;
    }
    return name.startsWith("2.1.") ? V2_1 : name.startsWith("2.2.") ? V2_2 : NEWEST;
  }

  /** Otherwise each TIME is a TIME(0), and is written without the fraction that it may hold. */
  public boolean knowsDigitsOfTime() {
    return this == NEWEST;
  }

  /**
   * A job with one of these forms writes what nobody means, so neither its rows nor the true ones
   * can be the standard.
   *
   * @throws IllegalArgumentException with a form that has the true rows on this release
   */
  void refuseWhatItGetsWrongIn(SqlNode query) {
    query.accept(
        new SqlBasicVisitor<@Nullable Void>() {
          @Override
          public @Nullable Void visit(SqlCall call) {
            String fault = faultIn(call);
            if (fault != null) {
              throw new IllegalArgumentException(REFUSAL + fault);
            }
            return super.visit(call);
          }
        });
  }

  private @Nullable String faultIn(SqlCall call) {
    if (compareTo(V2_1) <= 0
        && call.getKind() == SqlKind.LIKE
        && call.operand(1) instanceof SqlCharStringLiteral pattern
        && pattern.getValueAs(String.class).isEmpty()) {
      return "LIKE '' matches every text. Write = ''";
    } else if (this == V1_20
        && call.getKind() == SqlKind.FILTER
        && call.operand(0) instanceof SqlCall total
        && total.isA(SqlKind.AVG_AGG_FUNCTIONS)
        && total.getKind() != SqlKind.AVG) {
      return "%s gives wrong values with a FILTER. Write %<s(CASE WHEN ... THEN ... END)"
          .formatted(total.getOperator().getName());
    } else if (this != NEWEST
        && call.getKind() == SqlKind.IF
        && call.operand(1) instanceof SqlLiteral first
        && first.getTypeName() == SqlTypeName.TIME) {
      return "an IF keeps digits that its first TIME lacks. Write a CASE";
    } else if (this != NEWEST
        && castsTo("TIME", call)
        && call.operand(0) instanceof SqlLiteral constant
        && constant.toString().contains(".")) {
      return "a cast to TIME keeps other digits of a constant than of a column. Write its result";
    } else if (this == V1_20
        && castsTo("DOUBLE", call)
        && call.operand(0) instanceof SqlCall inner
        && (castsTo("FLOAT", inner) || castsTo("REAL", inner))
        && inner.operand(0) instanceof SqlLiteral) {
      return "a constant keeps more digits than a FLOAT has. Write the result of its casts";
    }
    return null;
  }

  private static boolean castsTo(String type, SqlCall call) {
    return call.operandCount() == 2
        && call.getOperandList().get(1) instanceof SqlDataTypeSpec target
        && target.getTypeName().names.contains(type);
  }

  /** The query that means the same in the newest Flink. */
  SqlNode translated(SqlNode query) {
    SqlShuttle calls =
        new SqlShuttle() {
          @Override
          public SqlNode visit(SqlCall call) {
            return translatedCall((SqlCall) Objects.requireNonNull(super.visit(call)));
          }
        };
    return this == NEWEST ? query : Objects.requireNonNull(query.accept(calls));
  }

  private SqlCall translatedCall(SqlCall call) {
    SqlParserPos place = call.getParserPosition();
    if (call.operandCount() != 2) {
      return call;
    }
    if (castsTo("TIME", call)) {
      // Whatever digits a cast asks for, 2.2 keeps none, and earlier ones keep all.
      var time = new SqlBasicTypeNameSpec(SqlTypeName.TIME, this == V2_2 ? 0 : 3, place);
      return call.getOperator()
          .createCall(place, call.operand(0), new SqlDataTypeSpec(time, place));
    }
    if (this == V2_1 && call.getKind() == SqlKind.LIKE && hasEscapes(call.operand(1))) {
      SqlNode escape = SqlLiteral.createCharString("\\", place);
      return call.getOperator().createCall(place, call.operand(0), call.operand(1), escape);
    }
    return call;
  }

  /** In 2.1 a backslash escapes, except on the quick path for a constant with no underscore. */
  private static boolean hasEscapes(SqlNode pattern) {
    return !(pattern instanceof SqlCharStringLiteral constant)
        || (constant.getValueAs(String.class).contains("_")
            && constant.getValueAs(String.class).contains("\\"));
  }
}
