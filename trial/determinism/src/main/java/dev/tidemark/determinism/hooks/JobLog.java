package dev.tidemark.determinism.hooks;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where a host's loggers write. Only a replay or an explanation reads it. */
public final class JobLog {
  /**
   * One call of a logger. Its arguments are valid only while it is being read.
   *
   * @param task null while the main method runs
   * @param attempt how many restarts the trial had had when the task began
   * @param format with {@code {}} for each argument. A last one that is left over may be thrown
   */
  public record Entry(
      String level,
      String logger,
      @Nullable String task,
      int attempt,
      @Nullable String format,
      List<@Nullable Object> arguments) {}

  private static @Nullable Consumer<Entry> reader;

  private JobLog() {}

  /** Call it before a trial's thread starts, and with null once that has ended. */
  public static void readBy(@Nullable Consumer<Entry> next) {
    reader = next;
  }

  public static @Nullable Consumer<Entry> reader() {
    return reader;
  }
}
