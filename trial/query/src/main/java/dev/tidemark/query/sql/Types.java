package dev.tidemark.query.sql;

import java.lang.reflect.Type;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.jdbc.JavaTypeFactoryImpl;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystemImpl;
import org.apache.calcite.rel.type.RelRecordType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Flink's types, and its rules for the digits of a decimal result. */
final class Types extends RelDataTypeSystemImpl {
  static final int DECIMAL_DIGITS = 38;

  private static final int LEAST_SCALE_KEPT = 6;
  private static final int DIGITS_OF_A_COUNT = 20;
  private static final int DIGITS_OF_A_BARE_DECIMAL = 10;
  private static final int DIGITS_OF_MICROS = 6;
  private static final int DIGITS_OF_NANOS = 9;

  /** A decimal's digits before its point, and after it. */
  record Digits(int whole, int scale) {
    static Digits of(RelDataType type) {
      return new Digits(type.getPrecision() - type.getScale(), type.getScale());
    }

    int all() {
      return whole + scale;
    }

    Digits times(Digits other) {
      return new Digits(whole + other.whole + 1, scale + other.scale);
    }

    Digits over(Digits divisor) {
      return new Digits(
          whole + divisor.scale, Math.max(LEAST_SCALE_KEPT, scale + divisor.all() + 1));
    }

    /** Beyond 38 digits, those after the point give way, down to 6. */
    int scaleKept() {
      return Math.min(scale, Math.max(DECIMAL_DIGITS - whole, LEAST_SCALE_KEPT));
    }

    RelDataType type(RelDataTypeFactory types) {
      return types.createSqlType(SqlTypeName.DECIMAL, Math.min(DECIMAL_DIGITS, all()), scaleKept());
    }
  }

  private Types() {}

  static RelDataTypeFactory factory() {
    return new JavaTypeFactoryImpl(new Types()) {
      /** Flink's FLOAT has 32 bits, which is Calcite's REAL. */
      @Override
      public RelDataType createSqlType(SqlTypeName name) {
        return super.createSqlType(name == SqlTypeName.FLOAT ? SqlTypeName.REAL : name);
      }

      /** Calcite would write the columns' names into Java, where a dot or a dash does not parse. */
      @Override
      public Type getJavaClass(RelDataType type) {
        if (!(type instanceof RelRecordType)) {
          return super.getJavaClass(type);
        }
        List<RelDataType> columns = type.getFieldList().stream().map(f -> f.getType()).toList();
        return super.getJavaClass(
            createStructType(
                columns, IntStream.range(0, columns.size()).mapToObj(i -> "f" + i).toList()));
      }
    };
  }

  @Override
  public int getMaxPrecision(SqlTypeName type) {
    return switch (type) {
      case DECIMAL -> DECIMAL_DIGITS;
      case TIMESTAMP -> DIGITS_OF_NANOS;
      default -> super.getMaxPrecision(type);
    };
  }

  @Override
  public int getDefaultPrecision(SqlTypeName type) {
    return switch (type) {
      case DECIMAL -> DIGITS_OF_A_BARE_DECIMAL;
      case TIMESTAMP -> DIGITS_OF_MICROS;
      default -> super.getDefaultPrecision(type);
    };
  }

  @Override
  public int getMaxScale(SqlTypeName type) {
    return type == SqlTypeName.DECIMAL ? DECIMAL_DIGITS : super.getMaxScale(type);
  }

  @Override
  public @Nullable RelDataType deriveDecimalPlusType(
      RelDataTypeFactory types, RelDataType left, RelDataType right) {
    return derive(
        types,
        left,
        right,
        (a, b) -> new Digits(Math.max(a.whole, b.whole) + 1, Math.max(a.scale, b.scale)));
  }

  @Override
  public @Nullable RelDataType deriveDecimalMultiplyType(
      RelDataTypeFactory types, RelDataType left, RelDataType right) {
    return derive(types, left, right, Digits::times);
  }

  @Override
  public @Nullable RelDataType deriveDecimalDivideType(
      RelDataTypeFactory types, RelDataType left, RelDataType right) {
    return derive(types, left, right, Digits::over);
  }

  @Override
  public @Nullable RelDataType deriveDecimalModType(
      RelDataTypeFactory types, RelDataType left, RelDataType right) {
    RelDataType type =
        derive(
            types,
            left,
            right,
            (a, b) -> new Digits(Math.min(a.whole, b.whole), Math.max(a.scale, b.scale)));
    return type != null && type.getScale() == 0 ? right : type;
  }

  private static @Nullable RelDataType derive(
      RelDataTypeFactory types, RelDataType left, RelDataType right, BinaryOperator<Digits> rule) {
    return SqlTypeUtil.isExactNumeric(left)
            && SqlTypeUtil.isExactNumeric(right)
            && (SqlTypeUtil.isDecimal(left) || SqlTypeUtil.isDecimal(right))
        ? rule.apply(Digits.of(left), Digits.of(right)).type(types)
        : null;
  }

  @Override
  public RelDataType deriveSumType(RelDataTypeFactory types, RelDataType term) {
    return SqlTypeUtil.isDecimal(term) ? like(term, sumOf(term), types) : term;
  }

  @Override
  public RelDataType deriveAvgAggType(RelDataTypeFactory types, RelDataType term) {
    return SqlTypeUtil.isDecimal(term)
        ? like(term, sumOf(term).over(new Digits(DIGITS_OF_A_COUNT, 0)), types)
        : term;
  }

  private static Digits sumOf(RelDataType term) {
    return new Digits(DECIMAL_DIGITS - term.getScale(), term.getScale());
  }

  private static RelDataType like(RelDataType term, Digits digits, RelDataTypeFactory types) {
    return types.createTypeWithNullability(digits.type(types), term.isNullable());
  }

  /** Otherwise the shorter of a CASE's two strings is padded with spaces. */
  @Override
  public boolean shouldConvertRaggedUnionTypesToVarying() {
    return true;
  }
}
