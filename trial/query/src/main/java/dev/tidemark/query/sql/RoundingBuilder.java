package dev.tidemark.query.sql;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Where a choice such as {@code CASE} has fewer digits than a constant in one of its branches,
 * Flink rounds that constant. Calcite would cut it.
 */
final class RoundingBuilder extends RexBuilder {
  RoundingBuilder(RelDataTypeFactory types) {
    super(types);
  }

  @Override
  public RexNode makeCast(
      SqlParserPos place,
      RelDataType type,
      RexNode value,
      boolean matchNullability,
      boolean safe,
      RexLiteral format) {
    @Nullable Comparable<?> constant = value instanceof RexLiteral own ? own.getValue() : null;
    RexNode fitting =
        SqlTypeUtil.isDecimal(type)
                && constant instanceof BigDecimal number
                && number.scale() > type.getScale()
            ? makeExactLiteral(number.setScale(type.getScale(), RoundingMode.HALF_UP))
            : value;
    return super.makeCast(place, type, fitting, matchNullability, safe, format);
  }
}
