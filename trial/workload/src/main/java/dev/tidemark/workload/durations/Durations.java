package dev.tidemark.workload.durations;

import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.TimerLengths;
import dev.tidemark.spec.text.Quantities;
import dev.tidemark.workload.ModelTimers;
import dev.tidemark.workload.Reach;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The durations of one contract that a run must put to the test. A job with 4 hours in the place of
 * 24 writes the same rows for as long as no two events lie between the two apart.
 *
 * <p>A window must fit into the span. A gap or a bound needs two events of one key that are nearly
 * so far apart, and two that are a little further. Any trial outlasts those below a minute.
 */
public final class Durations {
  /** "Nearly" and "a little" are within this part of the duration. */
  private static final int NEAR = 4;

  /** A large trial mostly has all that is needed in this first part of its events. */
  private static final int FIRST_PART = 16;

  private static final long LARGE_EVENTS = 100_000;

  /** So long a span has room for pairs. If it has none, it lacks events, and not time. */
  private static final int BOUNDS_IN_A_SPAN = 3;

  private final Contract contract;
  private final List<Stated> stated;

  public Durations(Spec spec, List<Stated> inQueries) {
    contract = spec.contract();
    stated =
        Stream.concat(Stated.in(contract).stream(), inQueries.stream())
            .filter(each -> Math.abs(each.millis()) >= TimerLengths.SHORTEST_MILLIS)
            .filter(each -> each.kind() != Stated.Kind.WINDOW || !holds(spec, each))
            .distinct()
            .toList();
  }

  /**
   * Of a trial whose judge has finished.
   *
   * @param used has the span that the trial had
   */
  public List<Reach> reachedBy(Spec used, Scenario scenario, Runnable onStep) {
    List<Reach> reaches = new ArrayList<>();
    for (Stated each : stated) {
      int part = used.workload().events() >= LARGE_EVENTS ? FIRST_PART : 1;
      List<Reach> own = probe(each, used, scenario.workload(), part, onStep);
      boolean settled = part == 1 || own.stream().allMatch(Reach::met);
      reaches.addAll(settled ? own : probe(each, used, scenario.workload(), 1, onStep));
    }
    timersOf(scenario).forEach((owner, timers) -> reaches.addAll(timers.reaches(owner)));
    return reaches;
  }

  private Map<String, ModelTimers> timersOf(Scenario scenario) {
    if (scenario.model() != null) {
      String owner = Objects.requireNonNullElse(contract.window().stage(), "model");
      return Map.of(owner, scenario.model().timers());
    }
    return scenario.stages() == null ? Map.of() : scenario.stages().modelTimers;
  }

  private List<Reach> probe(Stated each, Spec used, Workload workload, int part, Runnable onStep) {
    long millis = each.millis();
    long length = Math.abs(millis);
    if (each.kind() == Stated.Kind.WINDOW) {
      String need =
          "Its window is %s long. A run passes only if some trial's span holds one. Raise workload.span."
              .formatted(Quantities.spellDuration(length));
      return List.of(
          new Reach(each.owner(), need, holds(used, each), holds(used, each) ? 0 : length));
    }
    KeyedTimes own = KeyedTimes.of(each.own(), contract, workload, part, onStep);
    long near = length / NEAR;
    if (each.kind() == Stated.Kind.GAP) {
      return sides(
          each,
          "A session ends after %s. A run passes only if some trial has a key that is quiet for %s long. Raise workload.span or workload.keys if keys are too busy, and workload.events if they are too quiet.",
          own.gaps().anyMatch(gap -> gap >= length - near && gap < length),
          own.gaps().anyMatch(gap -> gap > length && gap <= length + near),
          own.gaps().allMatch(gap -> gap <= length + near) || isShort(used, length));
    }
    KeyedTimes partners = KeyedTimes.of(each.partners(), contract, workload, part, onStep);
    KeyedTimes earlier = millis > 0 ? own : partners;
    KeyedTimes later = millis > 0 ? partners : own;
    return sides(
        each,
        "It has a bound of %s. A run passes only if some trial has two events of one key that are %s far apart. Raise workload.span or workload.events, or lower workload.keys.",
        earlier.anyHasAPartner(later, length - near, length),
        earlier.anyHasAPartner(later, length + 1, length + near),
        isShort(used, length));
  }

  private static List<Reach> sides(
      Stated each, String need, boolean within, boolean beyond, boolean longerSpanHelps) {
    long length = Math.abs(each.millis());
    String spelled = (each.millis() < 0 ? "-" : "") + Quantities.spellDuration(length);
    long outlastMillis = longerSpanHelps && !(within && beyond) ? length : 0;
    return List.of(
        new Reach(each.owner(), need.formatted(spelled, "nearly that"), within, outlastMillis),
        new Reach(each.owner(), need.formatted(spelled, "just over that"), beyond, outlastMillis));
  }

  private static boolean isShort(Spec spec, long lengthMillis) {
    return spec.workload().spanMillis() / BOUNDS_IN_A_SPAN < lengthMillis;
  }

  private static boolean holds(Spec spec, Stated window) {
    return spec.workload().spanMillis() - window.millis() >= window.millis() / NEAR;
  }
}
