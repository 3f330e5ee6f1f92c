package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.jdbc.mysql.Type.Kind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.JdbcParameter;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.TimeKeyExpression;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import org.jspecify.annotations.Nullable;

/**
 * Turns the parser's expressions into terms, and refuses each that is not listed here.
 *
 * @param alias that of an upsert's proposed row
 * @param inserted the places of the columns that an upsert proposes, or none elsewhere
 */
record Scope(
    String table,
    List<Column> columns,
    Parameters parameters,
    @Nullable String alias,
    List<Integer> inserted,
    Consumer<Term> onCalculation) {
  /**
   * @param onServer whether the driver sends them apart from the statement. The server then takes
   *     their types from their neighbours, by rules that are not simulated
   */
  record Parameters(List<Type> types, boolean onServer) {}

  private static final Set<String> CLOCKS = Set.of("now", "current_timestamp");

  Scope(String table, List<Column> columns, Parameters parameters) {
    this(table, columns, parameters, null, List.of(), any -> {});
  }

  /** In which no column may be named. */
  Scope ofConstants() {
    return new Scope(table, List.of(), parameters);
  }

  Scope ofUpsert(@Nullable String proposed, List<Integer> places) {
    return new Scope(table, columns, parameters, proposed, places, onCalculation);
  }

  Scope telling(Consumer<Term> listener) {
    return new Scope(table, columns, parameters, alias, inserted, listener);
  }

  /** For all that a column is set to, or compared with. */
  Term value(Expression given) throws SQLException {
    if (given instanceof JdbcParameter parameter && given.toString().equals("?")) {
      int place = parameter.getIndex() - 1;
      return new Term(parameters.types.get(place), frame -> frame.parameters.get(place));
    }
    return term(given);
  }

  Term term(Expression given) throws SQLException {
    if (given instanceof ParenthesedExpressionList<?> brackets && brackets.size() == 1) {
      return term(brackets.get(0));
    }
    if (given instanceof JdbcParameter && given.toString().equals("?")) {
      Errors.require(
          !parameters.onServer, "a parameter inside an expression, with useServerPrepStmts");
      return value(given);
    }
    if (given instanceof net.sf.jsqlparser.schema.Column name) {
      return column(name);
    }
    if (given instanceof BinaryExpression pair) {
      return pair(pair);
    }
    if (given instanceof Function call) {
      return call(call);
    }
    if (given instanceof CaseExpression choice && choice.getSwitchExpression() == null) {
      return choice(choice);
    }
    if (given instanceof IsNullExpression test && !test.isUseIsNull() && !test.isUseNotNull()) {
      Term tested = term(test.getLeftExpression());
      return new Term(
          Kind.WHOLE.type(), frame -> Term.truth((tested.in(frame) == null) != test.isNot()));
    }
    return literal(given);
  }

  private static Term literal(Expression given) {
    Expression unsigned =
        given instanceof SignedExpression signed && signed.getSign() == '-'
            ? signed.getExpression()
            : given;
    if (unsigned instanceof LongValue || unsigned instanceof DoubleValue) {
      return Term.number(given.toString());
    }
    if (given instanceof StringValue text && given.toString().startsWith("'")) {
      return Term.text(text.getValue().replace("''", "'"));
    }
    if (given instanceof BooleanValue flag) {
      return Term.constant(Kind.WHOLE, Term.truth(flag.getValue()));
    }
    if (given instanceof TimeKeyExpression
        && CLOCKS.contains(given.toString().toLowerCase(Locale.ROOT).replace("()", ""))) {
      return Functions.now(0);
    }
    Errors.require(given instanceof NullValue, "the expression " + given);
    return Term.constant(Kind.NULL, null);
  }

  private Term pair(BinaryExpression pair) throws SQLException {
    String operator = pair.getStringExpression().toUpperCase(Locale.ROOT);
    Errors.require(
        pair.toString()
            .equals(
                pair.getLeftExpression()
                    + " "
                    + pair.getStringExpression()
                    + " "
                    + pair.getRightExpression()),
        pair);
    Term left = term(pair.getLeftExpression());
    boolean ofKey =
        operator.equals("=") && pair.getLeftExpression() instanceof net.sf.jsqlparser.schema.Column;
    Term right = ofKey ? value(pair.getRightExpression()) : term(pair.getRightExpression());
    return switch (operator) {
      case "+", "-", "*", "/", "%", "DIV" -> {
        Term result = Arithmetic.of(operator, left, right, pair);
        onCalculation.accept(result);
        yield result;
      }
      case "AND", "OR" -> Functions.either(operator.equals("OR"), left, right);
      case "=", "<>", "!=", "<", "<=", ">", ">=", "<=>" ->
          Functions.compare(operator, left, right, pair);
      default -> throw Errors.refusal("the operator " + operator);
    };
  }

  private Term call(Function call) throws SQLException {
    String name = call.getName().toLowerCase(Locale.ROOT);
    List<? extends Expression> given =
        call.getParameters() == null ? List.of() : call.getParameters();
    String listed = String.join(", ", given.stream().map(String::valueOf).toList());
    Errors.require(call.toString().equals(call.getName() + "(" + listed + ")"), call);
    Expression only = given.size() == 1 ? given.get(0) : null;
    if (CLOCKS.contains(name) && (given.isEmpty() || only instanceof LongValue)) {
      return Functions.now(only instanceof LongValue places ? (int) places.getValue() : 0);
    }
    if (name.equals("values") && only instanceof net.sf.jsqlparser.schema.Column column) {
      Errors.require(!inserted.isEmpty() && alias == null, call + " there");
      return proposed(placeOf(column));
    }
    List<Term> terms = new ArrayList<>();
    for (Expression each : given) {
      terms.add(term(each));
    }
    return Functions.call(name, terms, call);
  }

  private Term choice(CaseExpression choice) throws SQLException {
    List<Term> conditions = new ArrayList<>();
    List<Term> results = new ArrayList<>();
    for (WhenClause when : choice.getWhenClauses()) {
      conditions.add(term(when.getWhenExpression()));
      results.add(term(when.getThenExpression()));
    }
    results.add(
        term(choice.getElseExpression() == null ? new NullValue() : choice.getElseExpression()));
    return Functions.choice(conditions, results, choice);
  }

  private Term column(net.sf.jsqlparser.schema.Column name) throws SQLException {
    Errors.require(!columns.isEmpty(), name + " among the values of an insert");
    if (alias != null
        && name.getTable() != null
        && Parser.name(name.getTable().toString()).equals(alias)) {
      int place = placeAfterDot(name.getColumnName());
      if (!inserted.contains(place)) {
        throw Errors.unknownColumn(name.toString());
      }
      return proposed(place);
    }
    int place = placeOf(name);
    if (alias != null && name.getTable() == null && inserted.contains(place)) {
      throw Errors.ambiguous(name.toString());
    }
    Column column = columns.get(place);
    return new Term(column.type(), frame -> column.read(frame.row[place]));
  }

  private Term proposed(int place) {
    Column column = columns.get(place);
    Errors.require(!column.generates, "the proposed value of an AUTO_INCREMENT column");
    return new Term(column.type(), frame -> column.read(frame.proposed[place]));
  }

  int placeOf(net.sf.jsqlparser.schema.Column name) throws SQLException {
    Errors.require(name.toString().equals(name.getFullyQualifiedName()), name);
    if (name.getTable() != null && !Parser.name(name.getTable().getName()).equals(table)) {
      throw Errors.unknownColumn(name.toString());
    }
    return name.getTable() == null
        ? placeOf(name.getColumnName())
        : placeAfterDot(name.getColumnName());
  }

  int placeOf(String written) throws SQLException {
    return placeAfterDot(Parser.name(written));
  }

  /** There even a reserved word is a name. */
  private int placeAfterDot(String written) throws SQLException {
    String name = written.replace("`", "");
    for (int place = 0; place < columns.size(); place++) {
      if (columns.get(place).name.equalsIgnoreCase(name)) {
        return place;
      }
    }
    throw Errors.unknownColumn(name);
  }
}
