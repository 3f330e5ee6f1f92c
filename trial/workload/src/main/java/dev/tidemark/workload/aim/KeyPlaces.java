package dev.tidemark.workload.aim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Follows the fields of the events' key through some steps. */
final class KeyPlaces {
  private KeyPlaces() {}

  /**
   * Whether each of their windows has the events of one key, so that the others can be left out.
   *
   * @param upstream some steps, and all before them
   */
  static boolean keepKeysApart(Aims aims, List<Integer> upstream, Events events) {
    Map<Integer, List<Set<Integer>>> places = new HashMap<>();
    for (int number : upstream) {
      Step step = aims.steps.get(number);
      if (step instanceof Step.Source source) {
        int[] slots = events.inputs().get(source.input()).rules().keySlots();
        places.put(number, IntStream.of(slots).mapToObj(Set::of).toList());
        continue;
      }
      List<Set<Integer>> parts =
          step instanceof Step.OfOne one ? places.getOrDefault(one.from(), List.of()) : List.of();
      if (step instanceof Step.Compute compute) {
        parts = parts.stream().map(part -> after(compute, part)).toList();
      } else if (step instanceof Step.Window window) {
        parts = parts.stream().map(part -> where(window.keyWidth(), part::contains)).toList();
        if (parts.isEmpty() || parts.contains(Set.<Integer>of())) {
          return false;
        }
      } else if (step instanceof Step.Join) {
        return false;
      }
      places.put(number, parts);
    }
    return true;
  }

  private static Set<Integer> after(Step.Compute step, Set<Integer> before) {
    List<Integer> registers =
        before.stream()
            .map(step.loads()::get)
            .filter(Objects::nonNull)
            .map(value -> value.register())
            .toList();
    int carried = step.carried().length;
    return where(
        carried + step.results().length,
        place ->
            place < carried
                ? before.contains(step.carried()[place])
                : registers.contains(step.results()[place - carried]));
  }

  private static Set<Integer> where(int width, IntPredicate holds) {
    return IntStream.range(0, width).filter(holds).boxed().collect(Collectors.toSet());
  }
}
