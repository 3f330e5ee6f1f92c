package dev.tidemark.simulation;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs many histories on all cores, or tells the story of one. */
public final class Sweep {
  private static final int BREACHES_SHOWN = 10;

  private Sweep() {}

  public static void main(String[] arguments) {
    if (arguments.length < 1
        || arguments.length > 2
        || !Stream.of(arguments).allMatch(each -> each.matches("\\d{1,10}"))) {
      System.err.println("Usage: sweep FIRST_SEED HISTORIES, or sweep SEED to see one");
      System.exit(3);
    }
    long first = Long.parseLong(arguments[0]);
    List<History> histories =
        arguments.length == 1
            ? List.of(History.of(first, System.out::println))
            : LongStream.range(first, first + Long.parseLong(arguments[1]))
                .parallel()
                .mapToObj(seed -> History.of(seed, null))
                .toList();
    Map<String, Long> counts = new TreeMap<>();
    histories.forEach(
        history -> history.counts().forEach((what, count) -> counts.merge(what, count, Long::sum)));
    counts.forEach((what, count) -> System.out.printf(Locale.ROOT, "%,13d %s%n", count, what));
    List<History> breached =
        histories.stream().filter(history -> history.breach() != null).toList();
    breached.stream()
        .limit(BREACHES_SHOWN)
        .forEach(history -> System.out.println("Seed " + history.seed() + ": " + history.breach()));
    long fingerprint =
        histories.stream().mapToLong(History::fingerprint).reduce(0, (all, one) -> 31 * all + one);
    System.out.printf(
        Locale.ROOT,
        "%,d histories, %,d with a breach; fingerprint %016x%n",
        histories.size(),
        breached.size(),
        fingerprint);
    System.exit(breached.isEmpty() ? 0 : 1);
  }
}
