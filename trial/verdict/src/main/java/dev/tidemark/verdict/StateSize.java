package dev.tidemark.verdict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * How large one keyed state of a job was, over all its tasks. A verdict stores it as cells of its
 * coverage. A commit stores each cell's name, so sizes are rounded to a few steps in each decade.
 *
 * @param halfWayBytes at the first checkpoint after half of the records had come
 * @param endBytes at the last checkpoint, once every window had closed and every timer had fired
 * @param grows whether it has no time to live, and gained at least half as much for each record
 *     after the first point as before it
 */
public record StateSize(
    String operator, String state, long halfWayBytes, long endBytes, boolean grows) {
  /** A trial tells of no more states than this. */
  public static final int MOST = 24;

  /** Those that grow come first, and then the largest. */
  public static final Comparator<StateSize> MOST_TELLING_FIRST =
      Comparator.comparing(StateSize::grows)
          .thenComparingLong(StateSize::largestBytes)
          .reversed()
          .thenComparing(StateSize::operator)
          .thenComparing(StateSize::state);

  private static final String GROUP = "state/";
  private static final Pattern CELL =
      Pattern.compile(GROUP + "([^/]*/[^/]*)/(half-way|end|grows)/(\\d{1,18})");
  private static final long[] STEPS = {10, 15, 20, 30, 50, 70, 100};
  private static final int NAME_CHARACTERS = 100;

  public long largestBytes() {
    return Math.max(halfWayBytes, endBytes);
  }

  public List<String> cells() {
    String start = GROUP + escaped(operator) + "/" + escaped(state);
    List<String> cells = new ArrayList<>();
    cells.add(start + "/half-way/" + rounded(halfWayBytes));
    cells.add(start + "/end/" + rounded(endBytes));
    cells.add(start + "/grows/" + (grows ? 1 : 0));
    return cells;
  }

  public static boolean isCell(String cell) {
    return CELL.matcher(cell).matches();
  }

  /** Each figure is the lower median over the trials that weighed the state. */
  public static List<StateSize> ofRun(Map<String, ? extends Number> trialsByCell) {
    Map<String, Map<String, NavigableMap<Long, Long>>> trialsByFigure = new TreeMap<>();
    trialsByCell.forEach(
        (cell, trials) -> {
          Matcher parts = CELL.matcher(cell);
          if (parts.matches()) {
            trialsByFigure
                .computeIfAbsent(parts.group(1), name -> new TreeMap<>())
                .computeIfAbsent(parts.group(2), figure -> new TreeMap<>())
                .put(Long.parseLong(parts.group(3)), trials.longValue());
          }
        });
    List<StateSize> sizes = new ArrayList<>();
    trialsByFigure.forEach(
        (name, figures) ->
            sizes.add(
                new StateSize(
                    unescaped(name.substring(0, name.indexOf('/'))),
                    unescaped(name.substring(name.indexOf('/') + 1)),
                    median(figures.getOrDefault("half-way", new TreeMap<>())),
                    median(figures.getOrDefault("end", new TreeMap<>())),
                    median(figures.getOrDefault("grows", new TreeMap<>())) == 1)));
    return sizes.stream().sorted(MOST_TELLING_FIRST).toList();
  }

  private static long median(NavigableMap<Long, Long> trialsByValue) {
    long left = (trialsByValue.values().stream().mapToLong(Long::longValue).sum() + 1) / 2;
    for (Map.Entry<Long, Long> each : trialsByValue.entrySet()) {
      left -= each.getValue();
      if (left <= 0) {
        return each.getKey();
      }
    }
    return 0;
  }

  private static long rounded(long bytes) {
    if (bytes < STEPS[0]) {
      return bytes == 0 ? 0 : STEPS[0];
    }
    long unit = (long) Math.pow(10, Long.toString(bytes).length() - 2);
    return LongStream.of(STEPS)
        .mapToObj(step -> step * unit)
        .min(Comparator.comparingLong(near -> Math.abs(near - bytes)))
        .orElseThrow();
  }

  /** A SQL operator is named by its whole plan, so a long name keeps only its start. */
  private static String escaped(String name) {
    String kept =
        name.codePointCount(0, name.length()) <= NAME_CHARACTERS
            ? name
            : name.substring(0, name.offsetByCodePoints(0, NAME_CHARACTERS)) + "...";
    return kept.replace("%", "%25").replace("/", "%2F");
  }

  private static String unescaped(String name) {
    return name.replace("%2F", "/").replace("%25", "%");
  }
}
