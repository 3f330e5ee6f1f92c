package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.RunnerMemory;
import dev.tidemark.worker.supervision.Slot;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldTrialsTest {
  private static final Subject SUBJECT = new Subject("{}", List.of());

  private final Launcher neverUsed =
      new Launcher(Path.of("."), Path.of("."), RunnerMemory.fixed(512), 10);
  private final TrialSlot slot = new RunnerSlot(new Slot(neverUsed));
  private final TrialSlot other = new RunnerSlot(new Slot(neverUsed));
  private final List<String> released = new ArrayList<>();
  private final Subjects source =
      new Subjects() {
        @Override
        public Subject fetch(String commit) {
          return SUBJECT;
        }

        @Override
        public void release(String commit) {
          released.add(commit);
        }
      };
  private HeldTrials held = new HeldTrials(new WorkerInfo("w", "1", 2));

  @Test
  void aCommitThatIsStillBeingFetchedHoldsNoOtherBack() {
    assertThat(held.add(Lease.of(List.of(trial("big", 1), trial("big", 2)))))
        .containsExactly("big");
    lease(trial("small", 3));

    assertThat(held.poll(slot).trial().id().seed()).isEqualTo(3);
    assertThat(held.poll(other)).isNull();
  }

  @Test
  void anUpcomingCommitIsFetchedOnceAndItsFirstTrialWaitsForNothing() {
    assertThat(held.expect(List.of("next"))).containsExactly("next");
    assertThat(held.expect(List.of("next"))).isEmpty();
    held.fetched("next", SUBJECT, source);

    assertThat(held.add(Lease.of(List.of(trial("next", 1))))).isEmpty();
    assertThat(held.poll(slot)).isNotNull();
  }

  @Test
  void aTrialIsLeftToAnIdleSlotThatIsWarmForIt() {
    lease(trial("a", 1));
    finishOne();
    assertThat(held.poll(slot)).isNull();
    lease(trial("a", 2), trial("a", 3));

    assertThat(held.poll(other)).isNull();
    assertThat(held.poll(slot)).isNotNull();
    assertThat(held.poll(other)).as("the warm slot is busy now").isNotNull();
  }

  @Test
  void noTrialWaitsForAWarmSlotThatAvoidsItOrHasOtherWork() throws InterruptedException {
    lease(trial("a", 2));
    finishOne();
    assertThat(held.poll(slot)).isNull();
    lease(recheckOf(slot));
    TrialId recheck = held.poll(other).trial().id();
    assertThat(recheck.seed()).isEqualTo(1);

    assertThat(held.take(slot, () -> true)).isNull();
    lease(trial("a", 3));
    assertThat(held.poll(new RunnerSlot(new Slot(neverUsed)))).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"a, false", "b, true"})
  void aDroppedTrialEndsOnlyARunnerThatIsStillOpeningItsCommit(String commit, boolean ends) {
    List<String> calls = new ArrayList<>();
    TrialSlot watched = noting(calls);
    lease(trial("a", 1));
    TrialId first = held.poll(watched).trial().id();
    held.finish(first, new Report.Result("a", Verdict.inconclusive(1, ""), 0, 0, null));
    lease(trial(commit, 2), trial("c", 3));
    held.drop(List.of(held.poll(watched).trial().id()));
    calls.clear();

    held.heartbeat();

    assertThat(calls).containsExactly(ends ? "interrupt" : "cancel");
  }

  @Test
  void aRecheckIsLeftToAnotherRunner() {
    lease(recheckOf(slot));

    assertThat(held.poll(slot)).isNull();
    assertThat(held.poll(other)).isNotNull();
  }

  @Test
  void aLoneSlotTakesTheRecheckOfItsOwnWorkLast() {
    held = new HeldTrials(new WorkerInfo("w", "1", 1));
    lease(recheckOf(slot), trial("a", 2));

    assertThat(held.poll(slot).trial().recheck()).isNull();
    assertThat(HeldTrials.avoids(held.poll(slot).trial(), slot)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"long,0", "a,500"})
  void aBacklogThatNeverEndsDoesNotPutThatOffForEver(String commit, int trialsBefore) {
    held = new HeldTrials(new WorkerInfo("w", "1", 1));
    lease(recheckOf(slot));

    for (int seed = 10; seed < 10 + trialsBefore; seed++) {
      lease(trial(commit, seed));
      assertThat(held.poll(slot).trial().recheck()).isNull();
    }
    lease(trial(commit, 9));

    assertThat(held.poll(slot).trial().recheck()).isNotNull();
  }

  @Test
  void aResultIsHeldAndSentAgainUntilItIsAcknowledged() throws InterruptedException {
    lease(trial("a", 1), trial("a", 2));
    finishOne();
    Report first = held.news();
    finishOne();
    assertThat(held.news().results()).hasSize(2);

    held.acknowledged(first);

    assertThat(held.news().results()).extracting(r -> r.verdict().seed()).containsExactly(2L);
    assertThat(held.heartbeat().waiting()).containsExactly(new TrialId("a", 2));
  }

  @Test
  void aTrialIsTriedAgainAfterAMachineFailureUnlessItWasDropped() {
    lease(trial("a", 1));
    assertThat(held.putBack(held.poll(slot).trial())).isTrue();
    Lease.Trial again = held.poll(slot).trial();

    held.drop(List.of(again.id()));

    assertThat(held.putBack(again)).isFalse();
    assertThat(held.poll(slot)).isNull();
  }

  @Test
  void aDisagreementIsReportedWhileItsTrialIsStillHeld() throws InterruptedException {
    lease(recheckOf(other));
    TrialId id = held.poll(slot).trial().id();
    var early =
        new Report.Result(
            "a", Verdict.inconclusive(id.seed(), ""), 0, 0, null, true, false, true, null);

    held.forewarn(early);
    Report report = held.news();
    held.acknowledged(report);

    assertThat(report.results()).containsExactly(early);
    assertThat(held.leaseRequest(0).holding()).containsExactly(id);
  }

  @Test
  void oldCommitsAreReleasedButNeverOneInUse() {
    lease(trial("long", 1));
    assertThat(held.poll(other)).isNotNull();
    for (int i = 0; i < 100; i++) {
      lease(trial("short-" + i, 1));
      finishOne();
    }

    assertThat(released).hasSize(93).doesNotContain("long", "short-99");
  }

  private void lease(Lease.Trial... trials) {
    held.add(Lease.of(List.of(trials))).forEach(commit -> held.fetched(commit, SUBJECT, source));
  }

  /** A slot that has made no step, and notes how it is told to stop. */
  private TrialSlot noting(List<String> calls) {
    return (TrialSlot)
        Proxy.newProxyInstance(
            TrialSlot.class.getClassLoader(),
            new Class<?>[] {TrialSlot.class},
            (proxy, method, arguments) -> {
              if (List.of("cancel", "interrupt").contains(method.getName())) {
                calls.add(method.getName());
                return null;
              }
              return method.invoke(slot, arguments);
            });
  }

  private void finishOne() {
    TrialId id = held.poll(slot).trial().id();
    held.finish(
        id, new Report.Result(id.commit(), Verdict.inconclusive(id.seed(), ""), 0, 0, null));
  }

  private static Lease.Trial trial(String commit, long seed) {
    return new Lease.Trial(new TrialId(commit, seed), null);
  }

  private static Lease.Trial recheckOf(TrialSlot slot) {
    return new Lease.Trial(new TrialId("a", 1), new Lease.Recheck(slot.process(), "t", "o"));
  }
}
