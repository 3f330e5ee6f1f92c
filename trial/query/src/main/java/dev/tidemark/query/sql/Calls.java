package dev.tidemark.query.sql;

import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.schema.impl.ScalarFunctionImpl;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlUserDefinedFunction;

/** Builds calls of Java methods, and with them Flink's casts. */
record Calls(RexBuilder rex) {
  RexNode of(Class<?> holder, String name, RelDataType type, RexNode... operands) {
    return of(
        Arrays.stream(holder.getMethods())
            .filter(each -> each.getName().equals(name))
            .findAny()
            .orElseThrow(),
        type,
        List.of(operands));
  }

  RexNode of(Method method, RelDataType type, List<RexNode> operands) {
    // Calcite takes two calls for the same if their names and operands are.
    String name = method.getDeclaringClass().getSimpleName() + "_" + method.getName() + "_" + type;
    return rex.makeCall(
        type,
        new SqlUserDefinedFunction(
            new SqlIdentifier(name, SqlParserPos.ZERO),
            SqlKind.OTHER_FUNCTION,
            ReturnTypes.explicit(type),
            null,
            null,
            ScalarFunctionImpl.create(method)),
        operands);
  }

  RexNode number(int value) {
    return rex.makeExactLiteral(BigDecimal.valueOf(value));
  }

  /** A type that is nullable if another is. */
  RelDataType type(SqlTypeName name, RelDataType other) {
    RelDataTypeFactory types = rex.getTypeFactory();
    return types.createTypeWithNullability(
        name == SqlTypeName.DECIMAL
            ? types.createSqlType(name, Types.DECIMAL_DIGITS)
            : types.createSqlType(name),
        other.isNullable());
  }

  /** Leaves a value that is of that type already. */
  RexNode as(SqlTypeName name, RexNode value) {
    return value.getType().getSqlTypeName() == name
        ? value
        : cast(type(name, value.getType()), value);
  }

  RexNode cast(RelDataType to, RexNode value) {
    RelDataType from = value.getType();
    if (from.isNullable() && !to.isNullable()) {
      // Calcite would take the cast itself for the test that guards it, and read a null as 0.
      return cast(
          to,
          of(
              Casts.class,
              "present",
              rex.getTypeFactory().createTypeWithNullability(from, false),
              value));
    }
    RexNode digits = number(to.getPrecision());
    RelDataType text = type(SqlTypeName.VARCHAR, from);
    RexNode near =
        switch (Kinds.of(from) + " to " + Kinds.of(to)) {
          case "int to decimal",
              "bigint to decimal",
              "decimal to decimal",
              "float to decimal",
              "double to decimal",
              "string to decimal" ->
              of(Casts.class, "decimal", to, value, digits, number(to.getScale()));
          case "decimal to double", "decimal to float" ->
              of(
                  Casts.class,
                  "floating",
                  type(SqlTypeName.DOUBLE, from),
                  value,
                  number(from.getPrecision()));
          case "string to int", "string to bigint" ->
              of(Casts.class, "plainNumber", type(SqlTypeName.DECIMAL, from), value);
          case "float to int", "float to bigint", "double to int", "double to bigint" ->
              of(Casts.class, "finite", type(SqlTypeName.DOUBLE, from), value);
          case "int to boolean", "bigint to boolean" ->
              rex.makeCall(SqlStdOperatorTable.NOT_EQUALS, value, number(0));
          case "string to boolean" -> of(Casts.class, "truth", to, value);
          case "string to timestamp" -> of(Casts.class, "timestamp", to, value, digits);
          case "decimal to string", "float to string", "double to string" ->
              of(Casts.class, "text", text, value);
          case "timestamp to string" ->
              of(Casts.class, "timestampText", text, value, number(from.getPrecision()));
          case "time to string" ->
              of(Casts.class, "timeText", text, value, number(from.getPrecision()));
          case "timestamp to timestamp", "time to time", "string to time", "timestamp to time" ->
              of(Casts.class, "truncated", to, rex.makeAbstractCast(to, value, false), digits);
          default -> value;
        };
    if (SqlTypeUtil.isCharacter(to) && to.getPrecision() != RelDataType.PRECISION_NOT_SPECIFIED) {
      return of(
          Casts.class,
          to.getSqlTypeName() == SqlTypeName.CHAR ? "padded" : "cut",
          to,
          SqlTypeUtil.isCharacter(near.getType()) ? near : rex.makeAbstractCast(text, near, false),
          digits);
    }
    return near.getType().equals(to) ? near : rex.makeAbstractCast(to, near, false);
  }
}
