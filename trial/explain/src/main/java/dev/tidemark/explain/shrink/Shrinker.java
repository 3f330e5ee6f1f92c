package dev.tidemark.explain.shrink;

import dev.tidemark.explain.evidence.Focus;
import dev.tidemark.explain.evidence.Inspection;
import dev.tidemark.explain.evidence.Lab;
import dev.tidemark.explain.evidence.Question;
import dev.tidemark.explain.evidence.Reach;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Scene;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.Stretching;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.spec.faults.Fault;
import dev.tidemark.spec.faults.FaultKind;
import dev.tidemark.spec.faults.Point;
import dev.tidemark.spec.faults.Role;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.SpanCells;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.events.Relations;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Cuts a failing trial down while it keeps its kind of finding.
 *
 * <ol>
 *   <li>Try no fault at all. If that fails too, go on with a smaller workload and one subtask, if
 *       those fail.
 *   <li>Guess: keep only the events around the finding's key and window, reaching ever wider.
 *   <li>Drop faults, and make those that remain as plain as they can be.
 *   <li>Drop events, in ever smaller runs. Guess again, and so on until nothing more goes.
 *   <li>If more than two faults are left, try other plans of one or two, and start again.
 * </ol>
 *
 * <p>An event that needs another, as a resend needs its original, goes when that one does.
 *
 * <p>Any row may come to show the finding, so the focus moves with each smaller trial that fails.
 */
public final class Shrinker {
  /** Below this, a guess would keep every event for its watermark. */
  private static final int WORTH_A_GUESS_EVENTS = 2_000;

  private static final int SOON_CUT_EVENTS = 50_000;
  private static final List<Integer> FEWER_EVENTS = List.of(60, 400, 1_900);
  private static final int FEWEST_KEYS = 4;
  private static final int EVENTS_OF_A_KEY = 100;
  private static final int WIDENINGS = 24;
  private static final long CHECKPOINT_LEAD_MILLIS = 70_000;
  private static final List<Role> DOWNSTREAM = List.of(Role.JOIN, Role.SINK, Role.WINDOW);
  private static final int MAX_ROUNDS = 50;
  private static final int FEW_FAULTS = 2;
  private static final int REDRAWS = 300;
  private static final List<FaultKind> REDEPLOYMENTS =
      List.of(FaultKind.RESCALE, FaultKind.UPGRADE, FaultKind.ROLLBACK);

  private final Lab lab;
  private final BooleanSupplier outOfTime;
  private final Consumer<Shrunk> onProgress;
  private final Set<Spec> refused = new HashSet<>();
  private Spec best;
  private Finding finding;
  private int trials;
  private boolean tooManyToCut;

  private Shrinker(
      Lab lab, Spec spec, Finding finding, BooleanSupplier outOfTime, Consumer<Shrunk> onProgress) {
    this.lab = lab;
    this.best = spec;
    this.finding = finding;
    this.outOfTime = outOfTime;
    this.onProgress = onProgress;
  }

  /** The spec's trial must have the finding. Given time, the result depends on nothing else. */
  public static Shrunk shrink(
      Lab lab, Spec spec, Finding finding, BooleanSupplier outOfTime, Consumer<Shrunk> onProgress) {
    return new Shrinker(lab, spec, finding, outOfTime, onProgress).run();
  }

  private Shrunk run() {
    List<String> cells = lab.run(best).coverage();
    best =
        Scene.in(cells)
            .map(scene -> scene.appliedTo(best))
            .orElseGet(() -> asItFailed(best, cells));
    List<Fault> plan = lab.ask(Question.of(Question.Kind.PLAN, best, null, Reach.ALL)).plan();
    best = withFaults(plan, best.faults().exclude());
    if (!plan.isEmpty() && !outOfTime.getAsBoolean()) {
      // Most mistakes need none, and every later trial is then cheaper too.
      keepIfFails(best.withoutFaults());
    }
    if (best.faults().pinned().isEmpty()) {
      drawFewer();
    }
    PipelineSpec own = best.pipeline();
    if (best.faults().pinned().isEmpty()
        && !outOfTime.getAsBoolean()
        && !best.inOneSubtask().equals(best)
        && keepIfFails(best.inOneSubtask())) {
      // Starting its tasks is most of what a small trial costs.
      Shrunk narrow = cutAll();
      return keepIfFails(best.withPipeline(own)) ? cutAll() : narrow;
    }
    return cutAll();
  }

  /**
   * Each trial of a case draws all of its workload's events anew. A mistake in logic mostly shows
   * in a far smaller workload too, and then every later step is cheap.
   */
  private void drawFewer() {
    WorkloadSpec own = best.workload();
    if (own.cutDown() || own.scene() != null || best.logs() != null) {
      return;
    }
    for (int events : FEWER_EVENTS) {
      int keys = Math.min(own.keys(), Math.max(FEWEST_KEYS, events / EVENTS_OF_A_KEY));
      if (events > own.events() / 2
          || outOfTime.getAsBoolean()
          || keepIfFails(best.withWorkload(own.resized(events, keys)))) {
        return;
      }
    }
  }

  private Shrunk cutAll() {
    for (int round = 0; round < MAX_ROUNDS && !outOfTime.getAsBoolean(); round++) {
      Spec before = best;
      if (!guess()) {
        cutFaults();
        cutEvents();
      }
      if (best.equals(before) && !redraw()) {
        return current(!outOfTime.getAsBoolean() && !tooManyToCut);
      }
    }
    return current(false);
  }

  /** The case must have the span over which the trial failed, and the waits. */
  private static Spec asItFailed(Spec own, List<String> cells) {
    long factor = SpanCells.factorIn(cells);
    Spec sized = cells.contains(SpanCells.TRIMMED) ? Stretching.trimmed(own, factor) : own;
    sized = cells.contains(SpanCells.FEW_EVENTS) ? Stretching.withFewEvents(sized) : sized;
    Spec spec =
        cells.contains(SpanCells.SPARSE)
            ? Stretching.sparsely(sized, factor)
            : Stretching.of(sized, factor);
    if (cells.contains(SpanCells.SHORT_WAITS)) {
      spec = Stretching.withShortWaits(spec, factor);
    }
    if (cells.contains(SpanCells.LATE_RESENDS)) {
      spec = Stretching.withLateResends(spec);
    }
    return cells.contains(SpanCells.DENSE_RESENDS) ? Stretching.withDenseResends(spec) : spec;
  }

  private boolean guess() {
    long size = current(false).events();
    // Without a fault few failures are races, and a small trial is sooner cut than widened.
    boolean mayRace = !best.faults().pinned().isEmpty() || size > SOON_CUT_EVENTS;
    for (Reach reach : Reach.values()) {
      if (size < WORTH_A_GUESS_EVENTS || reach == Reach.ALL || outOfTime.getAsBoolean()) {
        break;
      }
      List<Long> events = picker(reach).events();
      if (!events.isEmpty()
          && events.size() <= size / 2
          && (keepIfFails(withEvents(events))
              || (mayRace && reach == Reach.WINDOW && widen(events)))) {
        return true;
      }
    }
    return false;
  }

  /**
   * A race of milliseconds between barriers is run afresh with each event that goes, and is mostly
   * lost. A slow channel at the finding's checkpoint holds it open. If that proves needless, it
   * goes.
   */
  private boolean widen(List<Long> events) {
    long atMillis = Math.max(0, finding.atMillis() - CHECKPOINT_LEAD_MILLIS);
    for (int attempt = 0; attempt < WIDENINGS && !outOfTime.getAsBoolean(); attempt++) {
      Role role = DOWNSTREAM.get(attempt % DOWNSTREAM.size());
      List<Fault> faults = new ArrayList<>(best.faults().pinned());
      faults.add(
          new Fault(
              FaultKind.SKEW,
              Point.BETWEEN_BARRIERS,
              role,
              attempt / DOWNSTREAM.size(),
              0,
              atMillis,
              attempt + 1));
      Spec slowed = withFaults(faults, best.faults().exclude());
      if (keepIfFails(slowed.withWorkload(slowed.workload().withOnly(events)))) {
        return true;
      }
    }
    return false;
  }

  private boolean redraw() {
    if (best.faults().pinned().size() <= FEW_FAULTS
        || current(false).events() >= WORTH_A_GUESS_EVENTS) {
      return false;
    }
    Redraws plans = new Redraws(best.faults().pinned(), finding.atMillis());
    for (int attempt = 0; attempt < REDRAWS && !outOfTime.getAsBoolean(); attempt++) {
      if (keepIfFails(withFaults(plans.next(), best.faults().exclude()))) {
        return true;
      }
    }
    return false;
  }

  private void cutEvents() {
    Inspection all = picker(Reach.ALL);
    List<Long> events = all.events();
    tooManyToCut = events.isEmpty() && current(false).events() > 0;
    // Once most are gone, a guess or a fault may work that did not before.
    long enough = events.size() < WORTH_A_GUESS_EVENTS ? -1 : events.size() / 8;
    Cuts.minimise(
        events,
        fewer -> keepIfFails(withEvents(Relations.withoutOrphans(fewer, all.needs()))),
        () -> outOfTime.getAsBoolean() || current(false).events() <= enough);
  }

  private void cutFaults() {
    List<FaultKind> excluded = best.faults().exclude();
    Cuts.minimise(
        best.faults().pinned(), fewer -> keepIfFails(withFaults(fewer, excluded)), outOfTime);
    if (best.faults().pinned().isEmpty() || outOfTime.getAsBoolean()) {
      return;
    }
    // What is left is evidence: a rescale that stays is one that the failure needs.
    for (int i = 0; i < best.faults().pinned().size(); i++) {
      FaultKind kind = best.faults().pinned().get(i).kind();
      if (kind != FaultKind.KILL
          && !keepAs(i, FaultKind.KILL)
          && kind == FaultKind.CHECKPOINT_ABANDONED) {
        keepAs(i, FaultKind.NOTICE_LOST);
      }
    }
    for (FaultKind kind : REDEPLOYMENTS) {
      if (!best.faults().exclude().contains(kind)) {
        keepIfFails(withFaults(best.faults().pinned(), excluding(List.of(kind))));
      }
    }
  }

  /** Tries one fault as another kind, at the same place. */
  private boolean keepAs(int index, FaultKind kind) {
    List<Fault> faults = new ArrayList<>(best.faults().pinned());
    faults.set(index, faults.get(index).as(kind));
    return keepIfFails(withFaults(faults, excluding(REDEPLOYMENTS)));
  }

  private boolean keepIfFails(Spec candidate) {
    if (refused.contains(candidate)) {
      return false;
    }
    trials++;
    Verdict verdict = lab.run(candidate);
    Optional<Finding> same =
        verdict.findings().stream()
            .filter(other -> isAlike(other) && SpanCells.factorIn(verdict.coverage()) == 1)
            .findFirst();
    if (same.isPresent()) {
      best = candidate;
      finding = same.get();
      onProgress.accept(current(false));
    } else {
      refused.add(candidate);
    }
    return same.isPresent();
  }

  /** A stranded row and a row that was never written are both lost, but are different bugs. */
  private boolean isAlike(Finding other) {
    return other.kind() == finding.kind()
        && other.symptom() == finding.symptom()
        && (isStranded(finding) || isAtSamePlace(other))
        && (other.transaction() == null) == (finding.transaction() == null);
  }

  /** Any row of any output shows such a bug, and some rows take far fewer events to make. */
  private static boolean isStranded(Finding finding) {
    return finding.kind() == FindingKind.LOST && finding.transaction() != null;
  }

  private boolean isAtSamePlace(Finding other) {
    return Objects.equals(other.output(), finding.output())
        && Objects.equals(other.stage(), finding.stage());
  }

  private Inspection picker(Reach reach) {
    return lab.ask(Question.of(Question.Kind.EVENTS, best, Focus.of(finding), reach));
  }

  private List<FaultKind> excluding(List<FaultKind> kinds) {
    return Stream.concat(best.faults().exclude().stream(), kinds.stream()).distinct().toList();
  }

  private Spec withEvents(List<Long> events) {
    return best.withWorkload(best.workload().withOnly(events));
  }

  private Spec withFaults(List<Fault> pinned, List<FaultKind> excluded) {
    return best.withFaults(best.faults().only(pinned, excluded));
  }

  private Shrunk current(boolean minimal) {
    return new Shrunk(best, finding, minimal, trials);
  }
}
