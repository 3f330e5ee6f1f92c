package dev.tidemark.verdict;

import java.util.Collection;

/** The cells of a trial that had a longer span than its spec, for its timers to fire. */
public final class SpanCells {
  /** Its records waited at their producers only as long as over the spec's span. */
  public static final String SHORT_WAITS = "hosting/with-short-waits";

  /** Its records were sent again as late as a time to live is trusted to be. */
  public static final String LATE_RESENDS = "hosting/with-late-resends";

  /** Its span was shorter, for restores to fall between records and their resends. */
  public static final String DENSE_RESENDS = "hosting/with-dense-resends";

  /** It had no more events than over the spec's span. */
  public static final String SPARSE = "hosting/with-sparse-events";

  /** It was added to a large trial, and had only a part of its events and keys. */
  public static final String TRIMMED = "hosting/with-fewer-events-and-keys";

  /** It had a few thousand events, since more were beyond the budget of a longer span. */
  public static final String FEW_EVENTS = "hosting/with-few-events";

  private static final String PREFIX = "hosting/with-span-times-";

  private SpanCells() {}

  public static String cell(long factor) {
    return PREFIX + factor;
  }

  /** How many times the spec's span the last execution had. */
  public static long factorIn(Collection<String> cells) {
    return cells.stream()
        .filter(cell -> cell.startsWith(PREFIX))
        .mapToLong(cell -> Long.parseLong(cell.substring(PREFIX.length())))
        .findFirst()
        .orElse(1);
  }
}
