package dev.tidemark.faultsuite.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One receipt, as a stub worker saw it. */
record Acknowledgement(int worker, long sentAtMillis, long atMillis, int saved) {
  private static final Pattern LINE = Pattern.compile("ack (\\d+) (\\d+) (\\d+) (\\d+)\\.");

  String line() {
    return "ack " + worker + " " + sentAtMillis + " " + atMillis + " " + saved + ".";
  }

  /** Those that came in a span of time, in order. */
  static List<Acknowledgement> between(List<Path> logs, long fromMillis, long toMillis)
      throws IOException {
    List<Acknowledgement> all = new ArrayList<>();
    for (Path log : logs) {
      try (Stream<String> lines = Files.lines(log)) {
        lines
            .map(LINE::matcher)
            .filter(Matcher::matches)
            .map(Acknowledgement::of)
            .filter(each -> each.atMillis >= fromMillis && each.atMillis < toMillis)
            .forEach(all::add);
      }
    }
    all.sort(Comparator.comparingLong(Acknowledgement::atMillis));
    return all;
  }

  private static Acknowledgement of(Matcher line) {
    return new Acknowledgement(
        Integer.parseInt(line.group(1)),
        Long.parseLong(line.group(2)),
        Long.parseLong(line.group(3)),
        Integer.parseInt(line.group(4)));
  }
}
