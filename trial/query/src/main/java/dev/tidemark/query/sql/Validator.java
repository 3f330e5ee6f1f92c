package dev.tidemark.query.sql;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.calcite.config.NullCollation;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.implicit.TypeCoercionImpl;
import org.jspecify.annotations.Nullable;

/**
 * Gives each expression Flink's type.
 *
 * <p>The digits that Flink keeps of a quotient, and of any result whose type would pass 38, depend
 * on how wide a job declares its columns. A script's DDL says so. Without one, a product is rounded
 * only if Flink would round it even on the narrowest columns, and is exact otherwise.
 */
final class Validator extends SqlValidatorImpl {
  private static final Config SETTINGS =
      Config.DEFAULT
          .withDefaultNullCollation(NullCollation.LOW)
          .withConformance(SqlConformanceEnum.LENIENT)
          .withIdentifierExpansion(true)
          .withTypeCoercionFactory(Coercion::new);

  /** Leaves two numbers to the {@link Comparisons}. */
  private static final class Coercion extends TypeCoercionImpl {
    Coercion(RelDataTypeFactory types, SqlValidator validator) {
      super(types, validator);
    }

    @Override
    public boolean binaryComparisonCoercion(SqlCallBinding binding) {
      return !comparesNumbers(
              binding.getCall(), value -> validator.deriveType(binding.getScope(), value))
          && super.binaryComparisonCoercion(binding);
    }
  }

  private static final Set<SqlKind> ALSO_UNCAST =
      Set.of(SqlKind.IS_DISTINCT_FROM, SqlKind.IS_NOT_DISTINCT_FROM, SqlKind.BETWEEN);

  /** One that has validated the same query on the narrowest columns. */
  private final Supplier<Validator> narrowest;

  private final boolean narrowestIsDeclared;

  /** The type of each decimal result, by its place in the text. */
  private final Map<SqlParserPos, RelDataType> decimals = new HashMap<>();

  /** The scale of each product that is rounded. */
  private final Map<SqlParserPos, Integer> rounded = new HashMap<>();

  Validator(
      Functions functions,
      CalciteCatalogReader tables,
      @Nullable Supplier<Validator> narrowest,
      boolean narrowestIsDeclared) {
    super(functions, tables, tables.getTypeFactory(), SETTINGS);
    this.narrowest = narrowest == null ? () -> this : Suppliers.memoize(narrowest::get);
    this.narrowestIsDeclared = narrowestIsDeclared;
  }

  /** For {@code =} and {@code <>}, Flink casts both sides to one type, as Calcite does. */
  static boolean comparesNumbers(SqlCall call, Function<SqlNode, @Nullable RelDataType> types) {
    return (call.isA(SqlKind.ORDER_COMPARISON) || call.isA(ALSO_UNCAST))
        && call.getOperandList().stream()
            .map(types)
            .allMatch(type -> type != null && SqlTypeUtil.isNumeric(type));
  }

  static Validator after(Functions functions, CalciteCatalogReader tables, SqlNode query) {
    Validator validator = new Validator(functions, tables, null, false);
    validator.validate(query);
    return validator;
  }

  @Override
  public RelDataType deriveType(SqlValidatorScope scope, SqlNode value) {
    RelDataType type = super.deriveType(scope, value);
    RelDataType flinks = type;
    if (value.isA(SqlKind.BINARY_ARITHMETIC) && SqlTypeUtil.isDecimal(type)) {
      decimals.putIfAbsent(value.getParserPosition(), type);
      if (narrowestIsDeclared) {
        flinks = narrowest.get().decimals.getOrDefault(value.getParserPosition(), type);
      } else if (value.getKind() == SqlKind.TIMES) {
        flinks = typeOfProduct(scope, (SqlCall) value, type);
      }
    } else if (value.getKind() == SqlKind.IF && SqlTypeUtil.isDatetime(type)) {
      // It has the digits of its first time, and not those of the finer one.
      flinks = deriveType(scope, ((SqlCall) value).operand(1));
    }
    if (!flinks.equals(type)) {
      flinks = typeFactory.createTypeWithNullability(flinks, type.isNullable());
      setValidatedNodeType(value, flinks);
    }
    return flinks;
  }

  private RelDataType typeOfProduct(SqlValidatorScope scope, SqlCall value, RelDataType type) {
    int exact = 0;
    for (SqlNode factor : value.getOperandList()) {
      exact += deriveType(scope, factor).getScale();
    }
    if (type.getScale() == exact) {
      return type;
    }
    rounded.putIfAbsent(value.getParserPosition(), type.getScale());
    int scale = narrowest.get().rounded.getOrDefault(value.getParserPosition(), exact);
    return typeFactory.createSqlType(
        SqlTypeName.DECIMAL, Types.DECIMAL_DIGITS, Math.min(scale, Types.DECIMAL_DIGITS));
  }
}
