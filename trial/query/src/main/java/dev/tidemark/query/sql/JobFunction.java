package dev.tidemark.query.sql;

import com.google.common.collect.Lists;
import com.google.common.primitives.Primitives;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;

/** A job's {@code ScalarFunction}, if the types of its one {@code eval} say all about it. */
public final class JobFunction extends SqlFunction {
  /** Those that stand before a query. */
  static final Pattern DECLARATION =
      Pattern.compile(
          "(?i)\\G\\s*CREATE\\s+(?:TEMPORARY\\s+)?(?:SYSTEM\\s+)?FUNCTION\\s+`?(\\w+)`?\\s+AS\\s+'([^']+)'(?:\\s+LANGUAGE\\s+JAVA)?\\s*;");

  private static final Map<String, SqlTypeName> TYPES =
      Map.of(
          "String",
          SqlTypeName.VARCHAR,
          "StringData",
          SqlTypeName.VARCHAR,
          "Long",
          SqlTypeName.BIGINT,
          "Integer",
          SqlTypeName.INTEGER,
          "Double",
          SqlTypeName.DOUBLE,
          "Boolean",
          SqlTypeName.BOOLEAN,
          "BigDecimal",
          SqlTypeName.DECIMAL);

  private static final Pattern HINT =
      Pattern.compile(
          "(?i)(?:|STRING|BIGINT|INT|DOUBLE|BOOLEAN|DECIMAL\\((\\d+), *(\\d+)\\))(?: NOT NULL)?");

  /** The type of a parameter or of the result. Only a decimal has digits. */
  private record Declared(SqlTypeName name, int precision, int scale) {
    RelDataType in(RelDataTypeFactory types) {
      return types.createTypeWithNullability(
          name == SqlTypeName.DECIMAL
              ? types.createSqlType(name, precision, scale)
              : types.createSqlType(name),
          true);
    }

    SqlTypeFamily family() {
      return SqlTypeName.INT_TYPES.contains(name)
          ? SqlTypeFamily.INTEGER
          : Objects.requireNonNull(name.getFamily());
    }
  }

  private final String className;
  private final List<Declared> parameters;

  private JobFunction(String name, String className, List<Declared> parameters, Declared result) {
    super(
        name,
        SqlKind.OTHER_FUNCTION,
        call -> result.in(call.getTypeFactory()),
        null,
        OperandTypes.family(Lists.transform(parameters, Declared::family)),
        SqlFunctionCategory.SYSTEM);
    Functions.requireFree(name);
    this.className = className;
    this.parameters = parameters;
  }

  public static boolean anyIn(String query) {
    return DECLARATION.matcher(query).find();
  }

  /** They keep nothing of the job's classes. */
  public static List<JobFunction> declaredIn(String query, ClassLoader job) {
    return DECLARATION
        .matcher(query)
        .results()
        .map(each -> of(each.group(1).toUpperCase(Locale.ROOT), each.group(2), job))
        .toList();
  }

  private static JobFunction of(String name, String className, ClassLoader job) {
    try {
      Class<?> type = Class.forName(className, true, job);
      require(
          Class.forName("org.apache.flink.table.functions.ScalarFunction", false, job)
              .isAssignableFrom(type),
          "it is no ScalarFunction");
      for (Method method : type.getMethods()) {
        require(
            !List.of("open", "getTypeInference", "specialize").contains(method.getName())
                || method
                    .getDeclaringClass()
                    .getName()
                    .startsWith("org.apache.flink.table.functions."),
            "it has its own " + method.getName());
      }
      require(
          (Boolean) type.getMethod("isDeterministic").invoke(type.getConstructor().newInstance()),
          "it is not deterministic");
      List<Method> evals = JobCalls.evalsOf(type);
      require(
          evals.size() == 1 && evals.get(0).getParameterCount() <= JobCalls.MOST_ARGUMENTS,
          "it needs exactly one eval, of at most " + JobCalls.MOST_ARGUMENTS + " parameters");
      Method eval = evals.get(0);
      require(hintOf(type).isEmpty(), "its class has a hint");
      List<Declared> parameters = new ArrayList<>();
      for (var parameter : eval.getParameters()) {
        parameters.add(declared(parameter.getType(), hintOf(parameter)));
      }
      return new JobFunction(
          name, className, parameters, declared(eval.getReturnType(), hintOf(eval)));
    } catch (ReflectiveOperationException | LinkageError | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "a query cannot call %s: %s"
              .formatted(className, e instanceof IllegalArgumentException ? e.getMessage() : e),
          e);
    }
  }

  private static Declared declared(Class<?> java, String hint) {
    SqlTypeName name = TYPES.get(Primitives.wrap(java).getSimpleName());
    Matcher digits = HINT.matcher(hint);
    if (name == null
        || !digits.matches()
        || (name == SqlTypeName.DECIMAL) != (digits.group(1) != null)) {
      throw new IllegalArgumentException(
          "it has a %s, and not only strings, ints, longs, doubles, booleans and hinted decimals"
              .formatted((java.getSimpleName() + " " + hint).strip()));
    }
    return name == SqlTypeName.DECIMAL
        ? new Declared(name, Integer.parseInt(digits.group(1)), Integer.parseInt(digits.group(2)))
        : new Declared(name, 0, 0);
  }

  private static String hintOf(AnnotatedElement element) throws ReflectiveOperationException {
    String hint = "";
    for (Annotation annotation : element.getAnnotations()) {
      Class<?> kind = annotation.annotationType();
      if (kind.getName().startsWith("org.apache.flink.table.annotation.")) {
        require(kind.getSimpleName().equals("DataTypeHint"), "it has a " + kind.getSimpleName());
        hint = (String) kind.getMethod("value").invoke(annotation);
      }
    }
    return hint;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  RexNode callWith(List<RexNode> operands, RelDataType result, Calls calls) {
    RexBuilder rex = calls.rex();
    RexNode[] arguments = new RexNode[1 + JobCalls.MOST_ARGUMENTS];
    Arrays.fill(arguments, rex.makeLiteral(className));
    for (int place = 0; place < operands.size(); place++) {
      arguments[1 + place] =
          calls.cast(parameters.get(place).in(rex.getTypeFactory()), operands.get(place));
    }
    return calls.cast(result, calls.of(JobCalls.class, "call", result, arguments));
  }
}
