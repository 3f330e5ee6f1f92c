package dev.tidemark.workload.aim;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.WindowBounds;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.probe.ProbingLoader.Shown;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Aims one seed's events: it takes slices of the trial until each goal has its records. */
public final class Aimer {
  /** How the search for records on a boundary has ended. */
  public enum Result {
    FOUND,
    MISSED,
    /** It was met again and again, but only by records that a filter drops. */
    BEHIND_A_FILTER,
    /** The steps gave no record to aim, or none whose formulas fit in 64 bits. */
    NO_RECORD
  }

  /**
   * @param results an aim that the ranges rule out has none
   */
  public record Outcome(
      Map<Aim, Result> results,
      List<ModelBoundary> inModels,
      List<SharedWatch> watches,
      List<Draft> changed) {
    /** For the instance of a model that is given what the job got. */
    public SequentialModel watched(SequentialModel model) {
      SequentialModel all = model;
      for (SharedWatch watch : watches) {
        all = watch.isOf(model) ? watch.around(all) : all;
      }
      return all;
    }
  }

  private static final int MOST_SLICES = 24;

  /** It takes no further slice once it has seen so many events. */
  private static final int MOST_EVENTS = 150_000;

  /** A slice has about so many events, or more if a window has. */
  private static final int FEWEST_EVENTS = 512;

  /** So many gaps of a session window make a slice. */
  private static final int GAPS = 8;

  private final Aims aims;
  private final Drafts drafts;
  private final Dice dice;
  private final List<Search> searches = new ArrayList<>();
  private final List<Integer> upstream;
  private final long firstTime;
  private final long lastTime;
  private final long lengthMillis;

  /** Of the windows before its boundaries, or null. Those with another have another aimer. */
  private final Stage.@Nullable Window longest;

  private Aimer(Aims aims, List<Aim> wanted, Drafts drafts, Dice dice) {
    this.aims = aims;
    this.dice = dice;
    this.drafts = drafts;
    upstream = aims.upstreamOf(wanted.stream().mapToInt(aim -> aim.step)).boxed().toList();
    List<Goal> goals = wanted.stream().flatMap(aim -> aim.goals().stream()).toList();
    for (Goal goal : goals) {
      List<Goal> others =
          goals.stream()
              .filter(
                  other -> other.aim().step == goal.aim().step && !other.aim().equals(goal.aim()))
              .toList();
      searches.add(new Search(goal, others, drafts, dice));
    }
    Stretch trial = Stretch.of(drafts.events);
    firstTime = trial.firstTime();
    lastTime = trial.lastTime();
    longest = longestBefore(aims, IntStream.of(wanted.get(0).step));
    lengthMillis = trial.millisOf(FEWEST_EVENTS);
  }

  /**
   * Changes some events. {@code userCode} has the contract's models.
   *
   * @param generated whether an input is. No model that reads another is aimed at
   * @param guesses whether it also aims at what the libraries of a model may compare with
   */
  public static Outcome aim(
      Aims aims,
      List<Aim> wanted,
      Events events,
      IntPredicate generated,
      boolean guesses,
      ClassLoader userCode,
      Dice dice) {
    Map<Long, List<Aim>> byWindow = new TreeMap<>();
    for (Aim aim : wanted) {
      long length = lengthOf(longestBefore(aims, IntStream.of(aim.step)));
      byWindow.computeIfAbsent(length, first -> new ArrayList<>()).add(aim);
    }
    Drafts drafts = new Drafts(events);
    Map<Aim, Result> results = new HashMap<>();
    for (List<Aim> alike : byWindow.values()) {
      for (Search search : new Aimer(aims, alike, drafts, dice).searchAll()) {
        if (search.goal.which() == Goal.Case.ON) {
          results.put(search.goal.aim(), search.result());
        }
      }
    }
    List<ModelBoundary> inModels = new ArrayList<>();
    List<SharedWatch> watches = new ArrayList<>();
    for (Modelled model : aims.models) {
      if (aims.inputsBefore(model.feeds().stream().mapToInt(Modelled.Feed::step))
          .allMatch(generated)) {
        Rehearsal copy = Rehearsal.of(Shown.NUMBERS, model, userCode, drafts);
        inModels.addAll(new ModelAimer(aims, model, copy, drafts, dice).aim(watches));
        if (guesses) {
          new ModelSearch(Rehearsal.of(Shown.FOREIGN_CALLS, model, userCode, drafts), drafts, dice)
              .aim(KeyHistory.atTheStart(aims, model, drafts), any -> true);
        }
      }
    }
    return new Outcome(results, inModels, watches, drafts.aimed);
  }

  static Stage.@Nullable Window longestBefore(Aims aims, IntStream steps) {
    return aims.upstreamOf(steps)
        .mapToObj(aims.steps::get)
        .filter(Step.Window.class::isInstance)
        .map(step -> ((Step.Window) step).shape())
        .max(Comparator.comparingLong(Aimer::lengthOf))
        .orElse(null);
  }

  private List<Search> searchAll() {
    long seen = 0;
    for (int number = 0; number < MOST_SLICES && seen < MOST_EVENTS; number++) {
      if (!searches.stream().allMatch(Search::isOver)) {
        Slice slice = slice(number);
        seen += slice.size;
        search(slice);
      }
    }
    return searches;
  }

  /** A record serves few goals, so those with the least so far come first, and the owed ones. */
  private void search(Slice slice) {
    List<Search> open = new ArrayList<>(dice.shuffled(searches));
    open.removeIf(Search::isOver);
    open.sort(
        Comparator.<Search>comparingInt(search -> search.worth)
            .thenComparing(search -> !search.goal.isOwed()));
    boolean[] goesOn = new boolean[open.size()];
    for (int i = 0; i < goesOn.length; i++) {
      goesOn[i] = open.get(i).findOne(slice);
    }
    for (int i = 0; i < goesOn.length; i++) {
      if (goesOn[i] && !open.get(i).isOver()) {
        open.get(i).findOne(slice);
      }
    }
  }

  /** The second is at the start, if only there it is known which record of a key is its first. */
  private Slice slice(int number) {
    boolean atTheStart =
        number == 1 && aims.steps.stream().anyMatch(Step.Distinct.class::isInstance);
    long from =
        firstTime
            + (atTheStart ? 0 : (long) ((double) (lastTime - firstTime) * dice.between(0.1, 0.9)));
    long to = from + lengthMillis;
    if (longest != null && longest.shape() == Stage.Shape.SESSION) {
      from = lengthOf(longest) > lastTime - firstTime ? firstTime : from;
      to = Math.max(to, from + lengthOf(longest));
    } else if (longest != null) {
      WindowBounds bounds = new WindowBounds(longest);
      bounds.first(from);
      from = bounds.start;
      long firstEnd = bounds.end;
      bounds.first(to);
      to = Math.max(firstEnd, bounds.start);
    }
    long beyond = 2 * lengthOf(longest);
    return new Slice(
        aims,
        upstream,
        drafts,
        from <= firstTime ? from - beyond : from,
        to > lastTime ? to + beyond : to);
  }

  static long lengthOf(Stage.@Nullable Window window) {
    return window == null
        ? 0
        : window.sizeMillis() * (window.shape() == Stage.Shape.SESSION ? GAPS : 1);
  }
}
