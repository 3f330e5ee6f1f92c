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
 * <p>Flink rounds a product whose type would pass 38 digits. That depends on how wide a job
 * declares its columns, which a contract does not say. So a product is rounded only if Flink would
 * round it even on the narrowest columns, and is exact otherwise.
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

  /** The scale of each product that is rounded, by its place in the text. */
  private final Supplier<Map<SqlParserPos, Integer>> rounded;

  private final Map<SqlParserPos, Integer> roundedByTheseTypes;

  Validator(
      Functions functions,
      CalciteCatalogReader tables,
      Supplier<Map<SqlParserPos, Integer>> rounded) {
    this(functions, tables, Suppliers.memoize(rounded::get), new HashMap<>());
  }

  private Validator(
      Functions functions,
      CalciteCatalogReader tables,
      Supplier<Map<SqlParserPos, Integer>> rounded,
      Map<SqlParserPos, Integer> roundedByTheseTypes) {
    super(functions, tables, tables.getTypeFactory(), SETTINGS);
    this.rounded = rounded;
    this.roundedByTheseTypes = roundedByTheseTypes;
  }

  /** For {@code =} and {@code <>}, Flink casts both sides to one type, as Calcite does. */
  static boolean comparesNumbers(SqlCall call, Function<SqlNode, @Nullable RelDataType> types) {
    return (call.isA(SqlKind.ORDER_COMPARISON) || call.isA(ALSO_UNCAST))
        && call.getOperandList().stream()
            .map(types)
            .allMatch(type -> type != null && SqlTypeUtil.isNumeric(type));
  }

  static Map<SqlParserPos, Integer> roundedProducts(
      Functions functions, CalciteCatalogReader tables, SqlNode query) {
    Map<SqlParserPos, Integer> all = new HashMap<>();
    new Validator(functions, tables, () -> all, all).validate(query);
    return all;
  }

  @Override
  public RelDataType deriveType(SqlValidatorScope scope, SqlNode value) {
    RelDataType type = super.deriveType(scope, value);
    RelDataType flinks = type;
    if (value.getKind() == SqlKind.TIMES && SqlTypeUtil.isDecimal(type)) {
      flinks = typeOfProduct(scope, (SqlCall) value, type);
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
    roundedByTheseTypes.putIfAbsent(value.getParserPosition(), type.getScale());
    int scale = rounded.get().getOrDefault(value.getParserPosition(), exact);
    return typeFactory.createSqlType(
        SqlTypeName.DECIMAL, Types.DECIMAL_DIGITS, Math.min(scale, Types.DECIMAL_DIGITS));
  }
}
