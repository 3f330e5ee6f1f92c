package dev.tidemark.workload.mutants;

import dev.tidemark.spec.contract.Contract;
import dev.tidemark.workload.SceneEvents;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Copies of one contract, each with one mistake. They are numbered from 0. */
public interface Mutants {
  /**
   * Each costs a compilation and some evaluations, so a contract with more has a sample of them.
   */
  int MOST = 300;

  int LONGEST_TEXT = 80;

  /** What is wrong with each, and where. */
  List<String> names();

  /** The contract as one mutant has it. That of a model's mutant is the contract itself. */
  Contract contractOf(int mutant);

  /** The parts of the contract that decide values and have no mutants. */
  List<String> notMeasured();

  /**
   * Finds those of some mutants that give other rows than the contract. It finds none if the
   * contract itself cannot be evaluated on these events.
   *
   * <p>The events are valid only during this call, which may be in the job's sandbox. The answer is
   * asked for afterwards, outside it.
   */
  Supplier<BitSet> toldApartBy(SceneEvents events, BitSet asked);

  /** Whether a right job could pass on these events. It is asked as {@link #toldApartBy} is. */
  default BooleanSupplier admit(SceneEvents events) {
    return () -> true;
  }

  /** Such as {@code ABS(qty) -> qty in the query of totals}. */
  static String nameOf(String right, String wrong, String place) {
    int same = Math.max(0, Arrays.mismatch(right.toCharArray(), wrong.toCharArray()));
    // Of two long texts, the part where they begin to differ says the most.
    int from =
        Math.max(right.length(), wrong.length()) > LONGEST_TEXT
            ? Math.max(0, same - LONGEST_TEXT / 2)
            : 0;
    return partOf(right, from) + " -> " + partOf(wrong, from) + " in " + place;
  }

  private static String partOf(String text, int from) {
    int to = Math.min(text.length(), from + LONGEST_TEXT);
    return (from > 0 ? "..." : "") + text.substring(from, to) + (to < text.length() ? "..." : "");
  }

  /** The second with one name is told from the first by a number. */
  static List<String> numbered(List<String> names) {
    Map<String, Integer> seen = new HashMap<>();
    List<String> distinct = new ArrayList<>();
    for (String name : names) {
      int number = seen.merge(name, 1, Integer::sum);
      distinct.add(number == 1 ? name : name + " (" + number + ")");
    }
    return distinct;
  }

  /** What {@link #sampleOf} leaves out of so many mistakes, as a part that is not measured. */
  static List<String> beyondTheSampleOf(int mistakes) {
    return mistakes <= MOST
        ? List.of()
        : List.of("%d further mistakes, since a run tries %d".formatted(mistakes - MOST, MOST));
  }

  /** At most {@link #MOST} of some mistakes, evenly spread over them. */
  static <T> List<T> sampleOf(List<T> all) {
    int count = Math.min(MOST, all.size());
    return IntStream.range(0, count)
        .mapToObj(place -> all.get((int) ((long) place * all.size() / count)))
        .toList();
  }
}
