package dev.tidemark.corpus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The file of frozen verdicts: a line for each job, and below it one for each seed. */
final class Frozen {
  static final String BAR = " | ";

  private static final String HEADING =
      """
      # Written by checks/corpus/run --freeze.
      # JOB | what none of its seeds checked
      #   SEED OUTCOME ENDING FINDINGS ANSWERS TRACE/OUTPUT CHECKSUM | what else this seed did not check
      # The answers are totals, late events, nothing twice, nothing lost and lineage: pass, fail or inconclusive.
      """;

  private Frozen() {}

  static SortedMap<String, List<Entry>> read(Path file) throws IOException {
    SortedMap<String, List<Entry>> jobs = new TreeMap<>();
    List<String> shared = List.of();
    List<Entry> entries = new ArrayList<>();
    for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
      if (line.startsWith(" ")) {
        entries.add(Entry.parse(line.stripLeading(), shared));
      } else if (!line.startsWith("#")) {
        List<String> parts = parts(line);
        shared = parts.subList(1, parts.size());
        entries = new ArrayList<>();
        jobs.put(parts.get(0), entries);
      }
    }
    return jobs;
  }

  static void write(Path file, SortedMap<String, List<Entry>> jobs) throws IOException {
    StringBuilder text = new StringBuilder(HEADING);
    for (Map.Entry<String, List<Entry>> job : jobs.entrySet()) {
      List<String> shared = new ArrayList<>(job.getValue().get(0).notChecked());
      job.getValue().forEach(entry -> shared.retainAll(entry.notChecked()));
      text.append(job.getKey());
      shared.forEach(gap -> text.append(BAR).append(gap));
      job.getValue().forEach(entry -> text.append("\n  ").append(entry.line(shared)));
      text.append('\n');
    }
    Files.writeString(file, text);
  }

  static List<String> parts(String line) {
    return List.of(line.split(Pattern.quote(BAR), -1));
  }
}
