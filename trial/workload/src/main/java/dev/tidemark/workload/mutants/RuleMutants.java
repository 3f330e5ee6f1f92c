package dev.tidemark.workload.mutants;

import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.Texts;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.fields.Cell;
import dev.tidemark.spec.formulas.Formulas;
import dev.tidemark.spec.formulas.StatedFormula;
import dev.tidemark.spec.text.Mistake;
import dev.tidemark.workload.SceneEvents;
import dev.tidemark.workload.aim.Evaluation;
import dev.tidemark.workload.code.UserModel;
import dev.tidemark.workload.durations.Stated;
import dev.tidemark.workload.format.Boxing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The mutants of a contract's formulas and models: of a window, of stages, or of a whole job. */
public final class RuleMutants implements Mutants {
  /** Gives a copy of a user's class what the loader would have given the original. */
  public interface Taming {
    Taming NONE = (userCode, classFile) -> classFile;

    byte[] apply(ClassLoader userCode, byte[] classFile);
  }

  /**
   * @param modelMistake its number among the {@link ModelCopies}, or none
   */
  private record Mutant(String name, Formulas formulas, Contract contract, int modelMistake) {}

  /** How one evaluation has ended. */
  private sealed interface Result {}

  /**
   * @param records null under a model of the whole job
   */
  private record Written(
      Map<String, Rows> byOutput, long steps, Evaluation.@Nullable Records records)
      implements Result {}

  private enum Failure implements Result {
    /** A model has thrown or does not end, and a job that is like it would not pass either. */
    BROKEN,
    /** The rows are too many, or not the only ones that such a job could write. */
    UNCERTAIN
  }

  private static final long STEPS_PER_EVENT = 1_000;
  private static final long SPARE_STEPS = 20_000;

  /** A mutant of a model that takes so many times the model's steps is taken to be endless. */
  private static final long SLOWDOWN = 20;

  private final Contract contract;
  private final Mutant right;
  private final ClassLoader userCode;
  private final ModelCopies models;
  private final Map<Integer, ModelLoader> loaders = new HashMap<>();
  private final List<Pace> paces;
  private final List<Mutant> mutants;
  private final int mistakes;

  /**
   * @param userCode has the contract's models, and must stay valid during the whole search
   */
  public RuleMutants(Contract contract, ClassLoader userCode, Taming taming) {
    this.contract = contract;
    this.userCode = userCode;
    right = new Mutant("", Formulas.of(contract), contract, ModelCopies.NONE);
    List<String> types = List.copyOf(Stated.models(contract).values());
    models = new ModelCopies(types, userCode, taming);
    paces = types.isEmpty() ? List.of(Pace.PROMPT) : List.of(Pace.values());
    List<Supplier<Optional<Mutant>>> all = new ArrayList<>();
    if (contract.basis() != Contract.Basis.MODEL) {
      for (StatedFormula stated : StatedFormula.allIn(contract)) {
        FormulaMistakes.in(stated.formula()).forEach(each -> all.add(() -> planted(stated, each)));
      }
    }
    List<String> names = models.names();
    for (int number = 0; number < names.size(); number++) {
      Mutant mutant = new Mutant(names.get(number), right.formulas, contract, number);
      all.add(() -> Optional.of(mutant));
    }
    mistakes = all.size();
    mutants = Mutants.sampleOf(all).stream().flatMap(each -> each.get().stream()).toList();
  }

  /** It is empty if no spec could say that, as when a type no longer fits. */
  private Optional<Mutant> planted(StatedFormula in, FormulaMistakes.Mistake mistake) {
    Contract wrong = in.rewriting().apply(mistake.whole().text());
    String name = Mutants.nameOf(mistake.right().text(), mistake.wrong().text(), in.place());
    try {
      Formulas formulas = Formulas.of(wrong, new Texts(right.formulas.texts()));
      return Optional.of(new Mutant(name, formulas, wrong, ModelCopies.NONE));
    } catch (Mistake noContract) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> names() {
    return mutants.stream().map(Mutant::name).toList();
  }

  @Override
  public Contract contractOf(int mutant) {
    return mutants.get(mutant).contract;
  }

  @Override
  public List<String> notMeasured() {
    List<String> parts = new ArrayList<>();
    if (contract.basis() == Contract.Basis.MODEL) {
      StatedFormula.allIn(contract).stream()
          .filter(stated -> !FormulaMistakes.in(stated.formula()).isEmpty())
          .forEach(stated -> parts.add(stated.place() + ", beside a model of the whole job"));
    }
    if (contract.logic() != null) {
      parts.add("what " + contract.logic() + " computes");
    }
    parts.addAll(models.partsWithoutMutants());
    parts.addAll(Mutants.beyondTheSampleOf(mistakes));
    return parts;
  }

  @Override
  public Supplier<BitSet> toldApartBy(SceneEvents scene, BitSet asked) {
    BitSet told = (BitSet) asked.clone();
    long allowed = STEPS_PER_EVENT * scene.spec().workload().events() + SPARE_STEPS;
    for (Pace pace : paces) {
      if (!told.isEmpty() && resultOf(right, scene, pace, allowed) instanceof Written expected) {
        long enough = SLOWDOWN * expected.steps + SPARE_STEPS;
        for (int mutant : told.stream().toArray()) {
          Mutant own = mutants.get(mutant);
          told.set(
              mutant,
              !changesNoRecord(own, expected)
                  && differs(resultOf(own, scene, pace, enough), expected));
        }
      } else {
        told.clear();
      }
    }
    return () -> told;
  }

  /** Most mutants that are left after the first scenes are such, and each scene tries them all. */
  private static boolean changesNoRecord(Mutant mutant, Written expected) {
    return mutant.modelMistake == ModelCopies.NONE
        && expected.records != null
        && new Evaluation(mutant.contract, mutant.formulas).changesNoneOf(expected.records);
  }

  private static boolean differs(Result result, Written expected) {
    if (!(result instanceof Written written)) {
      return result == Failure.BROKEN;
    }
    return expected.byOutput.entrySet().stream()
        .anyMatch(
            output ->
                Objects.requireNonNull(written.byOutput.get(output.getKey()))
                    .differFrom(output.getValue(), output.getValue()));
  }

  private Result resultOf(Mutant mutant, SceneEvents scene, Pace pace, long mostSteps) {
    Map<String, Rows> byOutput = new HashMap<>();
    contract.outputs().entrySet().stream()
        .filter(output -> output.getValue().holds() != Contract.Holds.UNCHECKED)
        .forEach(output -> byOutput.put(output.getKey(), new Rows(output.getValue())));
    ModelLoader loader =
        loaders.computeIfAbsent(
            mutant.modelMistake, mistake -> new ModelLoader(models, mistake, userCode));
    loader.allow(mostSteps);
    ModelRun run = new ModelRun(scene, loader, pace);
    try {
      if (contract.basis() == Contract.Basis.MODEL) {
        run.ofTheJob((output, row) -> Objects.requireNonNull(byOutput.get(output)).add(row));
        return new Written(byOutput, loader.steps(), null);
      }
      Evaluation.Records records =
          new Evaluation(mutant.contract, mutant.formulas)
              .run(
                  scene.drafts(),
                  (stage, arrivals) ->
                      run.ofAStage(
                          scene.stages(
                              Objects.requireNonNull(mutant.formulas.graph()), loader::newModel),
                          stage,
                          arrivals),
                  (output, cells, values) ->
                      Optional.ofNullable(byOutput.get(output))
                          .ifPresent(rows -> rows.add(boxed(cells, values, scene.texts()))));
      return records == null ? Failure.UNCERTAIN : new Written(byOutput, loader.steps(), records);
    } catch (UserModel.Broken | ModelRun.Broken | ModelLoader.OutOfSteps thrown) {
      return Failure.BROKEN;
    } catch (Rows.TooMany | LinkageError | StackOverflowError unknown) {
      return Failure.UNCERTAIN;
    }
  }

  private static List<@Nullable Object> boxed(List<Cell> cells, long[] values, Texts texts) {
    List<@Nullable Object> row = new ArrayList<>();
    for (int place = 0; place < cells.size(); place++) {
      Type type = cells.get(place).value().type();
      if (cells.get(place).use() != Cell.Use.LOGIC) {
        row.add(type.numeric() ? Boxing.box(values[place], type, texts) : (Object) values[place]);
      }
    }
    return row;
  }
}
