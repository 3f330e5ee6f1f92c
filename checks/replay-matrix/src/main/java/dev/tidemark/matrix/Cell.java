package dev.tidemark.matrix;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One JVM of the matrix.
 *
 * @param order 0 runs the seeds in rising order; any other number seeds a shuffle
 */
record Cell(Path javaHome, List<String> options, int order) {
  /** Collector, cores, heap, language, country, time zone, and further options. */
  private static final List<String> ROWS =
      List.of(
          "Serial 2 512m en US UTC",
          "G1 4 1g tr TR Asia/Kathmandu",
          "Parallel 3 2g ar EG America/St_Johns -ea",
          "Serial 1 384m de DE Europe/Berlin",
          "G1 16 768m th TH Pacific/Chatham -XX:-UseCompressedOops",
          "Z 2 2g ja JP Asia/Tokyo",
          "Serial 1 512m fa IR Asia/Tehran -XX:TieredStopAtLevel=1",
          "Parallel 2 640m fr FR Pacific/Kiritimati -XX:-TieredCompilation");

  static final int MAXIMUM = 8;

  /** The first {@code count} rows, with the JDKs taken in turn. */
  static List<Cell> matrix(List<Path> javaHomes, int count) {
    List<Cell> cells = new ArrayList<>();
    for (String row : ROWS.subList(0, count)) {
      List<String> words = List.of(row.split(" ", -1));
      List<String> options = new ArrayList<>();
      options.add("-XX:+Use" + words.get(0) + "GC");
      options.add("-XX:ActiveProcessorCount=" + words.get(1));
      options.add("-Xmx" + words.get(2));
      options.add("-Duser.language=" + words.get(3));
      options.add("-Duser.country=" + words.get(4));
      options.add("-Duser.timezone=" + words.get(5));
      options.addAll(words.subList(6, words.size()));
      cells.add(new Cell(javaHomes.get(cells.size() % javaHomes.size()), options, cells.size()));
    }
    return cells;
  }

  Cell with(String moreOptions) {
    List<String> all = new ArrayList<>(options);
    all.addAll(List.of(moreOptions.split(" ", -1)));
    return new Cell(javaHome, all, order);
  }

  /** Whether it first runs the earlier commits, if there are any. Each JDK has both kinds. */
  boolean isUsed() {
    return order % 4 == 1 || order % 4 == 2;
  }

  String describe() {
    return "%s %s, seeds %s"
        .formatted(
            javaHome.getFileName(), String.join(" ", options), order == 0 ? "rising" : "shuffled");
  }
}
