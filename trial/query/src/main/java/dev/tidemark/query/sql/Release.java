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
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;

/** The Flink that plans a script, where it gives SQL another meaning than the newest does. */
public enum Release {
  V1_20,
  V2_1,
  V2_2,
  NEWEST;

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
    if (call.getOperandList().get(1) instanceof SqlDataTypeSpec type
        && type.getTypeName().names.contains("TIME")) {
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
