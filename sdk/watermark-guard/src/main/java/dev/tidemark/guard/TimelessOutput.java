package dev.tidemark.guard;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.text.SimpleDateFormat;
import java.util.Calendar;

/**
 * Serializes for a digest. Formats and calendars hold when they were made, so only their settings
 * are written.
 */
final class TimelessOutput extends ObjectOutputStream {
  TimelessOutput(OutputStream out) throws IOException {
    super(out);
    enableReplaceObject(true);
  }

  @Override
  protected Object replaceObject(Object value) {
    if (value instanceof SimpleDateFormat) {
      SimpleDateFormat format = (SimpleDateFormat) value;
      return format.toPattern() + " " + settings(format.getCalendar());
    }
    return value instanceof Calendar ? settings((Calendar) value) : value;
  }

  private static String settings(Calendar calendar) {
    return String.format(
        "%s %s %s %s %s %s",
        calendar.getCalendarType(),
        calendar.getTimeZone().getID(),
        calendar.getTimeZone().getRawOffset(),
        calendar.isLenient(),
        calendar.getFirstDayOfWeek(),
        calendar.getMinimalDaysInFirstWeek());
  }
}
