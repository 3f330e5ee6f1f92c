package dev.tidemark.query.conditions;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rel.core.Values;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** The first rows of a step that stems from {@code VALUES} alone, as a table to look up does. */
public final class GivenRows {
  private static final int MOST = 16;

  private GivenRows() {}

  /** Empty for any other step. */
  public static List<List<RexNode>> of(RelNode step) {
    if (step instanceof Values values) {
      return values.tuples.stream().limit(MOST).map(List::<RexNode>copyOf).toList();
    } else if (step instanceof Union) {
      return step.getInputs().stream().flatMap(input -> of(input).stream()).limit(MOST).toList();
    } else if (step instanceof Project project) {
      return of(project.getInput()).stream()
          .map(row -> filling(0, row, step).apply(project.getProjects()))
          .toList();
    }
    return List.of();
  }

  /** Puts a row's values in the place of the columns from {@code first} on. */
  public static RexShuttle filling(int first, List<RexNode> row, RelNode step) {
    return new RexShuttle() {
      @Override
      public RexNode visitInputRef(RexInputRef column) {
        int place = column.getIndex() - first;
        return place >= 0 && place < row.size() ? row.get(place) : column;
      }

      @Override
      public RexNode visitCall(RexCall call) {
        RexNode filled = super.visitCall(call);
        return filled instanceof RexCall cast
                && cast.isA(SqlKind.CAST)
                && cast.getOperands().get(0) instanceof RexLiteral value
            ? converted(value, cast, step.getCluster().getRexBuilder())
            : filled;
      }
    };
  }

  private static RexNode converted(RexLiteral value, RexCall cast, RexBuilder rex) {
    if (value.isNull() || !SqlTypeUtil.isCharacter(value.getType())) {
      return value.isNull() ? value : cast;
    }
    String text = Objects.requireNonNull(value.getValueAs(String.class)).strip();
    if (SqlTypeUtil.isBoolean(cast.getType())) {
      return rex.makeLiteral(Boolean.parseBoolean(text));
    }
    return SqlTypeUtil.isNumeric(cast.getType()) && text.matches("-?\\d+(\\.\\d+)?")
        ? rex.makeAbstractCast(cast.getType(), rex.makeExactLiteral(new BigDecimal(text)), false)
        : cast;
  }
}
