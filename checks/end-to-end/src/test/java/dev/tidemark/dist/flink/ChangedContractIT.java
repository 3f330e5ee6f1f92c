package dev.tidemark.dist.flink;

import static dev.tidemark.verdict.Outcome.FAIL;
import static dev.tidemark.verdict.Outcome.PASS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.FormerTerms;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.ContractWords;
import dev.tidemark.verdict.RestoreCells;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A commit follows a deployed release whose spec was another. */
class ChangedContractIT {
  private static final String AMOUNT = "contract.outputs.results.fields.amount=";
  private static final String DOUBLED = AMOUNT + "2 * sum(amount)";
  private static final String SKIP_UNCLAIMED =
      "pipeline.configuration.execution.state-recovery.ignore-unclaimed-state=true";
  private static final String[] RELAYING = {
    "contract.inputs.notes={key: key, time: time, fields: {amount: long 1..9}, watermarks: {disorder: 5s, idleness: 2m}}",
    "contract.outputs.copies={holds: unchecked}"
  };

  @TempDir Path folder;

  static Stream<Arguments> changes() {
    return Stream.of(
        Arguments.of("doubled", new String[] {DOUBLED}),
        Arguments.of("longer", new String[] {"contract.window.tumbling=2m"}),
        Arguments.of("relaying", RELAYING));
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aChangeOfContractPassesOnlyIfTheStateFits(String release, String[] sets) throws Exception {
    LoadedSpec first = load("first");

    assertUpgrades(run(first, load(release, sets)));
    assertFails(run(first, load(release + "-uid", sets)), "(uid \"minute\")");
  }

  @Test
  void rowsAreJudgedAcrossTheUpgradeHoweverTheContractIsSpelled() throws Exception {
    assertThat(run(load("first"), load("window-uid", SKIP_UNCLAIMED, AMOUNT + "0 + sum( amount )")))
        .anyMatch(verdict -> verdict.outcome() == FAIL);
  }

  @ParameterizedTest
  @CsvSource({
    "first, doubled-uid",
    "first, doubled-sink-uid",
    "map, doubled-renamed-map",
    "map, doubled"
  })
  void stateThatIsLeftBehindBarsAPassUntilTheSpecNamesIt(String deployed, String next)
      throws Exception {
    String line =
        run(load(deployed), load(next, SKIP_UNCLAIMED, DOUBLED)).stream()
            .filter(verdict -> verdict.outcome() != PASS)
            .flatMap(verdict -> String.valueOf(verdict.reason()).lines())
            .filter(each -> each.contains("unneeded-state: ["))
            .findFirst()
            .orElseThrow();

    assertUpgrades(
        run(
            load(deployed),
            load(next, SKIP_UNCLAIMED, DOUBLED, "assume." + line.strip().replaceFirst(": ", "="))));
  }

  @Test
  void aRemovedInputWhoseCodecIsGoneLeavesStateThatMustBeSkipped() throws Exception {
    String codec =
        "contract.inputs.notes.codec=dev.tidemark.dist.flink.jobs.ReleasedJob$Tally$Notes";
    LoadedSpec deployed = load("relaying-coded", RELAYING[0], RELAYING[1], codec);

    assertFails(run(deployed, load("first")), "holds state");
    assertUpgrades(
        run(
            deployed,
            load(
                "first",
                SKIP_UNCLAIMED,
                "assume.unneeded-state=[notes, copies, 'Sink Committer: copies']")));
  }

  @Test
  void releasesThatRefuseEachOthersRecordsLeaveTheUpgradeUndecided() throws Exception {
    String amounts = "contract.inputs.events.fields.amount=long ";

    assertThat(run(load("credits", amounts + "1..9"), load("debits", amounts + "-9..-1")))
        .as("expected to fail: releases-with-no-common-world")
        .noneMatch(ChangedContractIT::restored)
        .anyMatch(
            verdict -> String.valueOf(verdict.reason()).contains("the upgrade cannot be tested"));
  }

  @Test
  void theFixOfADeployedBugPassesAndANewBugFails() throws Exception {
    LoadedSpec right = load("first");
    LoadedSpec wrong = load("wrong");

    assertUpgrades(run(wrong, right));
    assertThat(run(right, wrong)).allMatch(verdict -> verdict.outcome() == FAIL);
    assertThat(run(wrong, wrong)).allMatch(verdict -> verdict.outcome() == FAIL);
  }

  @Test
  void theDeployedReleaseHasItsOwnParallelism() throws Exception {
    assertFails(run(load("chained"), load("chained", "pipeline.parallelism=2")), "(no uid)");
    assertUpgrades(run(load("first"), load("first", "pipeline.parallelism=2")));
  }

  @Test
  void theNewestConsumerIsNotUpgradedToTheOldest() throws Exception {
    LoadedSpec both =
        load(
            "map-by-option",
            "pipeline.consumers={old: {}, new: {map: true}}",
            "faults.exclude=[rollback]");

    assertUpgrades(run(both, both));
  }

  /** A commit doubles its sums, and so misreads those of the windows that it takes over. */
  static TimeRun doubled(Path folder, String... sets) throws Exception {
    Releases releases = new Releases(folder, "2.3");
    List<String> all = Stream.concat(Stream.of(DOUBLED), Stream.of(sets)).toList();
    return new TimeRun(
        run(
            SpecFile.load(releases.spec("first", false), List.of()),
            SpecFile.load(releases.spec("doubled", false), all)));
  }

  private static void assertUpgrades(List<Verdict> verdicts) {
    assertThat(verdicts)
        .allMatch(verdict -> verdict.outcome() == PASS)
        .anyMatch(ChangedContractIT::restored)
        .allMatch(verdict -> restored(verdict) != owesTheUpgrade(verdict));
  }

  private static void assertFails(List<Verdict> verdicts, String reason) {
    assertThat(verdicts)
        .anyMatch(
            verdict ->
                verdict.outcome() == FAIL && String.valueOf(verdict.reason()).contains(reason))
        .allMatch(verdict -> verdict.outcome() == FAIL || owesTheUpgrade(verdict))
        .noneMatch(verdict -> verdict.coverage().contains(ContractWords.FAULT_FREE));
  }

  private static boolean restored(Verdict verdict) {
    return verdict.coverage().contains(RestoreCells.UPGRADE_FROM_PREVIOUS);
  }

  private static boolean owesTheUpgrade(Verdict verdict) {
    return verdict.notChecked().stream()
        .anyMatch(gap -> gap.required() && gap.what().contains("previous release"));
  }

  private LoadedSpec load(String release, String... sets) throws Exception {
    return SpecFile.load(new Releases(folder, "2.3").spec(release, false), List.of(sets));
  }

  private static List<Verdict> run(LoadedSpec deployed, LoadedSpec next) {
    LoadedSpec both =
        next.after(FormerTerms.releaseOf(deployed.spec(), next.spec()), deployed.classPath());
    try (Harness harness = Harness.open(SpecJson.read(SpecJson.write(both.spec())), both.jars())) {
      return Examples.verdicts(harness, 11).toList();
    }
  }
}
