package dev.tidemark.trial;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.determinism.hooks.ParsedSql;
import dev.tidemark.determinism.load.Stamps;
import dev.tidemark.determinism.stack.DepthWatch;
import dev.tidemark.sim.Simulation;
import dev.tidemark.sim.spi.Engine;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.sim.spi.Hazard;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.sim.spi.Instructions;
import dev.tidemark.sim.spi.JobSketch;
import dev.tidemark.spec.FormerTerms;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.faults.Fault;
import dev.tidemark.trial.hosts.Engines;
import dev.tidemark.trial.hosts.Sandboxes;
import dev.tidemark.trial.machine.OldGeneration;
import dev.tidemark.trial.plans.Machines;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Rehearsal;
import dev.tidemark.trial.plans.Step;
import dev.tidemark.trial.plans.TrustedSinks;
import dev.tidemark.trial.scope.ContractTerms;
import dev.tidemark.trial.scope.HostsBugs;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.verdict.WeakSinks;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.events.Workload;
import dev.tidemark.workload.mutants.Mutants;
import dev.tidemark.workload.mutants.RuleMutants;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One commit, loaded and ready for trials. A JVM runs one trial at a time. */
public final class Harness implements AutoCloseable {
  /** Raise the number after the plus whenever a seed's trace or verdict changes. */
  private static final String VERSION = "0.10.0+61";

  final Commit commit;
  final Writers writers;

  private final List<Path> jars;

  /** Also true if it reads a log whose times it could round. */
  final boolean copiesTimes;

  private final List<String> description;
  private final Timelines timelines = new Timelines();
  private TrustedSinks trusted = new TrustedSinks(List.of());
  private LookBacks lookBacks = LookBacks.NONE;
  private OwnQueries ownQueries = OwnQueries.NONE;
  private @Nullable Rehearsal rehearsal;
  private @Nullable GeneratedTwin twin;
  private @Nullable UnstatedValues unstated;

  /** Null under a spec that is made from a failure, which is to show only that. */
  private @Nullable Scenes scenes;

  /** Whether it was made for one question about a failed seed. */
  private boolean studies;

  private Harness(Commit commit, List<Path> jars, List<String> description, Writers writers) {
    this.writers = writers;
    this.commit = commit;
    Spec spec = commit.spec();
    scenes = newScenes();
    this.jars = jars;
    copiesTimes =
        commit.fineTimes().any(jars)
            || (spec.logs() != null && FineTimes.canBeRounded(commit.spec()));
    this.description = description;
  }

  /** Verdicts replay only on the version that made them. */
  public static String version() {
    return VERSION;
  }

  /**
   * Loads a pipeline and builds its job once, to refuse what cannot be run.
   *
   * @throws BadInputException with every reason why
   */
  public static Harness open(Spec spec, List<Path> files) {
    return open(spec, files, null);
  }

  /**
   * Opens the same files under another spec. If the pipeline is the same too, its classes and plans
   * are not made again. Each of the two must be closed.
   */
  public Harness openBeside(Spec other, List<Path> files) {
    boolean isSameCode =
        other.pipeline().equals(spec().pipeline())
            && other.pipeline().previous() == null
            && other.logs() == null
            && spec().logs() == null;
    Harness beside = open(other, files, isSameCode ? commit.sandbox().shared() : null);
    if (isSameCode && scenes != null && beside.scenes != null) {
      beside.scenes.takeOverFrom(scenes);
    }
    return beside;
  }

  private static Harness open(Spec spec, List<Path> files, @Nullable Sandbox loaded) {
    List<Path> jars = spec.logsOrNone().otherThanTheirs(files);
    EngineProvider engines = Engines.of(spec.pipeline(), jars);
    List<Path> withFlink = spec.pipeline().ownJars(jars);
    List<Path> own = spec.pipeline().jobJars(withFlink);
    Sandbox sandbox =
        loaded != null ? loaded : Sandboxes.open(spec.pipeline(), own, engines).ofUser(jars);
    Writers writers = new Writers(spec, files);
    try {
      if (spec.pipeline().previous() != null) {
        Sandboxes.addPreviousRelease(
            sandbox, spec.pipeline(), jars.subList(withFlink.size(), jars.size()), engines);
      }
      List<String> description = new ArrayList<>();
      EngineProvider hosts =
          spec.pipeline().formerTerms() == null
              ? engines
              : OneRelease.own(engines, spec.pipeline());
      Harness harness = new Harness(Commit.of(spec, hosts, sandbox), own, description, writers);
      writers.open(spec, files);
      description.addAll(harness.check());
      description.addAll(writers.describe(spec));
      description.addAll(ContractTerms.describe(harness.spec().contract()));
      description.add(sandbox.describe());
      return harness;
    } catch (RuntimeException | Error e) {
      try (sandbox;
          writers) {
        Sandboxes.refuseIfBadInput(sandbox, e);
        throw e;
      }
    }
  }

  /** Reads a job's graph for a starter spec, without asking whether it can be run. */
  public static JobSketch sketch(Spec spec, List<Path> jars, List<JobSketch.Sample> samples) {
    PipelineSpec pipeline = spec.pipeline();
    EngineProvider engines = Engines.of(pipeline, jars);
    // There is no spec yet that could keep a stamp, and the draft's own trials will ask for that.
    Sandbox sandbox =
        Sandboxes.open(pipeline, pipeline.jobJars(jars), engines).ofUser(jars).hiding(Stamps.NONE);
    try {
      return sandbox.runTrial(
          0,
          () -> EngineProvider.SUBMITTED_AT_EPOCH_MILLIS,
          userCode -> engines.sketch(spec, samples, userCode));
    } catch (RuntimeException | Error e) {
      Sandboxes.refuseIfBadInput(sandbox, e);
      throw e;
    } finally {
      sandbox.close();
    }
  }

  private List<String> check() {
    Spec spec = writers.asFarAsKnown(commit.spec());
    Sandbox sandbox = commit.sandbox();
    EngineProvider engines = commit.engines();
    sandbox.use(Machines.plain(spec));
    return sandbox.runTrial(
        0,
        () -> EngineProvider.SUBMITTED_AT_EPOCH_MILLIS,
        userCode -> {
          // The ids in workload.only are another seed's, and this one need not have them.
          commit.scenarios().only(List.of()).create(0, userCode);
          commit.scenarios().requireRepeatableEvents(userCode);
          List<String> lines = new ArrayList<>();
          Runnable building =
              () -> {
                try (Engine engine = engines.create(spec, userCode, 0, Instructions.NONE)) {
                  lookBacks = LookBacks.of(engine.startingTimes());
                  lines.addAll(engines.describe(spec, engine));
                }
              };
          ownQueries = OwnQueries.of(spec, ParsedSql.during(building));
          trusted =
              TrustedSinks.of(
                  spec,
                  other -> {
                    // A main method need not be fit to run twice in one process.
                    sandbox.restarted(1);
                    try (Engine engine = engines.create(other, userCode, 0, Instructions.NONE)) {
                      return engines.describe(other, engine);
                    }
                  });
          lines.addAll(trusted.describe());
          return lines;
        });
  }

  public Spec spec() {
    return commit.spec();
  }

  /** The same code under another spec, as when a failing trial is cut down. Close only one. */
  public Harness withSpec(Spec other) {
    Optional<Harness> upstream = jobCalled(other.pipeline().name());
    if (upstream.isPresent()) {
      return upstream.get().withSpec(other);
    }
    Harness harness = new Harness(commit.studying(other), jars, description, writers);
    harness.studies = true;
    harness.trusted = trusted;
    harness.lookBacks = lookBacks;
    // A spec that is made from a failure already has the span that its seed drew.
    harness.rehearsal = harness.spec().equals(spec()) ? rehearsal : Rehearsal.NONE;
    harness.scenes = harness.spec().equals(spec()) ? scenes : null;
    return harness;
  }

  /** By their names, the mutants of the contract's formulas and queries. */
  public Map<String, Contract> mutants(Progress progress) {
    Contract right = spec().contract();
    Mutants all =
        right.basis() == Contract.Basis.FAULT_FREE
            ? commit.queries().mutants(spec(), progress::step)
            : sandbox()
                .runTrial(0, () -> 0, code -> new RuleMutants(right, code, Sandbox::tamedCopy));
    Map<String, Contract> byName = new LinkedHashMap<>();
    List<String> names = all.names();
    for (int mutant = 0; mutant < names.size(); mutant++) {
      if (!all.contractOf(mutant).equals(right)) {
        byName.putIfAbsent(names.get(mutant), all.contractOf(mutant));
      }
    }
    return byName;
  }

  /** Where the job's code runs. */
  public Sandbox sandbox() {
    return commit.sandbox();
  }

  Scenes newScenes() {
    return new Scenes(
        commit, (staged, progress, shown) -> judge(staged, false, 0, progress, shown));
  }

  boolean studies() {
    return studies;
  }

  boolean playsScenes() {
    return scenes != null;
  }

  GeneratedTwin twin() {
    if (twin == null) {
      twin = new GeneratedTwin(this);
    }
    return twin;
  }

  private Optional<Harness> jobCalled(String name) {
    return writers.all().filter(job -> job.spec().pipeline().name().equals(name)).findFirst();
  }

  /**
   * Runs one trial. Whatever the pipeline does, the result is a verdict.
   *
   * @throws MachineFailure if the machine is at fault
   */
  public Verdict run(long seed, Progress progress) {
    return run(seed, progress, Recording.NOTHING);
  }

  /** Runs one trial, and shows all of it to a recording. */
  public Verdict run(long seed, Progress progress, Recording recording) {
    return DepthWatch.retrying(
        () ->
            spec().logs() == null
                ? runAlone(commit, seed, progress, recording)
                : inAChain(seed, chain -> chain.run(this, progress, recording)),
        () -> {
          recording.forget();
          progress.show(Optional.empty());
        });
  }

  private <T> T inAChain(long seed, Function<ChainTrial, T> work) {
    try (ChainTrial fresh = new ChainTrial(seed)) {
      if (!studies) {
        writers.endStudy();
      }
      return work.apply(studies ? writers.study(seed) : fresh);
    } catch (UncheckedIOException e) {
      throw Feeding.noRoom(e);
    }
  }

  Executor executor(Commit reading, long seed, Progress progress) {
    return new Executor(
        reading, seed, progress, lookBacks.millis(commit, seed, progress), ownQueries);
  }

  /**
   * This job's own trial.
   *
   * @param reading its commit, with this seed's logs if it reads any
   */
  Verdict runAlone(Commit reading, long seed, Progress progress, Recording recording) {
    return runAlone(reading, spec().logs() == null, seed, progress, recording);
  }

  /**
   * @param withDigits whether its records can be given digits below a millisecond
   */
  Verdict runAlone(
      Commit reading, boolean withDigits, long seed, Progress progress, Recording recording) {
    OldGeneration.tidy();
    Optional<Ending> cutShort = rehearsed(progress);
    if (cutShort.isPresent()) {
      return Verdict.inconclusive(seed, cutShort.get());
    }
    FormerTerms former = reading.spec().pipeline().formerTerms();
    Verdict verdict =
        former == null
            ? judge(reading, withDigits, seed, progress, recording)
            : new Succession(
                    reading,
                    former,
                    progress,
                    (hosted, shown) -> judge(hosted, withDigits, seed, progress, shown))
                .run(new BareRestore(executor(reading, seed, progress), former), recording);
    verdict = timelines.review(verdict, executor(reading, seed, progress));
    verdict = scenes == null ? verdict : scenes.after(verdict, progress, recording);
    verdict = HostsBugs.review(WeakSinks.review(verdict));
    if (!studies && UnstatedValues.areComparedAfter(verdict)) {
      unstated = unstated == null ? new UnstatedValues(this) : unstated;
      verdict = unstated.review(verdict, progress);
    }
    return studies
        ? verdict
        : CopiedIds.weigh(
            verdict, spec(), other -> progress.aside(() -> withSpec(other).run(seed, progress)));
  }

  /** Does ahead of time what the first trial would begin with. Empty unless that was cut short. */
  public Optional<Ending> rehearse(Progress progress) {
    return DepthWatch.retrying(() -> rehearsed(progress), () -> {});
  }

  private Optional<Ending> rehearsed(Progress progress) {
    if (rehearsal == null && Rehearsal.suits(spec())) {
      Observations seen = executor(commit, 0, progress).of(Rehearsal.PLAN, Recording.NOTHING);
      Verdict end = seen.verdict();
      if (!end.ending().repeatable()) {
        return Optional.of(new Ending(end.ending(), String.valueOf(end.reason())));
      }
      rehearsal = Rehearsal.of(spec(), seen);
    }
    return Optional.empty();
  }

  private Verdict judge(
      Commit reading, boolean withDigits, long seed, Progress progress, Recording recording) {
    Executor executor = executor(reading, seed, progress);
    Decision.Terms terms =
        new Decision.Terms(
            reading.spec(),
            seed,
            Objects.requireNonNullElse(rehearsal, Rehearsal.NONE),
            trusted,
            copiesTimes && withDigits,
            plan -> executor.oneOfEachKind(plan).isPresent());
    Trial trial = new Trial(terms, executor);
    Verdict own = unlessEventsVary(ClockChange.namedIn(trial.run(recording), executor), progress);
    return own.outcome() != Outcome.FAIL || studies || reading.spec().isACase()
        ? own
        : progress.after(own, () -> trial.goOnPast(own));
  }

  /** The job is not to blame if the oracle was shown other events than it was. */
  private Verdict unlessEventsVary(Step.End end, Progress progress) {
    Verdict verdict = end.verdict();
    if (verdict.outcome() != Outcome.FAIL
        || !verdict.ending().ranToEnd()
        || !commit.scenarios().hasOwnEvents()
        || spec().workload().cutDown()) {
      return verdict;
    }
    Scenarios events = commit.scenariosOf(end.source());
    String why =
        commit
            .sandbox()
            .runTrial(
                verdict.seed(),
                progress.steps::incrementAndGet,
                userCode ->
                    events.whyEventsVary(
                        verdict.seed(), userCode, Integer.MAX_VALUE, progress::step));
    return why == null
        ? verdict
        : Verdict.inconclusive(verdict.seed(), new Ending(Ending.Kind.UNDECIDED, why));
  }

  /** Runs one trial, and writes its verdict, trace, inputs and outputs into a folder. */
  public Verdict record(long seed, Path folder, Progress progress) {
    return record(seed, folder, progress, null);
  }

  /** The same, and shows the job's log to a reader. */
  public Verdict record(long seed, Path folder, Progress progress, Recording.@Nullable Log log) {
    Verdict verdict = recordLast(seed, folder, progress, log);
    // The files must be those of the trial that the verdict has its digests from.
    for (Harness job : writers.jobs) {
      Path its =
          folder
              .resolve("upstream")
              .resolve(job.spec().pipeline().name().replaceAll("[^\\w-]", "_"));
      Verdict own = job.record(seed, its, progress);
      if (own.traceSha256() != null && own.traceSha256().equals(verdict.traceSha256())) {
        FolderRecording.copyAllButTheVerdict(its, folder);
      }
    }
    return verdict;
  }

  private Verdict recordLast(
      long seed, Path folder, Progress progress, Recording.@Nullable Log log) {
    try (FolderRecording recording = new FolderRecording(spec(), folder, log)) {
      Verdict verdict = run(seed, progress, recording);
      recording.writeVerdict(verdict);
      return verdict;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to " + folder, e);
    }
  }

  /** The hazards that apply to the job. Some show only once it runs, so this runs one trial. */
  public List<Hazard> hazards(long seed, Progress progress) {
    return survey(seed, progress).hazards();
  }

  /** A trial's verdict, with those hazards. */
  public record Survey(Verdict verdict, List<Hazard> hazards) {}

  public Survey survey(long seed, Progress progress) {
    List<Hazards> reported = new ArrayList<>();
    Verdict verdict =
        run(
            seed,
            progress,
            new Recording() {
              @Override
              public void hazards(Hazards hazards) {
                reported.add(hazards);
              }
            });
    return new Survey(
        verdict, reported.stream().flatMap(hazards -> hazards.all().stream()).distinct().toList());
  }

  /** The faults that a seed plans. Pinned in a spec whose search is off, they strike the same. */
  public List<Fault> plan(long seed) {
    Commit reading =
        spec().logs() == null
            ? commit
            : DepthWatch.retrying(
                () -> inAChain(seed, chain -> chain.commitOf(this, new Progress())), () -> {});
    Spec spec = reading.spec();
    Spec built = TrustedSinks.doubting(spec, trusted.runnable());
    commit.sandbox().use(Machines.of(spec, seed));
    return commit
        .sandbox()
        .runTrial(
            seed,
            () -> EngineProvider.SUBMITTED_AT_EPOCH_MILLIS,
            userCode -> {
              Workload workload = reading.scenarios().create(seed, userCode).workload();
              try (Engine engine =
                  commit.engines().create(built, userCode, seed, Instructions.NONE)) {
                return Simulation.plan(spec, seed, engine, workload);
              }
            });
  }

  /** Which parts are real, which are replaced, and what the pipeline is held to. */
  public List<String> describe() {
    return List.copyOf(description);
  }

  @Override
  public void close() {
    writers.close();
    commit.sandbox().close();
  }
}
