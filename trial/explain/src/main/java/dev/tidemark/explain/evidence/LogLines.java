package dev.tidemark.explain.evidence;

import dev.tidemark.determinism.OwnCode;
import dev.tidemark.determinism.hooks.JobLog;
import dev.tidemark.spec.Spec;
import dev.tidemark.trial.Recording;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Texts;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spells a job's log: all but the traces of its own loggers, its libraries' warnings, and anybody's
 * errors. An argument is read by its fields, since a {@code toString} that a trial never called
 * could change what its replay does.
 */
public final class LogLines implements Recording.Log {
  /** One entry, with the frames of its exception as further lines. */
  public record Line(long atMillis, String text) {}

  private static final int MOST_FRAMES = 12;
  private static final int MOST_CAUSES = 5;
  private static final int MOST_CHARACTERS = 4_000;

  private final OwnCode own;
  private final Consumer<Line> out;

  public LogLines(Spec spec, Consumer<Line> out) {
    own = OwnCode.of(spec.pipeline().entryPoint());
    this.out = out;
  }

  @Override
  public void write(long atMillis, JobLog.Entry entry) {
    // Flink warns of what a trial lacks, such as a registry of metrics.
    boolean warns = entry.level().equals("WARN") && !entry.logger().startsWith("org.apache.flink.");
    if (own.isOwn(entry.logger()) || warns || entry.level().equals("ERROR")) {
      String task = entry.task() == null ? "main" : entry.task() + " attempt " + entry.attempt();
      out.accept(
          new Line(
              atMillis,
              "%s %-5s %s %s - %s"
                  .formatted(
                      Happening.clock(atMillis),
                      entry.level(),
                      task,
                      entry.logger(),
                      Texts.start(messageOf(entry), MOST_CHARACTERS))));
    }
  }

  @Override
  public void beginsAgain() {
    out.accept(new Line(0, "The trial is executed again, and the verdict is of what follows."));
  }

  static String messageOf(JobLog.Entry entry) {
    String format = Objects.requireNonNullElse(entry.format(), "null");
    List<@Nullable Object> arguments = entry.arguments();
    Throwable thrown =
        !arguments.isEmpty() && arguments.get(arguments.size() - 1) instanceof Throwable last
            ? last
            : null;
    StringBuilder text = new StringBuilder();
    int from = 0;
    for (Object argument : arguments.subList(0, arguments.size() - (thrown == null ? 0 : 1))) {
      int slot = format.indexOf("{}", from);
      if (slot >= 0) {
        text.append(format, from, slot).append(ObjectText.of(argument));
        from = slot + 2;
      }
    }
    text.append(format.substring(from));
    for (int depth = 0; thrown != null && depth < MOST_CAUSES; depth++) {
      text.append(depth == 0 ? "\n" : "\nCaused by: ").append(thrown);
      List<StackTraceElement> frames = List.of(thrown.getStackTrace());
      frames.stream().limit(MOST_FRAMES).forEach(frame -> text.append("\n\tat ").append(frame));
      thrown = thrown.getCause();
    }
    return text.toString();
  }
}
