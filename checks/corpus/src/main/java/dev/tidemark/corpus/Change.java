package dev.tidemark.corpus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One job's verdicts before and after a change to the harness, on the same seeds. */
record Change(String job, List<Entry> before, List<Entry> after) {

  /** For each seed on which this part of a verdict differs, how. */
  List<String> differences(Function<Entry, String> part) {
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < before.size(); i++) {
      String then = part.apply(before.get(i));
      String now = part.apply(after.get(i));
      if (!then.equals(now)) {
        lines.add("seed %d: %s -> %s".formatted(before.get(i).seed(), then, now));
      }
    }
    return lines;
  }

  /** What some seed newly lists as not checked, after a plus, or no longer lists, after a minus. */
  Set<String> gaps() {
    Set<String> gaps = new TreeSet<>();
    for (int i = 0; i < before.size(); i++) {
      List<String> then = before.get(i).notChecked();
      List<String> now = after.get(i).notChecked();
      now.stream().filter(gap -> !then.contains(gap)).forEach(gap -> gaps.add("+ " + gap));
      then.stream().filter(gap -> !now.contains(gap)).forEach(gap -> gaps.add("- " + gap));
    }
    return gaps;
  }

  /**
   * Whether the job as a whole is judged otherwise, which other inputs alone should not bring
   * about: its worst outcome is another, it fails under half as often, or no kind of finding stays.
   */
  boolean turned() {
    Set<String> kinds = kinds(before).keySet();
    return !worst(before).equals(worst(after))
        || 2 * failures(after) < failures(before)
        || (!kinds.isEmpty() && kinds.stream().noneMatch(kinds(after)::containsKey));
  }

  /** How often the job ended in which way, and with which findings. */
  String rates() {
    return rates(before) + " -> " + rates(after);
  }

  private static String rates(List<Entry> entries) {
    Map<String, Long> kinds = kinds(entries);
    return counts(entries.stream().map(Entry::outcome).toList())
        + (kinds.isEmpty() ? "" : " " + kinds);
  }

  private static String worst(List<Entry> entries) {
    return entries.stream()
        .map(Entry::outcome)
        .reduce(
            "pass", (worst, next) -> worst.equals("fail") || next.equals("pass") ? worst : next);
  }

  private static long failures(List<Entry> entries) {
    return entries.stream().filter(entry -> entry.outcome().equals("fail")).count();
  }

  private static Map<String, Long> kinds(List<Entry> entries) {
    return counts(entries.stream().flatMap(entry -> entry.kinds().stream()).toList());
  }

  private static Map<String, Long> counts(List<String> words) {
    return words.stream()
        .collect(Collectors.groupingBy(word -> word, TreeMap::new, Collectors.counting()));
  }
}
