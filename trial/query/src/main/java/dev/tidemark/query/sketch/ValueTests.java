package dev.tidemark.query.sketch;

import dev.tidemark.query.sql.Dialect;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Field;
import dev.tidemark.spec.sql.LikePatterns;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.runtime.SqlFunctions;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.jspecify.annotations.Nullable;

/** A query's tests for patterns and for nulls, which no formula can aim at. */
final class ValueTests {
  /** Each function's text as a pattern of LIKE. */
  private static final Map<String, String> PATTERNS =
      Map.of(
          "LIKE",
          "#",
          "STARTSWITH",
          "#%",
          "STARTS_WITH",
          "#%",
          "ENDSWITH",
          "%#",
          "ENDS_WITH",
          "%#",
          "INSTR",
          "%#%",
          "REGEXP",
          "%#%");

  private static final Set<String> OF_NULLS =
      Set.of("IS NULL", "IS NOT NULL", "COALESCE", "IFNULL");

  /** Those that no field's values are known to put to the test. */
  final Set<String> unreached = new LinkedHashSet<>();

  private final Contract contract;

  ValueTests(Contract contract, String sql) {
    this.contract = contract;
    boolean[] outerJoins = {false};
    Dialect.parse(sql)
        .accept(
            new SqlBasicVisitor<@Nullable Void>() {
              @Override
              public @Nullable Void visit(SqlCall call) {
                outerJoins[0] |=
                    call instanceof SqlJoin join
                        && join.getJoinType().name().matches("LEFT.*|RIGHT|FULL");
                if (OF_NULLS.contains(call.getOperator().getName().toUpperCase(Locale.ROOT))
                    && call.operand(0) instanceof SqlIdentifier column) {
                  List<Field> fields = named(column.names.get(column.names.size() - 1));
                  if (!fields.isEmpty()
                      && fields.stream().noneMatch(field -> field.type().nullable())) {
                    unreached.add(fields.get(0).name() + " IS NULL");
                  }
                }
                return super.visit(call);
              }
            });
    if (outerJoins[0]) {
      unreached.clear();
    }
  }

  static boolean hasAPattern(RexCall call) {
    return PATTERNS.containsKey(call.getOperator().getName());
  }

  /** The texts to give a field for a call that {@link #hasAPattern}. None if its own are stated. */
  List<String> samplesFor(RexCall call, @Nullable String field) {
    String text =
        call.getOperands().get(1) instanceof RexLiteral literal
            ? literal.getValueAs(String.class)
            : null;
    if (text == null) {
      return List.of();
    }
    String function = call.getOperator().getName();
    boolean regular = function.equals("REGEXP");
    String like =
        Objects.requireNonNull(PATTERNS.get(function))
            .replace("#", regular ? text.replaceAll("^\\^|\\$$|\\.\\*", "") : text);
    Predicate<String> matches =
        regular
            ? Pattern.compile(text).asPredicate()
            : value -> new SqlFunctions.LikeFunction().like(value, like);
    List<Field> fields = field == null ? List.of() : named(field.replaceAll("'+$", ""));
    List<String> samples =
        fields.stream().anyMatch(each -> each.ceiling() > 0)
            ? LikePatterns.samplesOf(like)
            : List.of();
    if (Stream.concat(samples.stream(), fields.stream().flatMap(ValueTests::someValuesOf))
        .noneMatch(matches)) {
      unreached.add(
          "%s(%s, '%s')".formatted(function, Objects.requireNonNullElse(field, "..."), text));
    }
    return samples;
  }

  private static Stream<String> someValuesOf(Field field) {
    return Stream.concat(
        field.symbols().stream(),
        LongStream.range(0, Math.min(100, field.count()))
            .mapToObj(number -> field.pattern().replace("#", "" + number)));
  }

  private List<Field> named(String name) {
    return contract.inputs().values().stream()
        .flatMap(input -> input.fields().stream())
        .filter(field -> field.name().equals(name))
        .toList();
  }
}
