package dev.tidemark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.ScriptedJob.Fact;
import dev.tidemark.spec.faults.Role;
import dev.tidemark.taps.Step;
import dev.tidemark.taps.TaskTap;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join with two inputs, which has lost its watermark in a restore, as Flink's do. */
class RestoredJoinTest {
  private static final String SPEC =
      """
      workload: {events: 20, keys: 1, span: 1m, late: 0, too-late: 0, edges: never, inputs: {in: {partitions: 1}, side: {share: 50%%, partitions: 1}}}
      contract:
        inputs:
          in: {format: json, key: k, time: t, fields: {k: long 0..0, id: id}, watermarks: 5s}
          side: {format: json, key: k, time: t, fields: {n: id}, watermarks: 5s}
        stages: {pair: {from: in, key: k, join: {with: side, %s}}}
        outputs: {out: {fields: {id: id, n: partner.n}}}
      """;
  private static final String INTERVAL = "kind: interval, from: -1d, to: 1d";
  private static final int SIDE = 1;
  private static final int NEITHER = -1;
  private static final long HOUR_MILLIS = 3_600_000;

  /** The task of the join, beside the job's own, which takes no step. */
  private static final class Join {
    final ScriptedJob job;
    final List<Fact> records = new ArrayList<>();
    TaskTap task;
    private int checkpoints;

    Join(String terms) {
      job = new ScriptedJob(SPEC.formatted(terms), 1);
      task = start();
    }

    private TaskTap start() {
      TaskTap started = job.judge.taskStarted(new FakeTask("join", Role.JOIN, 0, 1));
      started.takesPartnersFrom(SIDE);
      return started;
    }

    void step(Step step, Fact event) {
      task.stepped(0, step, event.lineage(), event.time(), 0, null);
    }

    /** Takes the first input's records. Each input's watermark passes all, but an idle one's. */
    void takeRecordsAndRestart(int idleInput) {
      job.forEach(0, records::add);
      records.forEach(record -> step(Step.ARRIVED, record));
      long first = records.get(0).time();
      for (int input = 0; input < 2; input++) {
        task.watermarkIn(input, input == idleInput ? first - HOUR_MILLIS : first + HOUR_MILLIS);
        task.idleIn(input, input == idleInput);
      }
      task.snapshot(++checkpoints);
      job.checkpoint();
      job.restart();
      task = start();
    }

    void pairEachPartner() {
      job.forEach(
          1,
          partner -> {
            step(Step.PARTNER_ARRIVED, partner);
            for (Fact record : records) {
              long lineage = record.lineage() + partner.lineage();
              long time = Math.max(record.time(), partner.time());
              task.stepped(0, Step.EMITTED, lineage, time, 0, null);
              job.write(0, Map.of("id", record.get("id"), "n", partner.get("n")), lineage);
            }
          });
    }

    List<Finding> finish() {
      task.snapshot(++checkpoints);
      job.finish();
      return job.findings.list();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordThatIsOnTimeForAnIdleInputMayBePairedOrLate(boolean paired) {
    Join join = new Join(INTERVAL);
    join.takeRecordsAndRestart(SIDE);
    if (paired) {
      join.pairEachPartner();
    } else {
      join.job.forEach(1, partner -> join.step(Step.PARTNER_ARRIVED, partner));
    }

    assertThat(join.finish()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {NEITHER, 0})
  void oneThatIsLateForItsOwnInputMayNotBePaired(int idleInput) {
    Join join = new Join(INTERVAL);
    join.takeRecordsAndRestart(idleInput);
    join.pairEachPartner();

    assertThat(join.finish())
        .singleElement()
        .returns(FindingKind.WRONG_JOIN, Finding::kind)
        .extracting(Finding::message)
        .asString()
        .contains("was too late", "lost its watermark in a restore");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norTakenThoughItHasNoPartnerUnlessTheWatermarkIsGrantedBack(boolean granted) {
    Join join = new Join("kind: interval, from: -1d, to: -23h");
    join.takeRecordsAndRestart(NEITHER);
    if (granted) {
      join.task.mayRegainItsWatermark();
    }
    join.job.forEach(1, partner -> join.step(Step.PARTNER_ARRIVED, partner));

    assertThat(join.finish().stream().map(Finding::message))
        .hasSize(granted ? 0 : 1)
        .allMatch(message -> message.contains("was too late, but was taken"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAsOfJoinThatDropsLatePartnersTakesOneOnlyOfAnIdleInput(boolean idle) {
    Join join = new Join("kind: as-of, ties: last, drop-late-partners: true");
    join.takeRecordsAndRestart(idle ? SIDE : NEITHER);
    List<Fact> partners = new ArrayList<>();
    join.job.forEach(1, partners::add);
    partners.forEach(partner -> join.step(Step.PARTNER_ARRIVED, partner));
    for (Fact record : join.records) {
      Map<String, Object> row = new HashMap<>(Map.of("id", record.get("id")));
      row.put(
          "n",
          partners.stream()
              .filter(partner -> partner.time() <= record.time())
              .reduce((best, next) -> next.time() >= best.time() ? next : best)
              .map(partner -> partner.get("n"))
              .orElse(null));
      join.step(Step.EMITTED, record);
      join.job.write(0, row, record.lineage());
    }

    assertThat(join.finish().isEmpty()).as("%s", join.job.findings.list()).isEqualTo(idle);
  }
}
