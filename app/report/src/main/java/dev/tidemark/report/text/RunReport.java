package dev.tidemark.report.text;

import dev.tidemark.protocol.message.Problem;
import dev.tidemark.protocol.message.RunStatus;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * All that a report says of one run.
 *
 * @param command spells a command, given its name and a seed
 */
public record RunReport(RunStatus run, List<Problem> problems, BinaryOperator<String> command) {
  public RunText text(Style style) {
    return new RunText(style, command);
  }
}
