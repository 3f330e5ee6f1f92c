package dev.tidemark.spec.stages;

import org.jspecify.annotations.Nullable;

/** The windows of one time, as a cursor. A session's is that of the event by itself. */
public final class WindowBounds {
  public long start;
  public long end;

  private final Stage.Window window;
  private final @Nullable CalendarWindows calendar;
  private long time;

  public WindowBounds(Stage.Window window) {
    this.window = window;
    calendar = window.zone() == null ? null : new CalendarWindows(window);
  }

  /** Moves to the latest. False if the time lies between sliding windows. */
  public boolean first(long of) {
    time = of;
    if (calendar != null) {
      start = calendar.startOf(time);
      end = calendar.end();
      return true;
    }
    start =
        window.shape() == Stage.Shape.SESSION
            ? time
            : time - Math.floorMod(time - window.offsetMillis(), window.slideMillis());
    end = start + window.sizeMillis();
    return time < end;
  }

  /** Moves to the one before, if the time lies in that too. */
  public boolean next() {
    if (window.shape() != Stage.Shape.SLIDING) {
      return false;
    }
    start -= window.slideMillis();
    end -= window.slideMillis();
    return time < end;
  }
}
