package dev.tidemark.explain.story;

import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.GuardCells;
import java.util.List;
import java.util.Optional;

/** Why a job lost its watermark although it has a {@code WatermarkGuard}. */
final class GuardRules {
  private GuardRules() {}

  /** Empty if the finding is of another kind, or some window may simply lack its guard. */
  static Optional<Cause> causeOf(Observations observed) {
    FindingKind kind = observed.finding().kind();
    if ((kind != FindingKind.WINDOW_REOPENED && kind != FindingKind.LATE_MISROUTED)
        || !TimeRules.admitsTooLateEvent(observed)) {
      return Optional.empty();
    }
    List<String> cells = observed.history().verdict().coverage();
    if (cells.contains(GuardCells.UNNAMED)) {
      return Optional.of(Cause.GUARD_WITHOUT_TIMELINE);
    }
    if (!cells.contains(GuardCells.ALL_WINDOWS)) {
      return Optional.empty();
    }
    return Optional.of(Cause.GUARD_OUTDATED.onlyIf(cells.contains(GuardCells.OUTDATED)));
  }
}
