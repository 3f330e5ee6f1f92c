package dev.tidemark.faultsuite.check;

import static dev.tidemark.protocol.message.Receipt.Fate.AGREED;
import static dev.tidemark.protocol.message.Receipt.Fate.BESIDE;
import static dev.tidemark.protocol.message.Receipt.Fate.SAVED;
import static dev.tidemark.protocol.message.Receipt.Fate.UNCONFIRMED;
import static dev.tidemark.protocol.message.Receipt.Fate.UNWANTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.faultsuite.history.Event;
import dev.tidemark.faultsuite.history.Event.Condition;
import dev.tidemark.faultsuite.history.Event.Row;
import dev.tidemark.faultsuite.history.Execution;
import dev.tidemark.faultsuite.history.History;
import dev.tidemark.faultsuite.history.PhaseFile;
import dev.tidemark.faultsuite.history.Progress;
import dev.tidemark.faultsuite.history.Promise;
import dev.tidemark.faultsuite.history.Span;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.protocol.message.RunStatus.State;
import dev.tidemark.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** An honest history of one run of two seeds is doctored in one way for each rule. */
class CheckerTest {
  private static final Event.Ask ASK = new Event.Ask("label", 7, 1, 2, 0.5);
  private static final Execution ONE = new Execution(1, Outcome.PASS, 10, 100);
  private static final Execution ONE_AGAIN = new Execution(1, Outcome.PASS, 10, 101);
  private static final Execution ONE_DIFFERING = new Execution(1, Outcome.PASS, 11, 102);
  private static final Execution ONE_FAILING = new Execution(1, Outcome.FAIL, 12, 103);
  private static final Execution TWO = new Execution(2, Outcome.PASS, 20, 200);
  private static final Execution TWO_FAILING = new Execution(2, Outcome.FAIL, 22, 202);
  private static final Execution TWO_HANGING = new Execution(2, Outcome.INCONCLUSIVE, 21, 201);

  private static Map<String, Event> honest() {
    Map<String, Event> events = new LinkedHashMap<>();
    events.put("submit", new Event.Submitted(at(1), ASK, running(0), null));
    events.put("accept", new Event.Observed(at(1), running(0), false));
    events.put("one", report(2, "a", ONE, SAVED));
    events.put("read", new Event.Observed(at(3), running(1), false));
    events.put("list", listing(3, false, row(ONE)));
    events.put("recheck", report(4, "b", ONE_AGAIN, AGREED));
    events.put("two", report(5, "a", TWO, SAVED));
    events.put("last read", new Event.Observed(at(20), ended(Result.PASS, 2), true));
    events.put("last list", listing(21, true, row(ONE), row(TWO)));
    return events;
  }

  @Test
  void anHonestHistoryBreaksNoRuleAndSurvivesItsFile(@TempDir Path folder) throws IOException {
    List<Event> events = List.copyOf(honest().values());
    History.write(events, folder.resolve("history"));

    assertThat(History.read(folder.resolve("history"))).isEqualTo(events);
    assertThat(Checker.check(events)).isEmpty();
  }

  @Test
  void callsThatOverlapOrGoUnansweredMayHaveHappenedInAnyOrder() {
    Map<String, Event> events = honest();
    events.put("two", report(5, "a", TWO, null));
    events.put(
        "slow read",
        new Event.Observed(new Span(at(1).startMicros(), at(9).endMicros()), running(0), false));
    events.put("never landed", report(6, "b", ONE_FAILING, null));

    assertThat(Checker.check(List.copyOf(events.values()))).isEmpty();
  }

  @Test
  void aFindingWaitsOnlyUntilThreeWorkersAgreeWhileItsRunGoesOn() {
    Event stillRunning = read(5, running(1));
    Event first = withheld(2, "a", TWO_FAILING, true, false);
    Event second = withheld(3, "b", TWO_FAILING, true, false);
    Event third = withheld(4, "c", TWO_FAILING, true, false);

    assertThat(brokenWith(stillRunning, first, second, third))
        .containsExactly("a finding on which three workers agree waits no longer");
    assertThat(brokenWith(stillRunning, first, second)).isEmpty();
    assertThat(brokenWith(first, second, third)).as("the run may have ended").isEmpty();
    assertThat(brokenWith(stillRunning, first, second, third, report(3, "d", TWO, UNCONFIRMED)))
        .as("it is disputed")
        .isEmpty();
  }

  @Test
  void onlyAnExceptionAProvisionalFindingAndWhatDisputesThatMayWait() {
    String rule = "a conclusive result needs no confirmation";
    Event pass = report(3, "b", TWO, UNCONFIRMED);
    Event thrown = withheld(2, "a", TWO_FAILING, true, true);

    assertThat(brokenWith(thrown)).isEmpty();
    assertThat(brokenWith(withheld(2, "a", TWO_FAILING, true, false), pass)).isEmpty();
    assertThat(brokenWith(withheld(2, "a", TWO_FAILING, false, false))).containsExactly(rule);
    assertThat(brokenWith(thrown, pass)).containsExactly(rule);
    assertThat(brokenWith(pass, withheld(4, "a", TWO_FAILING, true, false))).containsExactly(rule);
  }

  @Test
  void aRunHasAnotherSeedOnlyIfThatWasAskedForOrItsFailureWaited() {
    String rule = "a run has the seeds that were asked for";
    Progress withTwo =
        new Progress(
            "r2", "c", 7, 2, State.RUNNING, Result.RUNNING, 1, 0, 0, 0, 0, 0, 0, List.of(2L));
    Function<Long, Event> asking =
        extra ->
            new Event.Submitted(at(4), new Event.Ask("other", 7, 7, 1, 0, extra), withTwo, null);
    Event plain = new Event.Submitted(at(4), new Event.Ask("other", 7, 7, 1, 0), withTwo, null);
    Event waits = withheld(2, "a", TWO_FAILING, true, false);

    assertThat(brokenWith(asking.apply(2L))).isEmpty();
    assertThat(brokenWith(plain, waits)).isEmpty();
    assertThat(brokenWith(plain)).containsExactly(rule);
    assertThat(brokenWith(asking.apply(3L), waits)).containsExactly(rule);
    assertThat(brokenWith(plain, withheld(5, "a", TWO_FAILING, true, false))).containsExactly(rule);
    assertThat(brokenWith(plain, waits, report(3, "b", TWO_FAILING, SAVED))).contains(rule);
  }

  /** The rules that these break, in a run whose second seed has no verdict. */
  private static List<String> brokenWith(Event... more) {
    Map<String, Event> honest = honest();
    honest.remove("two");
    honest.put("last read", new Event.Observed(at(20), cancelled(), true));
    honest.put("last list", listing(21, true, row(ONE)));
    honest.put("cancel", new Event.Cancelled(at(3), "r1"));
    return Checker.check(Stream.concat(honest.values().stream(), Stream.of(more)).toList()).stream()
        .map(Violations.Broken::rule)
        .toList();
  }

  private static Progress cancelled() {
    return new Progress(
        "r1", "c", 1, 2, State.CANCELLED, Result.INCONCLUSIVE, 9, 1, 0, 0, 0, 1, 1, List.of());
  }

  private static Event withheld(
      int second, String worker, Execution execution, boolean provisional, boolean thrown) {
    return new Event.Reported(
        at(second),
        worker,
        "c",
        List.of(new Event.Sent(execution, worker.hashCode(), UNCONFIRMED, provisional, thrown)));
  }

  @Test
  void readsAloneShowACountThatFallsAndAVerdictThatChanges() {
    List<Event> events = new ArrayList<>(honest().values());
    events.removeIf(event -> event instanceof Event.Reported || event instanceof Event.Submitted);
    events.add(new Event.OnlyReads(at(0)));
    assertThat(Checker.check(events)).isEmpty();

    events.add(read(4, running(0)));
    events.add(listing(6, false, row(ONE_AGAIN), row(TWO)));
    events.add(listing(7, false, row(TWO)));

    assertThat(Checker.check(events))
        .map(Violations.Broken::rule)
        .contains(
            "a later read shows no less",
            "a saved verdict never changes",
            "a listing has all that was acknowledged before it");
  }

  @Test
  void aBackupMayLackOnlyWhatWasSavedAfterItBegan() {
    List<Event> original = List.copyOf(honest().values());
    long startMicros = at(4).startMicros();
    Event run = new Event.Observed(at(1), running(1), true);
    Function<Event, String> problem =
        listing -> BackupRules.problem(original, startMicros, List.of(run, listing));

    assertThat(problem.apply(listing(2, true, row(ONE)))).isNull();
    assertThat(problem.apply(listing(2, true, row(TWO)))).contains("was saved as");
    assertThat(problem.apply(listing(2, true, row(ONE_AGAIN)))).contains("was saved as");
    assertThat(problem.apply(listing(2, true, row(ONE), row(TWO_HANGING))))
        .contains("the original does not");
    assertThat(BackupRules.problem(original, startMicros, List.of())).contains("is missing");
  }

  @Test
  void phasesFromAFileAreJudgedOnTheHistorysClock(@TempDir Path folder) throws IOException {
    List<Event> events = List.of(new Event.Dated(new Span(1_000_000, 1_000_000), 101_000));
    Path file = Files.writeString(folder.resolve("phases"), "102 105.5 LEADER_LOST power cut\n");

    List<Event.Phase> phases = PhaseFile.read(file, events);

    assertThat(phases)
        .containsExactly(
            new Event.Phase(new Span(2_000_000, 5_500_000), Condition.LEADER_LOST, "power cut"));
    assertThat(Checker.check(List.copyOf(phases))).hasSize(1);
  }

  @TestFactory
  Stream<DynamicTest> aLostWriteIsCaught() {
    return Stream.of(
        breaks("a saved verdict is there at the end", "last list", listing(21, true, row(ONE))),
        breaks("a listing has all that was acknowledged before it", "list", listing(3, false)),
        breaks(
            "the verdict is the one that was acknowledged",
            "last list",
            listing(21, true, row(ONE_AGAIN), row(TWO))),
        breaks("an accepted run is there at the end", events -> events.remove("last read")),
        breaks("an accepted run is never unknown", "extra", new Event.Denied(at(6), "r1")),
        breaks(
            "a result for an accepted run is never turned away",
            "extra",
            report(6, "b", TWO, UNWANTED)),
        breaks(
            "a conclusive result needs no confirmation", "extra", report(6, "b", TWO, UNCONFIRMED)),
        breaks("a rerun that was shown stays", "list", listing(3, false, row(ONE, ONE_DIFFERING))),
        breaks("nothing is saved without a majority", "extra", phase(Condition.NO_MAJORITY, 4, 6)),
        breaks("jars", "extra", new Event.Examined(at(6), Promise.SAVED_IS_SAFE, "jars", "gone")));
  }

  @TestFactory
  Stream<DynamicTest> aSecondVerdictOrRunIsCaught() {
    Event.Ask rival = new Event.Ask("label", 8, 1, 2, 0.5);
    Progress otherRun =
        new Progress(
            "r2", "c", 1, 2, State.RUNNING, Result.RUNNING, 1, 0, 0, 0, 0, 0, 0, List.of());
    return Stream.of(
        breaks("a seed is saved once", "extra", report(6, "b", TWO, SAVED)),
        breaks(
            "a saved verdict never changes", "extra", listing(6, false, row(ONE_AGAIN), row(TWO))),
        breaks(
            "what is shown is what a worker sent", "list", listing(3, false, row(ONE), row(TWO))),
        breaks(
            "a run lists its own seeds, each once", "list", listing(3, false, row(ONE), row(ONE))),
        breaks("a rerun that disagrees is kept", "extra", report(6, "b", ONE_DIFFERING, BESIDE)),
        breaks(
            "a rerun that disagrees is kept",
            events -> {
              Execution[] manyOthers =
                  IntStream.range(30, 50)
                      .mapToObj(result -> new Execution(1, Outcome.PASS, result, result))
                      .toArray(Execution[]::new);
              events.put("extra", report(6, "b", ONE_DIFFERING, BESIDE));
              events.put("last list", listing(21, true, row(ONE, manyOthers), row(TWO)));
            }),
        breaks(
            "a receipt says truly whether a rerun agrees",
            "extra",
            report(6, "b", ONE_FAILING, AGREED)),
        breaks("a read counts no more seeds than were reported", "read", read(3, running(2))),
        breaks(
            "the counts are those of the saved verdicts",
            "last list",
            listing(21, true, row(ONE, ONE_DIFFERING), row(TWO))),
        breaks(
            "a label is bound to one content",
            "extra",
            new Event.Submitted(at(6), rival, running(0), null)),
        breaks(
            "only other content is refused",
            "extra",
            new Event.Submitted(at(6), ASK, null, ApiError.Code.CONFLICT)),
        breaks(
            "submitting again returns the same run",
            "extra",
            new Event.Submitted(at(6), ASK, otherRun, null)),
        breaks(
            "a run has the seeds that were asked for",
            "submit",
            new Event.Submitted(at(1), new Event.Ask("label", 7, 1, 3, 0.5), running(0), null)));
  }

  @TestFactory
  Stream<DynamicTest> aFalsePassIsCaught() {
    return Stream.of(
        breaks(
            "a run passes only with a saved pass for every seed",
            "read",
            read(3, ended(Result.PASS, 1))),
        breaks(
            "a run passes only after its rechecks", "recheck", report(4, "a", ONE_AGAIN, AGREED)),
        breaks(
            "no run passes after a disagreement was acknowledged",
            "extra",
            report(6, "b", ONE_DIFFERING, BESIDE)),
        breaks(
            "a run fails if and only if an execution did",
            "last list",
            listing(21, true, row(ONE, ONE_FAILING), row(TWO))),
        breaks(
            "one worker alone makes no trial inconclusive",
            events -> {
              events.put("two", report(5, "a", TWO_HANGING, SAVED));
              events.put("last list", listing(21, true, row(ONE), row(TWO_HANGING)));
            }));
  }

  @TestFactory
  Stream<DynamicTest> progressThatFallsOrStallsIsCaught() {
    Progress cancelled =
        new Progress(
            "r1", "c", 1, 2, State.CANCELLED, Result.INCONCLUSIVE, 2, 1, 0, 0, 0, 0, 0, List.of());
    Progress forked =
        new Progress(
            "r1", "c", 1, 2, State.RUNNING, Result.RUNNING, 2, 0, 1, 0, 0, 0, 0, List.of());
    return Stream.of(
        breaks("a later read shows no less", "extra", read(4, running(0))),
        breaks("all reads lie on one line of revisions", "extra", read(3, forked)),
        breaks("a read counts all that was acknowledged before it", "read", read(3, running(0))),
        breaks("a run stops early only when asked to", "read", read(3, cancelled)),
        breaks(
            "submitting after a cancel makes a new run",
            events -> {
              events.put("submit", new Event.Submitted(at(1), ASK, cancelled, null));
              events.put("extra", new Event.Submitted(at(2), ASK, cancelled, null));
            }),
        breaks(
            "saving resumes within 3000 ms of LEADER_LOST",
            "extra",
            phase(Condition.LEADER_LOST, 5, 9)),
        breaks(
            "saving resumes within 5000 ms of LEADER_SICK",
            "extra",
            phase(Condition.LEADER_SICK, 5, 11)),
        breaks(
            "saving resumes within 10000 ms of MAJORITY_BACK",
            "extra",
            phase(Condition.MAJORITY_BACK, 5, 16)));
  }

  private static DynamicTest breaks(String rule, String name, Event replacement) {
    return breaks(rule, events -> events.put(name, replacement));
  }

  private static DynamicTest breaks(String rule, Consumer<Map<String, Event>> doctor) {
    return DynamicTest.dynamicTest(
        rule,
        () -> {
          Map<String, Event> events = honest();
          doctor.accept(events);
          assertThat(Checker.check(List.copyOf(events.values())))
              .extracting(Violations.Broken::rule)
              .contains(rule);
        });
  }

  private static Span at(long second) {
    return new Span(second * 1_000_000, second * 1_000_000 + 10);
  }

  private static Event phase(Condition condition, int from, int to) {
    return new Event.Phase(new Span(at(from).startMicros(), at(to).endMicros()), condition, "test");
  }

  private static Progress running(int passed) {
    return new Progress(
        "r1",
        "c",
        1,
        2,
        State.RUNNING,
        Result.RUNNING,
        1 + passed,
        passed,
        0,
        0,
        0,
        0,
        0,
        List.of());
  }

  private static Progress ended(Result outcome, int passed) {
    return new Progress(
        "r1", "c", 1, 2, State.COMPLETE, outcome, 9, passed, 0, 0, 0, 1, 1, List.of());
  }

  private static Event read(int second, Progress progress) {
    return new Event.Observed(at(second), progress, false);
  }

  private static Event report(int second, String worker, Execution execution, Receipt.Fate fate) {
    return new Event.Reported(
        at(second),
        worker,
        "c",
        List.of(new Event.Sent(execution, worker.hashCode(), fate, false, false)));
  }

  private static Row row(Execution saved, Execution... beside) {
    return new Row(saved, List.of(beside));
  }

  private static Event listing(int second, boolean settled, Row... rows) {
    return new Event.Listed(at(second), "r1", List.of(rows), settled);
  }
}
