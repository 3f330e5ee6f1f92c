package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Outcome;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IcebergDeletesIT {
  private static final String JARS = Job.jars(1, "1.20-1.11.0");
  private static final String TABLE =
      "pipeline.tables.relayed=CREATE TABLE cards.relayed (card string NOT NULL, cents bigint%s) USING iceberg";

  @ParameterizedTest
  @CsvSource({"id, PASS", "card, FAIL"})
  void aRepeatedCommitThatPutsEachRowBackChangesNothing(String key, Outcome outcome) {
    try (Job job =
        Job.open(
            "relay",
            JARS,
            "sink=lake",
            "how=" + key,
            TABLE.formatted(", id bigint NOT NULL"),
            "contract.inputs.payments.fields.id=id",
            "contract.outputs.relayed.query=SELECT card, cents, id FROM payments",
            "faults.pinned=[{kind: applied-after-death, point: in-commit, checkpoint: 3}]")) {
      assertThat(job.verdicts(2))
          .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(outcome));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"changelog", "changelog-v2"})
  void aChangelogPassesWithoutUpsertMode(String how) {
    try (Job job =
        Job.open(
            "relay",
            JARS,
            "sink=lake",
            "how=" + how,
            TABLE.formatted(""),
            "assume.fenced-store=true",
            "contract.outputs.relayed={guarantee: upsert, key: card, query: 'SELECT card, SUM(cents) AS cents FROM payments GROUP BY card'}")) {
      job.assertPassesAndReplays(1);
    }
  }
}
