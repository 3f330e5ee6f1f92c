package dev.tidemark.flink.log;

import dev.tidemark.determinism.hooks.JobLog;
import dev.tidemark.flink.bind.RunningTask;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.helpers.MarkerIgnoringBase;

/**
 * A logger that a job cannot tell from one that is off. It says that no level is enabled, whether
 * or not anybody reads the log, so a replay runs exactly the code that its trial ran.
 */
public final class HostLogger extends MarkerIgnoringBase {
  private static final long serialVersionUID = 1;

  public HostLogger(String name) {
    this.name = name;
  }

  private void write(String level, @Nullable String format, @Nullable Object @Nullable ... all) {
    Consumer<JobLog.Entry> reader = JobLog.reader();
    if (reader != null) {
      RunningTask task = RunningTask.currentOrNull();
      reader.accept(
          new JobLog.Entry(
              level,
              name,
              task == null ? null : task.host().stageName() + "[" + task.host().subtask() + "]",
              task == null ? 0 : task.host().restarts(),
              format,
              all == null ? List.of() : Arrays.asList(all)));
    }
  }

  @Override
  public boolean isTraceEnabled() {
    return false;
  }

  @Override
  public void trace(String message) {}

  @Override
  public void trace(String format, Object one) {}

  @Override
  public void trace(String format, Object one, Object other) {}

  @Override
  public void trace(String format, Object... all) {}

  @Override
  public void trace(String message, Throwable thrown) {}

  @Override
  public boolean isDebugEnabled() {
    return false;
  }

  @Override
  public void debug(String message) {
    write("DEBUG", message);
  }

  @Override
  public void debug(String format, Object one) {
    write("DEBUG", format, one);
  }

  @Override
  public void debug(String format, Object one, Object other) {
    write("DEBUG", format, one, other);
  }

  @Override
  public void debug(String format, Object... all) {
    write("DEBUG", format, all);
  }

  @Override
  public void debug(String message, Throwable thrown) {
    write("DEBUG", message, thrown);
  }

  @Override
  public boolean isInfoEnabled() {
    return false;
  }

  @Override
  public void info(String message) {
    write("INFO", message);
  }

  @Override
  public void info(String format, Object one) {
    write("INFO", format, one);
  }

  @Override
  public void info(String format, Object one, Object other) {
    write("INFO", format, one, other);
  }

  @Override
  public void info(String format, Object... all) {
    write("INFO", format, all);
  }

  @Override
  public void info(String message, Throwable thrown) {
    write("INFO", message, thrown);
  }

  @Override
  public boolean isWarnEnabled() {
    return false;
  }

  @Override
  public void warn(String message) {
    write("WARN", message);
  }

  @Override
  public void warn(String format, Object one) {
    write("WARN", format, one);
  }

  @Override
  public void warn(String format, Object one, Object other) {
    write("WARN", format, one, other);
  }

  @Override
  public void warn(String format, Object... all) {
    write("WARN", format, all);
  }

  @Override
  public void warn(String message, Throwable thrown) {
    write("WARN", message, thrown);
  }

  @Override
  public boolean isErrorEnabled() {
    return false;
  }

  @Override
  public void error(String message) {
    write("ERROR", message);
  }

  @Override
  public void error(String format, Object one) {
    write("ERROR", format, one);
  }

  @Override
  public void error(String format, Object one, Object other) {
    write("ERROR", format, one, other);
  }

  @Override
  public void error(String format, Object... all) {
    write("ERROR", format, all);
  }

  @Override
  public void error(String message, Throwable thrown) {
    write("ERROR", message, thrown);
  }
}
