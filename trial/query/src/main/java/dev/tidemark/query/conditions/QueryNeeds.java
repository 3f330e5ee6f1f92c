package dev.tidemark.query.conditions;

import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.fields.Field;
import dev.tidemark.workload.draw.Needs;
import dev.tidemark.workload.draw.Needs.Wanted;
import dev.tidemark.workload.draw.Pairing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlSessionTableFunction;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Reads from a plan what its events need, for each join to match and each test to go both ways. */
public final class QueryNeeds {
  /** By function, a key that it changes. An ordinary one is in lower case, and has no spaces. */
  private static final Map<String, String> CHANGED_BY =
      Map.of(
          "LOWER",
          "Mixed",
          "TRIM",
          " padded ",
          "LTRIM",
          " padded ",
          "RTRIM",
          " padded ",
          "BTRIM",
          " padded ");

  private final Contract contract;
  private final String output;
  private final FreeTexts free;
  private final List<Pairing> pairings = new ArrayList<>();
  private final List<Wanted> wanted = new ArrayList<>();

  /** These come last, since a run owes the others, and few keys may have no room for all. */
  private final List<Wanted> respelled = new ArrayList<>();

  private QueryNeeds(Contract contract, String output, boolean ofAScript) {
    this.contract = contract;
    this.output = output;
    free = new FreeTexts(ofAScript);
  }

  public static Needs of(RelNode plan, Contract contract, String output, boolean ofAScript) {
    QueryNeeds needs = new QueryNeeds(contract, output, ofAScript);
    Terms.stepsOf(plan).forEach(needs::add);
    needs.wanted.addAll(needs.respelled);
    return new Needs(
        needs.pairings,
        needs.wanted,
        Terms.stepsOf(plan).flatMap(QueryNeeds::sessionGapOf).toList());
  }

  private static Stream<Long> sessionGapOf(RelNode step) {
    return step instanceof TableFunctionScan scan
            && scan.getCall() instanceof RexCall call
            && call.getOperator() instanceof SqlSessionTableFunction
        ? call.getOperands().stream()
            .filter(each -> each instanceof RexLiteral && SqlTypeUtil.isInterval(each.getType()))
            .flatMap(gap -> Stream.ofNullable(((RexLiteral) gap).getValueAs(Long.class)))
        : Stream.empty();
  }

  private void add(RelNode step) {
    List<RexNode> expressions = new ArrayList<>(Terms.expressionsOf(step).toList());
    if (step instanceof Join join) {
      pairings.addAll(new JoinBounds(join, contract).of(output));
      int first = 0;
      for (RelNode side : join.getInputs()) {
        for (List<RexNode> row : GivenRows.of(side)) {
          expressions.add(GivenRows.filling(first, row, join).apply(join.getCondition()));
        }
        first += side.getRowType().getFieldCount();
      }
    }
    RexBuilder rex = step.getCluster().getRexBuilder();
    for (RexNode expression : expressions) {
      RexNode expanded = RexUtil.expandSearch(rex, null, expression);
      Signs.fieldsTestedIn(expanded, step, contract)
          .forEach(origin -> wanted.add(new Wanted(origin.place(), Needs.NEGATIVE)));
      Terms.partsOf(expanded).forEach(part -> addKeysChangedBy(part, step));
    }
    for (RexCall test : expressions.stream().flatMap(Terms::testsIn).distinct().toList()) {
      for (List<Origin> sides : Origin.comparedBy(test, step, contract)) {
        if (step instanceof Join || sides.get(0).field().type().kind() == Type.Kind.TEXT) {
          pairings.add(
              new Pairing(
                  output, List.of(sides.get(0).place()), List.of(sides.get(1).place()), List.of()));
        }
      }
      for (Origin origin : Origin.of(test, step, contract)) {
        valuesFor(origin, rex).forEach(value -> wanted.add(new Wanted(origin.place(), value)));
      }
    }
  }

  private void addKeysChangedBy(RexNode part, RelNode step) {
    String text =
        part instanceof RexCall call ? CHANGED_BY.get(call.getOperator().getName()) : null;
    if (text != null) {
      Origin.of(part, step, contract).stream()
          .filter(origin -> origin.isKey() && origin.field().alphabet() != null)
          .filter(origin -> origin.field().draw() == Field.Draw.RANGE)
          .forEach(origin -> respelled.add(new Wanted(origin.place(), text)));
    }
  }

  private List<String> valuesFor(Origin test, RexBuilder rex) {
    Field field = test.field();
    if (free.canPass(test)) {
      return TextSamples.of(test.formula(), rex);
    } else if (field.draw() == Field.Draw.TIME) {
      return test.isKey() || field.name().equals(test.input().time())
          ? List.of()
          : TimeSamples.of(test.formula(), rex, contract);
    } else if (!test.isKey() || !field.type().equals(Type.INTEGER)) {
      return List.of();
    }
    boolean ordered = test.formula().isA(SqlKind.ORDER_COMPARISON);
    return Terms.partsOf(RexUtil.expandSearch(rex, null, test.formula()))
        .filter(
            part ->
                part instanceof RexLiteral number
                    && !number.isNull()
                    && SqlTypeUtil.isIntType(part.getType()))
        .flatMapToLong(number -> TextSamples.around((RexLiteral) number).limit(ordered ? 3 : 1))
        .filter(value -> value >= field.min() && value <= field.max())
        .mapToObj(Long::toString)
        .toList();
  }
}
