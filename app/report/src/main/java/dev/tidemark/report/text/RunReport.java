package dev.tidemark.report.text;

import dev.tidemark.protocol.message.Problem;
import dev.tidemark.protocol.message.RunStatus;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All that a report says of one run.
 *
 * @param command spells a command, given its name and a seed
 * @param lapses null if there are none, or if nobody has looked
 * @param deployed a run of the deployed commit with trials of this size, if one was found
 */
public record RunReport(
    RunStatus run,
    List<Problem> problems,
    BinaryOperator<String> command,
    @Nullable Lapses lapses,
    @Nullable RunStatus deployed) {
  public RunReport(RunStatus run, List<Problem> problems, BinaryOperator<String> command) {
    this(run, problems, command, null, null);
  }

  /** The states that are larger than at the deployed commit, or null if none is. */
  public @Nullable String grownState() {
    return deployed == null ? null : StateText.grownSince(deployed, run);
  }

  public RunText text(Style style) {
    return new RunText(style, command);
  }
}
