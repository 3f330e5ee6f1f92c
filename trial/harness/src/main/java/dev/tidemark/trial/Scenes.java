package dev.tidemark.trial;

import static dev.tidemark.spec.SceneSeeds.predictsValues;
import static java.util.Objects.requireNonNull;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Edge;
import dev.tidemark.spec.Scene;
import dev.tidemark.spec.SceneSeeds;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.trial.machine.Breakdowns;
import dev.tidemark.trial.machine.MachineFailure;
import dev.tidemark.trial.plans.Machines;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.scope.Answers;
import dev.tidemark.trial.scope.Unassumed;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.MutantCount;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.PlannedSeeds;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.SeedNeed;
import dev.tidemark.verdict.Target;
import dev.tidemark.verdict.UndecidedCells;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.aim.QuerySketch;
import dev.tidemark.workload.mutants.Mutants;
import dev.tidemark.workload.mutants.Programme;
import dev.tidemark.workload.mutants.RuleMutants;
import dev.tidemark.workload.mutants.SceneSearch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plays to the job the scenes that tell its contract's mutants apart. They are the same for every
 * seed, so a runner plays them once for a commit, and each of its trials has their result.
 */
final class Scenes {
  /** Judges the one execution of a commit whose spec has a scene. */
  interface Player {
    Verdict play(Commit staged, Progress progress, Recording shown);
  }

  private record Played(Programme.Entry entry, Verdict verdict) {
    /** A hazard that is not assumed keeps no row from being judged. */
    boolean wasJudged() {
      return verdict.outcome() != Outcome.INCONCLUSIVE || verdict.ending() == Ending.Kind.UNASSUMED;
    }
  }

  private static final String SUBJECT = "the contract's mutants";
  private static final String NO_BOUNDARIES = "the edge " + Edge.BOUNDARY_VALUES + " is off";

  /**
   * Hazards of code that only some values reach. The others come from the job's settings, so a
   * seed's own events show them, and a scene's workload may raise one that the spec's does not.
   */
  private static final Set<Assumption> OF_REACHED_CODE =
      Set.of(
          Assumption.HARMLESS_STATICS,
          Assumption.HARMLESS_POOLS,
          Assumption.HARMLESS_PARALLEL_STREAMS,
          Assumption.HARMLESS_WEAK_REFERENCES);

  private final Commit commit;
  private final Spec spec;
  private final Player player;
  private final List<Played> played = new ArrayList<>();
  private Hazards reached = new Hazards();
  private @Nullable Programme programme;
  private @Nullable Map<String, QuerySketch> sketches;

  Scenes(Commit commit, Player player) {
    this.commit = commit;
    this.player = player;
    spec = commit.spec();
  }

  /** A scene has no faults, so two specs of one job that differ only in those have the same. */
  void takeOverFrom(Scenes other) {
    Plan calm = Plan.FIRST.with(Plan.Twist.NO_FAULTS);
    if (other.programme != null
        && other.played.size() == other.programme.scenes().size()
        && calm.appliedTo(spec).equals(calm.appliedTo(other.spec))) {
      programme = other.programme;
      played.addAll(other.played);
      reached = other.reached;
    }
  }

  /**
   * What the scenes add to a trial whose own events came from logs.
   *
   * @param counted that trial's verdict, with the count of mutants
   * @param allJudged whether each scene got a verdict
   * @param failure the words for the first scene that failed
   */
  record BesideLogs(Verdict counted, boolean allJudged, @Nullable String failure) {
    boolean allPassed() {
      return allJudged && failure == null;
    }
  }

  /** The verdict of a trial whose own events gave this one. */
  Verdict after(Verdict own, Progress progress, Recording recording) {
    // The scenes of a job that reads logs are those of its generated twin.
    if (!predictsValues(spec)
        || spec.logs() != null
        || spec.isACase()
        || spec.workload().scene() != null
        || !own.ending().ranToEnd()) {
      return own;
    }
    boolean failed = own.outcome() == Outcome.FAIL;
    if (!spec.workload().mayHave(Edge.BOUNDARY_VALUES)) {
      return notMeasured(own, NO_BOUNDARIES);
    } else if (!SceneSeeds.includes(spec, own.seed())
        || (failed && !SeedNeed.SCENES_BESIDE_A_FAILURE.isMetBy(own.seed()))) {
      return withTargets(own, List.of(ofTheRun(false)));
    }
    Optional<Verdict> obstacle =
        failed ? progress.after(own, () -> playTheRest(own, progress)) : playTheRest(own, progress);
    if (obstacle.isPresent()) {
      return failed ? KnownSigns.merged(own, obstacle.get()) : obstacle.get();
    }
    Programme all = programme(progress);
    Verdict counted = withCount(withTargets(own, targetsOf(all)), all);
    Verdict first =
        firstFailure()
            .filter(any -> !failed)
            .map(scene -> failedBy(scene, counted, progress, recording))
            .orElse(counted);
    if (first.outcome() == Outcome.FAIL) {
      return withEveryFailure(first);
    }
    return first.ending().repeatable() ? withReachedHazards(first, recording) : first;
  }

  /** A run may tolerate the first problem, so all that any scene has shown goes beside it. */
  private Verdict withEveryFailure(Verdict first) {
    Verdict all = first;
    for (Played each : played) {
      Verdict found = each.verdict;
      if (found.outcome() == Outcome.FAIL) {
        all =
            KnownSigns.withFindings(
                all, found.withSentence(wordsFor(each.entry.scene())).findings());
        if (!KnownSigns.failsOnlyByFindings(found)) {
          all = all.withCells(List.of(UndecidedCells.FURTHER_CHECK));
        }
      }
    }
    return Unassumed.reason(reached, spec.assume()) == null
        ? all
        : all.withCells(List.of(UndecidedCells.UNASSUMED));
  }

  /**
   * A job may rightly need more of its records than a scene has, so the caller weighs a failure.
   */
  BesideLogs besideLogs(Verdict own, KnownSigns known, Progress progress, Recording recording) {
    if (!predictsValues(spec)) {
      return new BesideLogs(own, true, null);
    } else if (!spec.workload().mayHave(Edge.BOUNDARY_VALUES)) {
      return new BesideLogs(notMeasured(own, NO_BOUNDARIES), true, null);
    }
    Optional<Verdict> obstacle = playTheRest(own, progress);
    if (obstacle.isPresent()) {
      return new BesideLogs(obstacle.get(), false, null);
    }
    return new BesideLogs(
        withReachedHazards(withCount(own, programme(progress)), recording),
        played.stream().allMatch(Played::wasJudged),
        played.stream()
            .map(each -> new Played(each.entry, known.without(each.verdict)))
            .filter(each -> each.verdict.outcome() == Outcome.FAIL)
            .findFirst()
            .map(
                each ->
                    each.verdict.findings().get(0).message() + " " + wordsFor(each.entry.scene()))
            .orElse(null));
  }

  static Verdict notMeasured(Verdict own, String why) {
    return own.withCells(MutantCount.of(0, List.of(), List.of(why)).cells());
  }

  /** Returns the trial's verdict if the search or a scene was cut short. */
  private Optional<Verdict> playTheRest(Verdict own, Progress progress) {
    Programme all;
    try {
      all = programme(progress);
    } catch (MachineFailure notTheTrials) {
      throw notTheTrials;
    } catch (RuntimeException | AssertionError | LinkageError | OutOfMemoryError e) {
      return Optional.of(Verdict.inconclusive(own.seed(), Breakdowns.endingBy(e)));
    }
    for (Programme.Entry entry : all.scenes().subList(played.size(), all.scenes().size())) {
      Verdict verdict = play(entry.scene(), progress, Recording.NOTHING);
      if (verdict.ending() == Ending.Kind.UNASSUMED) {
        verdict = playedForItsHazards(entry.scene(), progress);
      }
      if (!verdict.ending().repeatable()) {
        return Optional.of(cutShort(own, verdict));
      }
      played.add(new Played(entry, verdict));
    }
    return Optional.empty();
  }

  private Optional<Played> firstFailure() {
    return played.stream().filter(each -> each.verdict.outcome() == Outcome.FAIL).findFirst();
  }

  /** A verdict has its hazards only in words, so they are taken from a recording. */
  private Verdict playedForItsHazards(Scene scene, Progress progress) {
    List<Hazards> reported = new ArrayList<>();
    Verdict verdict =
        play(
            scene,
            progress,
            new Recording() {
              @Override
              public void hazards(Hazards hazards) {
                reported.add(hazards);
              }
            });
    if (verdict.ending().repeatable()) {
      reported.stream()
          .flatMap(hazards -> Unassumed.among(hazards, spec.assume()).stream())
          .filter(hazard -> OF_REACHED_CODE.contains(hazard.assumption()))
          .forEach(
              hazard ->
                  reached.notModelled(
                      hazard.assumption(), requireNonNull(hazard.subject()), hazard.detail()));
    }
    return verdict;
  }

  private Verdict withReachedHazards(Verdict own, Recording recording) {
    String why = Unassumed.reason(reached, spec.assume());
    if (why == null) {
      return own;
    }
    recording.hazards(reached);
    Verdict barred =
        own.withCells(new Scope(List.of(), Unassumed.gaps(reached, spec.assume()), null).cells());
    return own.outcome() == Outcome.PASS
        ? Answers.revised(
            barred, List.of(), new Ending(Ending.Kind.UNASSUMED, why), true, List.of())
        : barred;
  }

  private Programme programme(Progress progress) {
    if (programme == null) {
      programme = ProgrammeCache.OF_THIS_JVM.of(commit, () -> searched(progress));
    }
    return programme;
  }

  private Programme searched(Progress progress) {
    Sandbox sandbox = commit.sandbox();
    // The user's classes must not see the machine of the seed in hand.
    sandbox.use(Machines.plain(spec));
    Runnable onStep =
        () -> {
          progress.step();
          progress.checkWanted();
        };
    if (spec.contract().basis() != Contract.Basis.FAULT_FREE) {
      return sandbox.runTrial(
          0,
          () -> 0,
          loader ->
              searched(
                  new RuleMutants(spec.contract(), loader, Sandbox::tamedCopy),
                  SceneSearch.UserCode.in(loader),
                  onStep));
    }
    // A query cannot run inside a trial, and a user's generator only there.
    SceneSearch.UserCode sandboxed =
        new SceneSearch.UserCode() {
          @Override
          public <T> T run(Function<ClassLoader, T> work) {
            return sandbox.runTrial(0, () -> 0, work);
          }
        };
    return searched(
        commit.queries().mutants(spec, progress::step),
        commit.scenarios().hasOwnEvents()
            ? sandboxed
            : SceneSearch.UserCode.in(Scenes.class.getClassLoader()),
        onStep);
  }

  private Programme searched(Mutants mutants, SceneSearch.UserCode userCode, Runnable onStep) {
    return new SceneSearch(spec, this::scenariosOf, mutants, userCode, onStep).run();
  }

  private Scenarios scenariosOf(Spec ofAScene) {
    if (sketches == null) {
      sketches = commit.queries().sketches(spec);
    }
    return commit.scenarios().withWorkloadOf(ofAScene, sketches);
  }

  private Verdict play(Scene scene, Progress progress, Recording shown) {
    Spec applied = scene.appliedTo(spec);
    Commit staged = commit.staging(applied, scenariosOf(applied));
    return progress.aside(() -> player.play(staged, progress, shown));
  }

  private Verdict withCount(Verdict own, Programme all) {
    List<String> survivors =
        all.survivorsOf(played.stream().filter(Played::wasJudged).map(Played::entry).toList());
    return own.withCells(
        MutantCount.of(all.mutants().size(), survivors, all.notMeasured()).cells());
  }

  private List<Target> targetsOf(Programme all) {
    List<Target> targets = new ArrayList<>();
    targets.add(ofTheRun(true));
    for (Played each : played) {
      String first =
          each.entry.tells().stream()
              .findFirst()
              .map(all.mutants()::get)
              .orElse("with nulls in " + String.join(", ", each.entry.scene().nulled()));
      if (!each.wasJudged() && !spec.assume().has(Assumption.UNREACHED_BOUNDARIES, first)) {
        targets.add(unplayed(first, each.verdict));
      }
    }
    return targets;
  }

  private static Target unplayed(String mutant, Verdict verdict) {
    return GapKind.UNPLAYED_SCENE.target(
        "the mistake " + mutant,
        "the scene that would show it gave no verdict (if production has no such input, say assume: {%s: [\"%s\"]}): %s"
            .formatted(
                Assumption.UNREACHED_BOUNDARIES,
                mutant.replace("\\", "\\\\").replace("\"", "\\\""),
                String.valueOf(verdict.reason()).lines().findFirst().orElse("")),
        false);
  }

  private static Target ofTheRun(boolean met) {
    return GapKind.UNPLAYED_SCENE.target(
        SUBJECT,
        "no seed played their scenes (leave out --no-extra-seed, or add a trial with the seed %d)"
            .formatted(PlannedSeeds.EXTRA_WITHOUT_SHORTCUTS),
        met);
  }

  private static Verdict withTargets(Verdict own, List<Target> more) {
    List<Target> all = new ArrayList<>(own.targets());
    all.addAll(more);
    return own.withTargets(all);
  }

  /** It has the scene's findings and digests, and the coverage of the seed's own events. */
  private Verdict failedBy(Played failed, Verdict own, Progress progress, Recording recording) {
    Scene scene = failed.entry.scene();
    Verdict found = failed.verdict;
    if (recording != Recording.NOTHING) {
      recording.forget();
      Verdict again = play(scene, progress, recording);
      if (!again.ending().repeatable()) {
        return cutShort(own, again);
      }
    }
    return new Verdict(
            own.seed(),
            Outcome.FAIL,
            found.traceSha256(),
            found.outputSha256(),
            found.checks(),
            found.findings(),
            found.reason(),
            found.faults(),
            own.coverage(),
            found.ending())
        .withCells(List.of(scene.cell()))
        .withSentence(wordsFor(scene));
  }

  private static String wordsFor(Scene scene) {
    String found =
        "This was in a scene of %d events without faults, which tests the contract's values."
            .formatted(scene.events());
    if (!scene.nulled().isEmpty()) {
      return found
          + " The tables allow nulls in %s, so the scene had some. If production has none, describe each such field, or declare its column NOT NULL."
              .formatted(String.join(", ", scene.nulled()));
    }
    return scene.freed() == null
        ? found
        : found
            + " The spec leaves %s open, so the scene gave it unusual values. If production has none such, describe that field."
                .formatted(scene.freed());
  }

  private static Verdict cutShort(Verdict own, Verdict ofAScene) {
    return Verdict.inconclusive(
        own.seed(), new Ending(ofAScene.ending(), String.valueOf(ofAScene.reason())));
  }
}
