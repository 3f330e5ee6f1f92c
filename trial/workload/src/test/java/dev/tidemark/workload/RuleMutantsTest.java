package dev.tidemark.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.contract.EventGenerator;
import dev.tidemark.spec.Scene;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.formulas.Formulas;
import dev.tidemark.workload.aim.Evaluation;
import dev.tidemark.workload.aim.Events;
import dev.tidemark.workload.mutants.Programme;
import dev.tidemark.workload.mutants.RuleMutants;
import dev.tidemark.workload.mutants.SceneSearch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenes tell apart the mutants of formulas and of models. */
class RuleMutantsTest {
  private static final ClassLoader LOADER = RuleMutantsTest.class.getClassLoader();
  private static final String SPEC =
      """
      pipeline: {name: any, engine: flink, jars: none.jar, entry-point: none.None}
      workload: {events: 600, keys: 2, span: 2h}
      contract:
        inputs:
          o: {key: k, time: ts, fields: {v: long, qty: long 1..900, price: decimal 0.01..9.99}, watermarks: 5s}
      """;
  private static final String WINDOW =
      """
        window: {input: o, tumbling: 1m, late: dropped}
        outputs: {out: {fields: {k: key, start: window.start, n: "%s"}}}
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "abs(sum(v))",
        "sum(if(v >= 0 and v <= 500, v, 7))",
        "round_even(sum(qty * price), 1) as text",
        "greatest(max(qty) - min(qty), 12)"
      })
  void everyMutantOfAFormulaIsToldApart(String formula) {
    Programme programme = searched(WINDOW.formatted(formula));

    assertThat(programme.mutants()).hasSizeGreaterThan(1);
    assertThat(survivorsOf(programme)).isEmpty();
  }

  @Test
  void aRoundingThatOnlyAddsAZeroSurvives() {
    assertThat(survivorsOf(searched(WINDOW.formatted("round(sum(price), 2)"))))
        .contains("round(sum(price), 2) -> round(sum(price), 3) in n of out");
  }

  @Test
  void aMutantOfAnInputsFilterSeesTheEventsThatTheContractDrops() {
    Programme programme =
        searched(WINDOW.formatted("count()"), "contract.inputs.o.filter=qty > 450");

    assertThat(programme.mutants()).contains("qty > 450 -> qty >= 450 in the filter of o");
    assertThat(survivorsOf(programme)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "  model: %s\n  outputs: {out: {}}",
        "  stages: {out: {key: k, model: {class: %s, emits: {k: string, n: long}}}}\n  outputs: {rows: {from: out, fields: {k: k, n: n}}}"
      })
  void aShortTimerIsToldApartBesideALongOne(String contract) {
    Programme programme = searched(contract.formatted("com.example.models.TwoTimers"));

    assertThat(programme.mutants()).filteredOn(name -> name.startsWith("setTimer")).hasSize(2);
    assertThat(survivorsOf(programme)).noneMatch(name -> name.startsWith("setTimer"));
  }

  @Test
  void aFormulaAfterAModelHasMutants_andAnEndlessMutantCounts() {
    Programme programme =
        searched(
            """
              stages:
                digits: {key: k, model: {class: com.example.models.Digits, emits: {n: long}}}
                long-ones: {filter: n >= 2}
              outputs: {rows: {from: long-ones, fields: {n: n}}}
            """);

    assertThat(programme.mutants()).contains("n >= 2 -> n > 2 in the filter of long-ones");
    assertThat(survivorsOf(programme)).isEmpty();
  }

  @Test
  void aModelsLibrariesAndRegularExpressionsAreListedAsNotMeasured() {
    Programme programme = searched("  model: com.example.models.Borrowing\n  outputs: {out: {}}");

    assertThat(programme.notMeasured())
        .satisfiesExactly(
            first -> assertThat(first).startsWith("the regular expression in Borrowing.java:"),
            second ->
                assertThat(second)
                    .isEqualTo(
                        "what it.unimi.dsi.fastutil.HashCommon computes for Borrowing.java"));
  }

  /** It needs a key for each partition, and refuses the amount that a mutant needs. */
  public static final class Dealer implements EventGenerator {
    @Override
    public void generate(String input, Draft event) {
      int perPartition = event.keys() / 8;
      event.setKey(event.partition() * perPartition + (int) (event.offset() % perPartition));
      if (event.offset() == 0 && event.getLong("v") < 0) {
        throw new IllegalStateException("no account begins in debt");
      }
    }
  }

  @Test
  void aGeneratorKeepsTheSpecsKeys_andASceneThatItRefusesIsLeftOut() {
    Programme programme =
        searched(
            WINDOW.formatted("abs(sum(v)) + abs(sum(qty))"),
            "workload.keys=16",
            "workload.generator=" + Dealer.class.getName());

    assertThat(programme.scenes()).isNotEmpty().allMatch(each -> each.scene().keys() == 16);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aMutantThatIsSparedItsRunWouldHaveGivenTheSameRows(long seed) {
    Spec whole =
        specOf(
            """
              stages:
                once: {deduplicate-by: qty}
                same: {fields: {x: "if(qty > 100, qty, qty)", cents: "price * 100 * 0.01"}}
                other: {fields: {y: "if(x > 450, abs(v), least(x, 2000))"}, filter: y >= 0}
                sums: {key: k, window: {tumbling: 10m, late: dropped}, fields: {n: "sum(y) + max(x)", c: "min(cents)"}}
              outputs: {rows: {from: sums, fields: {n: "greatest(n, -1)", c: "c * 0.01"}}}
            """);
    Scene scene = Scene.of(whole, 48, 2, 1, true).drawn(seed, null);
    Spec spec = scene.appliedTo(whole);
    Events events = Scenarios.of(spec).eventsOf(scene, LOADER).orElseThrow().drafts();
    RuleMutants mutants = new RuleMutants(spec.contract(), LOADER, RuleMutants.Taming.NONE);
    List<String> right = new ArrayList<>();
    Evaluation.Records records = Objects.requireNonNull(run(spec.contract(), events, right));

    List<Contract> spared =
        IntStream.range(0, mutants.names().size())
            .mapToObj(mutants::contractOf)
            .filter(each -> new Evaluation(each, Formulas.of(each)).changesNoneOf(records))
            .toList();

    assertThat(spared).hasSizeBetween(3, mutants.names().size() - 3);
    for (Contract mutant : spared) {
      List<String> rows = new ArrayList<>();
      run(mutant, events, rows);
      assertThat(rows).isNotEmpty().isEqualTo(right);
    }
  }

  private static Evaluation.@Nullable Records run(
      Contract contract, Events events, List<String> rows) {
    return new Evaluation(contract, Formulas.of(contract))
        .run(
            events,
            (stage, arrivals) -> List.of(),
            (output, cells, values) ->
                rows.add(
                    Arrays.toString(values)
                        + cells.stream().map(cell -> cell.value().type()).toList()));
  }

  @Test
  void aSceneSurvivesItsCellAndAStoredSpec() {
    Spec spec = specOf(WINDOW.formatted("count()"));
    Scene scene =
        Scene.of(spec, 48, 2, 16, true).drawn(5, "o.a/b").withNullsIn(List.of("o.c,d", "o.e/f"));

    assertThat(Scene.in(List.of("size/1/1/1", scene.cell()))).contains(scene);
    assertThat(SpecJson.read(SpecJson.write(scene.appliedTo(spec))).workload().scene())
        .isEqualTo(scene);
  }

  private static Spec specOf(String contract, String... sets) {
    return SpecFile.parse(SPEC + contract, Path.of("."), List.of(sets));
  }

  private static Programme searched(String contract, String... sets) {
    Spec spec = specOf(contract, sets);
    return new SceneSearch(
            spec,
            Scenarios.of(spec)::withWorkloadOf,
            new RuleMutants(spec.contract(), LOADER, RuleMutants.Taming.NONE),
            SceneSearch.UserCode.in(LOADER),
            () -> {})
        .run();
  }

  private static List<String> survivorsOf(Programme programme) {
    return programme.survivorsOf(programme.scenes());
  }
}
