package dev.tidemark.corpus;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Tells what changed, the least telling first, so that a terminal ends on what matters. */
record Report(List<Change> changes, PrintWriter out) {
  private static final int NAMES_SHOWN = 8;

  /** Returns whether all is as it was: each seed's judgement, or only each job's. */
  boolean print(boolean byJob) {
    Map<String, List<String>> gaps = new TreeMap<>();
    for (Change change : changes) {
      change
          .gaps()
          .forEach(gap -> gaps.computeIfAbsent(gap, key -> new ArrayList<>()).add(change.job()));
    }
    gaps.forEach((gap, jobs) -> out.printf("not checked %s: %s%n", gap, names(jobs)));
    printJobsWithOther("digests", Entry::digests);
    printJobsWithOther("bytes (words, counts, coverage or digests)", Entry::checksum);
    for (Change change : changes) {
      List<String> seeds = change.differences(Entry::judgement);
      if (!seeds.isEmpty()) {
        out.printf(
            "%s %s: %s%n", change.turned() ? "TURNED" : "changed", change.job(), change.rates());
        if (!byJob) {
          seeds.forEach(line -> out.println("    " + line));
        }
      }
    }
    long turned = changes.stream().filter(Change::turned).count();
    out.printf(
        "%d verdicts of %d jobs: %d judged otherwise, %d jobs turned; %d list other things as not checked, %d have other digests, %d differ in any byte%n",
        changes.stream().mapToInt(change -> change.after().size()).sum(),
        changes.size(),
        count(Entry::judgement),
        turned,
        count(entry -> entry.notChecked().toString()),
        count(Entry::digests),
        count(Entry::checksum));
    out.flush();
    return byJob ? turned == 0 : count(Entry::judgement) == 0;
  }

  private void printJobsWithOther(String what, Function<Entry, String> part) {
    List<String> jobs =
        changes.stream()
            .filter(change -> !change.differences(part).isEmpty())
            .map(Change::job)
            .toList();
    if (!jobs.isEmpty()) {
      out.printf("other %s: %s%n", what, names(jobs));
    }
  }

  private int count(Function<Entry, String> part) {
    return changes.stream().mapToInt(change -> change.differences(part).size()).sum();
  }

  private static String names(List<String> jobs) {
    return jobs.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "))
        + (jobs.size() > NAMES_SHOWN ? " and " + (jobs.size() - NAMES_SHOWN) + " more" : "");
  }
}
