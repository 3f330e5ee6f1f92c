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
 */
public record RunReport(
    RunStatus run,
    List<Problem> problems,
    BinaryOperator<String> command,
    @Nullable Lapses lapses) {
  public RunReport(RunStatus run, List<Problem> problems, BinaryOperator<String> command) {
    this(run, problems, command, null);
  }

  public RunText text(Style style) {
    return new RunText(style, command);
  }
}
