package dev.tidemark.query.run;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import org.apache.calcite.DataContext;
import org.apache.calcite.DataContexts;
import org.apache.calcite.adapter.enumerable.JavaRowFormat;
import org.apache.calcite.adapter.enumerable.PhysTypeImpl;
import org.apache.calcite.adapter.enumerable.RexToLixTranslator;
import org.apache.calcite.adapter.java.JavaTypeFactory;
import org.apache.calcite.linq4j.tree.BlockBuilder;
import org.apache.calcite.linq4j.tree.Expression;
import org.apache.calcite.linq4j.tree.Expressions;
import org.apache.calcite.linq4j.tree.ParameterExpression;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexProgram;
import org.apache.calcite.rex.RexProgramBuilder;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.codehaus.commons.compiler.CompileException;
import org.codehaus.janino.ScriptEvaluator;
import org.jspecify.annotations.Nullable;

/** Has Calcite write expressions as Java, and compiles that. */
final class Formulas {
  /** Writing and compiling a method takes more than linear time, and the JIT skips a large one. */
  private static final int MOST_IN_A_METHOD = 16;

  /** A query's mutants have all but one of its parts. */
  private static final Cache<String, ScriptEvaluator> BY_SOURCE =
      CacheBuilder.newBuilder().maximumSize(128).build();

  /** The row in hand of each join that runs its right side once for each row. */
  final Map<CorrelationId, @Nullable Object[]> outerRows = new HashMap<>();

  private final RexBuilder rex;
  private final List<RexFieldAccess> outerFields = new ArrayList<>();

  Formulas(RexBuilder rex) {
    this.rex = rex;
  }

  Formula of(List<? extends RexNode> expressions, RelDataType input) {
    if (onlyPick(expressions)) {
      return picking(
          expressions.stream()
              .mapToInt(each -> each instanceof RexInputRef column ? column.getIndex() : -1)
              .toArray());
    }
    if (expressions.size() > MOST_IN_A_METHOD) {
      return inParts(expressions, input);
    }
    RexProgramBuilder program = new RexProgramBuilder(input, rex);
    expressions.forEach(each -> program.addProject(withParameters(each), null));
    try {
      return instanceOf(javaOf(program.getProgram()));
    } catch (CompileException | InvocationTargetException e) {
      throw new IllegalArgumentException("Error while compiling " + expressions, e);
    }
  }

  /** Whether each is a column or a null. */
  static boolean onlyPick(List<? extends RexNode> expressions) {
    return expressions.stream()
        .allMatch(each -> each instanceof RexInputRef || RexUtil.isNull(each));
  }

  private Formula instanceOf(String java) throws CompileException, InvocationTargetException {
    ScriptEvaluator script = BY_SOURCE.getIfPresent(java);
    if (script == null) {
      script = new ScriptEvaluator();
      script.setParentClassLoader(Formula.class.getClassLoader());
      script.setReturnType(Formula.class);
      script.setParameters(new String[] {"context"}, new Class<?>[] {DataContext.class});
      script.cook("final org.apache.calcite.DataContext root = context;" + java);
    }
    Object formula = script.evaluate(new Object[] {DataContexts.of(this::variable)});
    // Not before: a class whose constants have thrown would throw something else the next time.
    BY_SOURCE.put(java, script);
    return (Formula) Objects.requireNonNull(formula);
  }

  private Formula inParts(List<? extends RexNode> expressions, RelDataType input) {
    List<Formula> parts =
        Lists.partition(expressions, MOST_IN_A_METHOD).stream()
            .map(part -> of(part, input))
            .toList();
    int width = expressions.size();
    return row -> {
      @Nullable Object[] values = new Object[width];
      for (int part = 0; part < parts.size(); part++) {
        @Nullable Object[] some = parts.get(part).of(row);
        System.arraycopy(some, 0, values, part * MOST_IN_A_METHOD, some.length);
      }
      return values;
    };
  }

  private static Formula picking(int[] columns) {
    return row -> {
      @Nullable Object[] values = new Object[columns.length];
      for (int i = 0; i < columns.length; i++) {
        values[i] = columns[i] < 0 ? null : row[columns[i]];
      }
      return values;
    };
  }

  private String javaOf(RexProgram program) {
    JavaTypeFactory types = (JavaTypeFactory) rex.getTypeFactory();
    ParameterExpression row = Expressions.parameter(Object[].class, "row");
    BlockBuilder body = new BlockBuilder();
    List<Expression> values =
        RexToLixTranslator.translateProjects(
            program,
            types,
            SqlConformanceEnum.DEFAULT,
            body,
            null,
            PhysTypeImpl.of(types, program.getOutputRowType(), JavaRowFormat.ARRAY, false),
            DataContext.ROOT,
            new RexToLixTranslator.InputGetterImpl(
                row, PhysTypeImpl.of(types, program.getInputRowType(), JavaRowFormat.ARRAY, false)),
            null);
    body.add(Expressions.return_(null, Expressions.newArrayInit(Object.class, values)));
    var method =
        Expressions.methodDecl(Modifier.PUBLIC, Object[].class, "of", List.of(row), body.toBlock());
    // A block moves the constants of a class in it to fields.
    BlockBuilder maker = new BlockBuilder();
    maker.add(
        Expressions.return_(null, Expressions.new_(Formula.class, List.<Expression>of(), method)));
    return Expressions.toString(maker.toBlock());
  }

  private RexNode withParameters(RexNode expression) {
    return expression.accept(
        new RexShuttle() {
          @Override
          public RexNode visitFieldAccess(RexFieldAccess field) {
            if (!(field.getReferenceExpr() instanceof RexCorrelVariable)) {
              return super.visitFieldAccess(field);
            }
            outerFields.add(field);
            return rex.makeDynamicParam(field.getType(), outerFields.size() - 1);
          }
        });
  }

  private @Nullable Object variable(String name) {
    if (name.equals(DataContext.Variable.TIME_ZONE.camelName)) {
      return TimeZone.getTimeZone(ZoneOffset.UTC);
    } else if (name.equals(DataContext.Variable.LOCALE.camelName)) {
      return Locale.ROOT;
    }
    RexFieldAccess field = outerFields.get(Integer.parseInt(name.substring(1)));
    return Objects.requireNonNull(outerRows.get(((RexCorrelVariable) field.getReferenceExpr()).id))[
        field.getField().getIndex()];
  }
}
