package dev.tidemark.query.sql;

import com.google.common.base.CaseFormat;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlHopTableFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.SqlWindowTableFunction;
import org.apache.calcite.sql.fun.SqlLibrary;
import org.apache.calcite.sql.fun.SqlLibraryOperatorTableFactory;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlOperandTypeChecker;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeTransforms;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.jspecify.annotations.Nullable;

/**
 * The functions that a query can name. A public method {@code splitIndex} of {@link Texts}, {@link
 * Times} or {@link Maths} is {@code SPLIT_INDEX}, and hides Calcite's function of that name.
 */
final class Functions implements SqlOperatorTable {
  private static final SqlOperatorTable CALCITES =
      SqlLibraryOperatorTableFactory.INSTANCE.getOperatorTable(
          SqlLibrary.STANDARD, SqlLibrary.BIG_QUERY);

  private static final Map<Class<?>, SqlTypeFamily> PARAMETERS =
      Map.of(
          String.class, SqlTypeFamily.CHARACTER,
          long.class, SqlTypeFamily.INTEGER,
          double.class, SqlTypeFamily.NUMERIC,
          Integer.class, SqlTypeFamily.DATE,
          Long.class, SqlTypeFamily.TIMESTAMP);

  private static final Map<Class<?>, SqlTypeName> RESULTS =
      Map.of(
          String.class, SqlTypeName.VARCHAR,
          int.class, SqlTypeName.INTEGER,
          long.class, SqlTypeName.BIGINT,
          double.class, SqlTypeName.DOUBLE,
          boolean.class, SqlTypeName.BOOLEAN,
          Long.class, SqlTypeName.TIMESTAMP);

  private static final Map<String, List<Method>> METHODS =
      Stream.of(Texts.class, Times.class, Maths.class)
          .flatMap(holder -> Arrays.stream(holder.getDeclaredMethods()))
          .filter(method -> Modifier.isPublic(method.getModifiers()))
          .sorted(Comparator.comparing(Method::getParameterCount))
          .collect(
              Collectors.groupingBy(
                  method ->
                      CaseFormat.LOWER_CAMEL.to(CaseFormat.UPPER_UNDERSCORE, method.getName())));

  private static final Map<String, SqlOperator> OWN =
      Stream.concat(
              METHODS.keySet().stream().map(Functions::declared),
              Stream.of(
                  rounding("ROUND"),
                  rounding("TRUNCATE"),
                  SqlLibraryOperators.CONCAT_WS,
                  TemporalJoins.MARK,
                  new SqlWindowTableFunction(
                      "CUMULATE",
                      Objects.requireNonNull(new SqlHopTableFunction().getOperandTypeChecker()))))
          .collect(Collectors.toMap(SqlOperator::getName, function -> function));

  private final List<JobFunction> ofTheJob;

  Functions(List<JobFunction> ofTheJob) {
    this.ofTheJob = ofTheJob;
  }

  /** Flink would call its own, unless the job's is a temporary system function. */
  static void requireFree(String name) {
    if (OWN.containsKey(name)
        || SqlStdOperatorTable.instance().getOperatorList().stream()
            .anyMatch(each -> each.getName().equals(name))) {
      throw new IllegalArgumentException(name + " is built in, so declare yours by another name");
    }
  }

  private static SqlOperator declared(String name) {
    List<Method> methods = Objects.requireNonNull(METHODS.get(name));
    SqlTypeName result = Objects.requireNonNull(RESULTS.get(methods.get(0).getReturnType()));
    return SqlBasicFunction.create(
        name,
        (result == SqlTypeName.TIMESTAMP
                ? ReturnTypes.explicit(result, 3)
                : ReturnTypes.explicit(result))
            .andThen(SqlTypeTransforms.FORCE_NULLABLE),
        methods.stream()
            .map(Functions::operandsOf)
            .reduce(SqlOperandTypeChecker::or)
            .orElseThrow());
  }

  private static SqlOperandTypeChecker operandsOf(Method method) {
    return OperandTypes.family(
        Arrays.stream(method.getParameterTypes()).map(PARAMETERS::get).toList());
  }

  private static SqlOperator rounding(String name) {
    return SqlBasicFunction.create(
        name,
        ReturnTypes.cascade(Functions::typeWhenRounded, SqlTypeTransforms.TO_NULLABLE),
        OperandTypes.NUMERIC.or(OperandTypes.NUMERIC_INTEGER));
  }

  private static RelDataType typeWhenRounded(SqlOperatorBinding call) {
    RelDataType number = call.getOperandType(0);
    if (!SqlTypeUtil.isDecimal(number)) {
      return number;
    }
    Integer places = 0;
    if (call.getOperandCount() > 1) {
      places =
          call.isOperandLiteral(1, true) ? call.getOperandLiteralValue(1, Integer.class) : null;
    }
    if (places == null) {
      throw new IllegalArgumentException(
          call.getOperator().getName() + " of a decimal needs a constant number of digits");
    }
    Types.Digits digits = Types.Digits.of(number);
    return places >= digits.scale()
        ? number
        : new Types.Digits(digits.whole() + 1, Math.max(0, places)).type(call.getTypeFactory());
  }

  /** What computes a call, if that is not Calcite. */
  static Optional<Method> methodOf(SqlOperator function, int operands) {
    return METHODS.getOrDefault(function.getName(), List.of()).stream()
        .filter(method -> method.getParameterCount() == operands)
        .findFirst();
  }

  @Override
  public void lookupOperatorOverloads(
      SqlIdentifier name,
      @Nullable SqlFunctionCategory category,
      SqlSyntax syntax,
      List<SqlOperator> found,
      SqlNameMatcher matcher) {
    String upper = name.isSimple() ? name.getSimple().toUpperCase(Locale.ROOT) : "";
    SqlOperator own =
        ofTheJob.stream()
            .filter(each -> each.getName().equals(upper))
            .<SqlOperator>map(each -> each)
            .findFirst()
            .orElse(OWN.get(upper));
    if (own != null && syntax == SqlSyntax.FUNCTION) {
      found.add(own);
    } else {
      CALCITES.lookupOperatorOverloads(name, category, syntax, found, matcher);
    }
  }

  @Override
  public List<SqlOperator> getOperatorList() {
    return Stream.concat(OWN.values().stream(), CALCITES.getOperatorList().stream()).toList();
  }
}
