package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table owes equal rows as often as events that differ give them, however it is written. */
class EqualRowsIT {
  private static final String FIELDS =
      "contract.outputs.copies.fields={id: ignored, card: card, cents: cents}";
  private static final String FILTER = "contract.stages.copied={filter: cents > 0}";
  private static final String FROM = "contract.outputs.copies.from=copied";
  private static final String INSERT =
      "INSERT INTO spending VALUES (?, ?, ?, ?) ON CONFLICT (card, window_start, cents) DO ";
  private static final String NEW =
      "(VALUES (?, CAST(? AS timestamptz), ?, ?)) n(card, opened, payments, cents)";
  private static final String SAME =
      "s.card = n.card AND s.window_start = n.opened AND s.cents = n.cents";

  private static List<String> contract(String name) {
    return switch (name) {
      case "query" ->
          List.of(
              "contract.compare=fault-free",
              "contract.outputs.copies.query=SELECT card, cents FROM payments");
      case "stages" -> List.of(FILTER, FROM, FIELDS);
      case "unread" ->
          List.of(FILTER, "contract.outputs.copies={from: copied, guarantee: at-least-once}");
      default ->
          List.of(
              "join=yes",
              "workload.span=10m",
              // Just after a restore, Flink's interval join takes late records that it should drop.
              "workload.late=0%",
              "workload.too-late=0%",
              "workload.inputs.refunds.share=50%",
              "contract.inputs.refunds={key: card, time: time, fields: {cents: long 1..3}, watermarks: {disorder: 5s, idleness: 1m}}",
              "contract.stages.copied={from: payments, key: card, join: {with: refunds, kind: interval, from: -10s, to: 0s}}",
              FROM,
              FIELDS);
    };
  }

  private static Job open(String contract, String... more) {
    List<String> settings = new ArrayList<>(contract(contract));
    settings.addAll(List.of("workload.events=300", "workload.keys=3"));
    settings.addAll(List.of(more));
    return Job.open("copies", settings.toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({"query, 1", "stages, 20", "unread, 20", "join, 1"})
  void aKeyThatEqualRowsOfOtherEventsShareLosesThem(String contract, int batch) {
    try (Job job = open(contract, "id=amount", "batch=" + batch, "faults.search=none")) {
      Verdict verdict = job.run(1);

      assertThat(Job.has(verdict, "lost")).as("%s", verdict).isTrue();
      assertThat(verdict.findings().get(0).message()).contains("its key is too short");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "query, 1, update",
    "query, 20, nothing",
    "stages, 1, nothing",
    "stages, 20, update",
    "unread, 20, nothing",
    "join, 1, update"
  })
  void eventsThatAreEqualInEveryFieldMayShareARow(String contract, int batch, String conflict) {
    try (Job job = open(contract, "batch=" + batch, "conflict=" + conflict)) {
      List<Verdict> verdicts = job.verdicts(3).toList();

      assertThat(verdicts).allSatisfy(Job::assertPass);
      assertThat(verdicts)
          .anyMatch(each -> String.valueOf(each.contract()).contains("equal-events"));
      assertThat(job.run(1)).isEqualTo(verdicts.get(0));
    }
  }

  /** An update, or the replay after a restart, often has other events and the same sum. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT + "NOTHING",
        INSERT + "UPDATE SET payments = EXCLUDED.payments",
        "INSERT INTO spending SELECT * FROM "
            + NEW
            + " WHERE NOT EXISTS (SELECT 1 FROM spending s WHERE "
            + SAME
            + ")",
        "MERGE INTO spending s USING "
            + NEW
            + " ON "
            + SAME
            + " WHEN NOT MATCHED THEN INSERT VALUES (n.card, n.opened, n.payments, n.cents)"
      })
  void soMayTheEqualTotalsOfOneWindow(String statement) {
    try (Job job =
        Job.open(
            "jdbc",
            "statement=" + statement,
            "pipeline.tables.spending=CREATE TABLE spending (card text, window_start timestamptz, payments bigint, cents bigint, PRIMARY KEY (card, window_start, cents))",
            "workload.events=400",
            "workload.keys=3",
            "contract.inputs.payments.fields.cents=long 0..1",
            "contract.outputs.spending.guarantee=at-least-once",
            "contract.outputs.spending.fields.payments=ignored")) {
      assertThat(job.verdicts(4)).allSatisfy(Job::assertPass);
    }
  }

  /** Few rows are equal, and a restart from the beginning writes nearly all of them twice. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aRowThatWasRolledBackHidesNoLoss(int batch) {
    List<List<Long>> losses = new ArrayList<>();
    for (String faults :
        List.of("[]", "[{kind: kill, point: between-barriers, role: sink, checkpoint: 1}]")) {
      try (Job job =
          open(
              "stages",
              "id=amount",
              "batch=" + batch,
              "workload.events=60",
              "workload.edges=never",
              "contract.inputs.payments.fields.cents=long 1..100",
              "faults.checkpoints=1",
              "faults.search=none",
              "faults.pinned=" + faults)) {
        losses.add(
            job.verdicts(3)
                .map(each -> each.findings().stream().mapToLong(Finding::count).sum())
                .toList());
      }
    }

    assertThat(losses.get(1)).isEqualTo(losses.get(0)).anyMatch(count -> count > 0);
  }

  @Test
  void butAJobMayNotDropThemItself() {
    try (Job job =
        open("query", "distinct=yes", "faults.pinned=[{kind: kill, point: any-time, at: 30m}]")) {
      job.assertFailsWith("lost");
    }
  }

  @ParameterizedTest
  @CsvSource({"all, update, PASS", "distinct, update, FAIL", "distinct, nothing, FAIL"})
  void norOnTheWayToAnotherOutput(String spare, String conflict, Outcome outcome) {
    try (Job job =
        open(
            "query",
            "spare=" + spare,
            "conflict=" + conflict,
            "faults.search=none",
            "pipeline.tables.spare=CREATE TABLE spare (id text, card text, cents bigint)",
            "contract.outputs.spare={guarantee: at-least-once, query: 'SELECT card, cents FROM payments', fields: {id: ignored}}")) {
      Verdict verdict = job.run(1);

      assertThat(verdict.outcome()).as("%s", verdict).isEqualTo(outcome);
      assertThat(verdict.findings()).allMatch(each -> "spare".equals(each.output()));
    }
  }
}
