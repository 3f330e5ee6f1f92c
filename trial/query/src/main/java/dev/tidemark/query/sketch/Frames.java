package dev.tidemark.query.sketch;

import dev.tidemark.spec.stages.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexVisitorImpl;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** The windows of {@code OVER} that a sketch can draw: those of a row's past, in order of time. */
final class Frames {
  private static final long FOR_EVER_MILLIS = 1L << 45;

  /** As a {@link dev.tidemark.workload.aim.QuerySketch} has it. */
  record Frame(Stage.Window reach, int rows) {}

  private Frames() {}

  static List<RexOver> in(List<RexNode> expressions) {
    List<RexOver> found = new ArrayList<>();
    new RexVisitorImpl<Boolean>(true) {
      @Override
      public Boolean visitOver(RexOver over) {
        return found.add(over);
      }
    }.visitEach(expressions);
    return found.stream().distinct().toList();
  }

  static Optional<Frame> of(RexWindow window) {
    RexFieldCollation order = window.orderKeys.isEmpty() ? null : window.orderKeys.get(0);
    if (order == null
        || order.getDirection().isDescending()
        || !SqlTypeUtil.isTimestamp(order.left.getType())
        || !window.getUpperBound().isCurrentRow()) {
      return Optional.empty();
    }
    if (window.getLowerBound().isUnbounded()) {
      return Optional.of(frame(FOR_EVER_MILLIS, Integer.MAX_VALUE));
    }
    return Optional.ofNullable(
            window.getLowerBound().getOffset() instanceof RexLiteral back
                ? back.getValueAs(Long.class)
                : null)
        .map(
            back ->
                window.isRows()
                    ? frame(FOR_EVER_MILLIS, (int) Math.min(back + 1, Integer.MAX_VALUE))
                    : frame(Math.max(1, back), Integer.MAX_VALUE));
  }

  /** A slice is some times as long as a session's gap, which suits a frame's reach too. */
  private static Frame frame(long millis, int rows) {
    return new Frame(Drawing.window(Stage.Shape.SESSION, millis, millis, 0), rows);
  }
}
