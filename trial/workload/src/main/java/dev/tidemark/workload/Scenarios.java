package dev.tidemark.workload;

import dev.tidemark.spec.Scene;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.OpaqueField;
import dev.tidemark.spec.contract.Texts;
import dev.tidemark.spec.expression.BoundaryWatch;
import dev.tidemark.spec.formulas.RowFormula;
import dev.tidemark.spec.formulas.StreamRowFormula;
import dev.tidemark.spec.text.Mistake;
import dev.tidemark.spec.times.FineDigits;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Subject;
import dev.tidemark.workload.aim.ModelTexts;
import dev.tidemark.workload.aim.QuerySketch;
import dev.tidemark.workload.code.UserCode;
import dev.tidemark.workload.draw.KeyTable;
import dev.tidemark.workload.draw.Needs;
import dev.tidemark.workload.draw.Pairing;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.events.EventIds;
import dev.tidemark.workload.events.EventRun;
import dev.tidemark.workload.events.Lineage;
import dev.tidemark.workload.events.Workload;
import dev.tidemark.workload.format.Copies;
import dev.tidemark.workload.format.Formats;
import dev.tidemark.workload.format.Registry;
import dev.tidemark.workload.played.InputLogs;
import dev.tidemark.workload.played.LoggedWorkload;
import dev.tidemark.workload.played.PlayedLog;
import dev.tidemark.workload.producers.LogProducers;
import dev.tidemark.workload.producers.Producers;
import dev.tidemark.workload.producers.Upstream;
import dev.tidemark.workload.rows.CheckedRows;
import dev.tidemark.workload.rows.OpaqueCells;
import dev.tidemark.workload.rows.PredictedRows;
import dev.tidemark.workload.rows.RowShape;
import dev.tidemark.workload.rows.StreamRows;
import dev.tidemark.workload.rows.Totals;
import dev.tidemark.workload.rows.UnreadRows;
import dev.tidemark.workload.rows.WholeRows;
import dev.tidemark.workload.seeded.FormulaScope;
import dev.tidemark.workload.seeded.InputModel;
import dev.tidemark.workload.seeded.Model;
import dev.tidemark.workload.seeded.NeverCommitted;
import dev.tidemark.workload.seeded.SeededWorkload;
import dev.tidemark.workload.views.Excerpt;
import dev.tidemark.workload.views.Paces;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What all trials of one spec share: parsed schemas, compiled formulas and key tables. */
public final class Scenarios {
  /** A text may lead a model to a test for another, and so on. */
  private static final int MOST_NESTED_TEXTS = 6;

  private final Model model;
  private final @Nullable List<Long> only;

  private final Map<String, List<String>> copied;
  private final FineDigits.Kind fineDigits;
  private final InputLogs logs;

  private Scenarios(
      Model model,
      @Nullable List<Long> only,
      Map<String, List<String>> copied,
      FineDigits.Kind fineDigits,
      InputLogs logs) {
    this.logs = logs;
    this.fineDigits = fineDigits;
    this.copied = copied;
    this.model = model;
    this.only = only;
  }

  public static Scenarios of(Spec spec) {
    return of(spec, Map.of(), Map.of());
  }

  /**
   * @param copied by output, the fields that its query copies from opaque ones
   * @param sketches by output, its query as stages, at whose boundaries the events are aimed
   */
  public static Scenarios of(
      Spec spec, Map<String, List<String>> copied, Map<String, QuerySketch> sketches) {
    List<Needs> needs =
        new ArrayList<>(
            List.of(new Needs(Pairing.ofStages(spec.contract()), List.of(), List.of())));
    sketches.values().forEach(sketch -> needs.add(sketch.needs()));
    return of(spec, copied, sketches, Needs.allOf(needs));
  }

  private static Scenarios of(
      Spec spec, Map<String, List<String>> copied, Map<String, QuerySketch> sketches, Needs needs) {
    try {
      return new Scenarios(
          Model.of(spec, sketches, needs),
          spec.workload().only(),
          copied,
          FineDigits.Kind.NONE,
          InputLogs.NONE);
    } catch (Mistake mistake) {
      throw new BadInputException("the contract cannot be used: " + mistake.reason(), mistake);
    }
  }

  /** For a spec that differs in its workload alone. Nothing is aimed at its queries. */
  public Scenarios withWorkloadOf(Spec other) {
    return withWorkloadOf(other, Map.of());
  }

  public Scenarios withWorkloadOf(Spec other, Map<String, QuerySketch> sketches) {
    return of(other, copied, sketches, model.needs()).with(model.texts());
  }

  /** A field whose texts nobody stated also gets those that a model tests it for. */
  public Scenarios withTextsOfModels(ClassLoader userCode) {
    Scenarios known = this;
    for (int depth = 0; depth < MOST_NESTED_TEXTS; depth++) {
      ModelTexts found = known.textsOfModels(userCode);
      if (found.equals(known.model.texts())) {
        break;
      }
      known = known.with(found);
    }
    return known;
  }

  private Scenarios with(ModelTexts texts) {
    return new Scenarios(model.with(texts), only, copied, fineDigits, logs);
  }

  private ModelTexts textsOfModels(ClassLoader userCode) {
    UserCode user = new UserCode(model.spec(), userCode);
    Formats formats = formatsOf(0, user);
    SeededWorkload unaimed =
        new SeededWorkload(
            model.forSeed(0, formats.texts()), 0, 1, formats, user, new BoundaryWatch());
    return model
        .texts()
        .andThoseAskedOf(unaimed.forAiming(model), model.spec().contract(), model.aims(), userCode);
  }

  private Formats formatsOf(long seed, UserCode user) {
    Registry registry = new Registry(model.registry(), seed);
    Texts texts = new Texts(model.formulas().texts(), logs.strings(model.spec().contract()));
    return new Formats(texts, registry, user::codec, seed, false);
  }

  /** As if {@code workload.only} held these ids, which are {@link Workload#originalId}s. */
  public Scenarios only(List<Long> ids) {
    return new Scenarios(model, List.copyOf(ids), copied, fineDigits, logs);
  }

  /** The same events, in records whose times have {@link FineDigits}. */
  public Scenarios withFineDigits(FineDigits.Kind kind) {
    return new Scenarios(model, only, copied, kind, logs);
  }

  /**
   * With these in the place of some inputs. They must have {@linkplain InputLogs#settle settled}
   * the spec.
   */
  public Scenarios reading(InputLogs given) {
    return new Scenarios(model, only, copied, fineDigits, given);
  }

  /** With the silences that the logs have, which a comparison could not judge. */
  public Scenarios atTheLogsPace() {
    return reading(logs.playedAtOwnPace());
  }

  private RowShape withoutWindow(
      String name,
      Contract.Output output,
      Formats formats,
      Workload workload,
      BoundaryWatch watch) {
    StreamRowFormula formula = model.formulas().streamRows().get(name);
    if (formula != null) {
      return new StreamRows(
          name,
          output,
          formula,
          formats,
          new OpaqueCells(model.spec().contract(), name, formula.opaque(), formats, workload),
          watch);
    }
    Contract contract = model.spec().contract();
    if (contract.basis() == Contract.Basis.WINDOW || contract.basis() == Contract.Basis.STAGES) {
      return new UnreadRows();
    }
    Copies copies = new Copies(contract, output, copiesIn(name, output));
    return new WholeRows(formats.wholeReader(name, output, copies));
  }

  /** The fields of an output that copy opaque ones. */
  private Collection<String> copiesIn(String name, Contract.Output output) {
    RowFormula ofWindow = model.formulas().rows().get(name);
    StreamRowFormula ofStream = model.formulas().streamRows().get(name);
    if (ofWindow != null) {
      return ofWindow.opaque().keySet();
    }
    if (ofStream != null) {
      return ofStream.opaque().keySet();
    }
    return copied.containsKey(name)
        ? copied.get(name)
        : OpaqueField.copiedUnderModel(model.spec().contract(), output);
  }

  /** The outputs whose copies of opaque fields may have to keep {@link FineDigits}. */
  public List<String> outputsWithFineItems() {
    Contract contract = model.spec().contract();
    List<String> names = new ArrayList<>();
    contract
        .outputs()
        .forEach(
            (name, output) -> {
              if (!model.spec().pipeline().hasTable(name)
                  && Copies.mayHoldFineTimes(contract, output.wire(), copiesIn(name, output))) {
                names.add(name);
              }
            });
    return names;
  }

  /** The scenario of one trial. {@code userCode} loads the classes that the spec names. */
  public Scenario create(long trialSeed, ClassLoader userCode) {
    Scene scene = this.model.spec().workload().scene();
    long seed = scene == null ? trialSeed : scene.seed();
    Contract contract = this.model.spec().contract();
    UserCode user = new UserCode(this.model.spec(), userCode);
    Formats formats = formatsOf(seed, user);
    Texts texts = formats.texts();
    KeyTable keys = PlayedLog.newKeys(contract);
    @Nullable PlayedLog[] played = PlayedLog.allOf(contract, logs, texts, keys);
    boolean generated = logs.byInput().isEmpty();
    Model drawn = this.model.forSeed(seed, texts);
    Model model = generated ? drawn : drawn.beside(keys, logs.epochMillis(drawn.spec()));

    BoundaryWatch watch = new BoundaryWatch();
    SeededWorkload seeded = new SeededWorkload(model, seed, 0, formats, user, watch);
    Workload whole = generated ? seeded : withLogs(seeded, seed, played);
    Workload workload = only == null ? whole : new Excerpt(whole, model.inputs().size(), only);
    PredictedRows predicted = new PredictedRows();
    List<RowShape> exact = rows(model, formats, user, workload, watch, predicted);
    Producers producers = new Producers(model, formats, fineDigits, seeded.hasBadTimes);
    return new Scenario(
        workload,
        Upstream.of(
            model.spec(),
            seed,
            workload,
            played,
            variant ->
                new NeverCommitted(
                    model,
                    new SeededWorkload(model, seed, variant, formats, user, new BoundaryWatch()))),
        new Lineage(seed),
        generated ? producers : new LogProducers(producers, played),
        new Totals(model.formulas().totals(), watch),
        fineDigits != FineDigits.Kind.NONE
            ? rows(model, formats.inWholeMillis(), user, workload, watch, predicted)
            : exact,
        exact,
        predicted,
        user.model(whole, texts, seeded.aimed::watched),
        user.stages(model.formulas().graph(), texts, watch, seeded.aimed::watched),
        new FormulaScope(model, watch, seeded),
        user::restarted);
  }

  /**
   * The events that a trial of a scene would have. These must be the scenarios of one of its size.
   * It is empty if the user's generator or logic, which was written for the spec's size, throws.
   */
  public Optional<SceneEvents> eventsOf(Scene scene, ClassLoader userCode) {
    UserCode user = new UserCode(model.spec(), userCode);
    Formats formats = formatsOf(scene.seed(), user);
    Model drawn = model.playing(scene).forSeed(scene.seed(), formats.texts());
    SeededWorkload events =
        new SeededWorkload(drawn, scene.seed(), 0, formats, user, new BoundaryWatch());
    if (hasOwnEvents() && !canMakeAll(events)) {
      return Optional.empty();
    }
    if (model.spec().contract().basis() != Contract.Basis.MODEL) {
      events.dropFilters();
    }
    return Optional.of(
        new SceneEvents(drawn.spec(), events, events.forAiming(drawn), formats.texts()));
  }

  private boolean canMakeAll(Workload workload) {
    Event event = workload.newEvent();
    try {
      for (int input = 0; input < model.inputs().size(); input++) {
        for (int partition = 0; partition < workload.partitions(input); partition++) {
          for (int offset = 0; offset < workload.length(input, partition); offset++) {
            workload.load(EventIds.of(input, partition, offset), event);
          }
        }
      }
      return true;
    } catch (RuntimeException | AssertionError refused) {
      return false;
    }
  }

  private Workload withLogs(Workload seeded, long seed, @Nullable PlayedLog[] played) {
    Contract contract = model.spec().contract();
    Workload asWritten = new LoggedWorkload(model.spec(), seed, seeded, played);
    // A comparison can judge nothing that comes after a source has gone idle.
    return contract.basis() == Contract.Basis.FAULT_FREE && !logs.keepTheirPace()
        ? Paces.neverIdle(asWritten, contract)
        : asWritten;
  }

  private List<RowShape> rows(
      Model model,
      Formats formats,
      UserCode user,
      Workload workload,
      BoundaryWatch watch,
      PredictedRows predicted) {
    List<RowShape> rows = new ArrayList<>();
    for (Map.Entry<String, Contract.Output> output : model.spec().contract().outputs().entrySet()) {
      RowFormula formula = model.formulas().rows().get(output.getKey());
      rows.add(
          formula == null
              ? withoutWindow(output.getKey(), output.getValue(), formats, workload, watch)
              : new CheckedRows(
                  model,
                  output.getKey(),
                  formula,
                  formats,
                  user.logic(),
                  workload,
                  watch,
                  predicted));
    }
    return List.copyOf(rows);
  }

  /**
   * Makes the first events of each partition twice. The oracle makes every event again, so it would
   * blame the pipeline for a generator or logic that keeps state or draws its own random numbers.
   *
   * @throws BadInputException if they differ
   */
  public void requireRepeatableEvents(ClassLoader userCode) {
    String why = whyEventsVary(0, userCode, EventRun.MOST, () -> {});
    if (why != null) {
      throw new BadInputException(why);
    }
  }

  /** The subjects of the targets on which no log has a bearing. */
  public Set<Subject> targetsBesideLogs() {
    return FormulaScope.besideLogs(model);
  }

  /** The boundaries that would be targets if no log's records came to them. */
  public Set<Subject> boundariesBehindLogs() {
    return FormulaScope.behindLogs(model);
  }

  /** Whether the user's code has a hand in the events. */
  public boolean hasOwnEvents() {
    return model.hasOwnEvents();
  }

  /** Those of the contract's stages and queries. */
  public List<Pairing> pairings() {
    return model.needs().pairings();
  }

  /** Makes a seed's events twice, up to so many in each partition. Null if they are the same. */
  public @Nullable String whyEventsVary(
      long seed, ClassLoader userCode, int most, Runnable onStep) {
    if (!hasOwnEvents()) {
      return null;
    }
    Workload workload =
        new Scenarios(model, null, copied, FineDigits.Kind.NONE, logs)
            .create(seed, userCode)
            .workload();
    for (InputModel input : model.inputs()) {
      for (int partition = 0; partition < workload.partitions(input.index()); partition++) {
        int length = Math.min(most, workload.length(input.index(), partition));
        for (int offset = 0; offset < length; offset += EventRun.MOST) {
          onStep.run();
          String field =
              unrepeatableField(
                  workload,
                  input,
                  EventIds.of(input.index(), partition, offset),
                  Math.min(EventRun.MOST, length - offset));
          if (field != null) {
            return ("The spec's generator or logic gave '%s' of '%s' two values for one event. Each event"
                    + " is made many times, so they must keep no state, and take random numbers"
                    + " only from Draft.random.")
                .formatted(field, input.name());
          }
        }
      }
    }
    return null;
  }

  private static @Nullable String unrepeatableField(
      Workload workload, InputModel input, long firstId, int count) {
    EventRun first = new EventRun(workload.newEvent());
    EventRun again = new EventRun(workload.newEvent());
    try {
      workload.load(firstId, count, first);
      workload.load(firstId, count, again);
    } catch (RuntimeException | AssertionError | LinkageError leftToTheTrials) {
      return null;
    }
    return IntStream.range(0, input.input().fields().size())
        .filter(slot -> !Arrays.equals(first.values[slot], again.values[slot]))
        .mapToObj(slot -> input.input().fields().get(slot).name())
        .findFirst()
        .orElse(null);
  }
}
