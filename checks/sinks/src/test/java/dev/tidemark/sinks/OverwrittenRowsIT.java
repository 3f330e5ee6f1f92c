package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An output that owes every row, in a table whose key is meant to take only repeats. */
class OverwrittenRowsIT {
  private static final String CALM = "faults.search=none";
  private static final String TABLE =
      "pipeline.tables.relayed=CREATE TABLE relayed (id text PRIMARY KEY, card text, time bigint, cents bigint, written bigint)";
  private static final String KILL =
      "faults.pinned=[{kind: kill, point: commit-gap, role: source, checkpoint: 3}]";

  private static Job open(String id, String... faults) {
    List<String> settings = new ArrayList<>(List.of(faults));
    settings.addAll(
        List.of(
            "sink=keyed",
            "how=" + id,
            "contract.outputs.relayed={guarantee: at-least-once, fields: {id: ignored, written: ignored}}",
            TABLE));
    return Job.open("relay", settings.toArray(String[]::new));
  }

  @Test
  void anIdThatOnlyRepeatsSharePasses() {
    try (Job job = open("content")) {
      job.assertPassesAndReplays(12);
    }
  }

  @Test
  void anIdThatOtherRowsShareLosesThem() {
    try (Job job = open("card", CALM)) {
      job.assertFailsWith("lost");
    }
  }

  @Test
  void evenIfTheyAreEqualInAllThatIsChecked() {
    String checked =
        "contract.outputs.relayed.fields={card: card, cents: cents, id: ignored, time: ignored, written: ignored}";
    String fewAmounts = "contract.inputs.payments.fields.cents=long 1..3";
    try (Job job = Job.open("filtered", "how=amount", checked, fewAmounts, CALM)) {
      job.assertFailsWith("lost");
    }
    try (Job job = Job.open("filtered", "how=content", checked)) {
      job.assertPassesAndReplays(8);
    }
  }

  @Test
  void andUnderAQuery() {
    try (Job job =
        Job.open(
            "relay",
            "sink=keyed",
            "how=amount",
            CALM,
            TABLE,
            "contract.inputs.payments.fields.cents=long 1..3",
            "contract.outputs.relayed={guarantee: at-least-once, query: 'SELECT card, cents FROM payments', fields: {id: ignored, time: ignored, written: ignored}}")) {
      job.assertFailsWith("lost");
    }
  }

  @Test
  void ifNoColumnIsRead_lineageTellsARepeatFromAnotherRow() {
    try (Job job = Job.open("filtered", "how=content")) {
      job.assertPassesAndReplays(8);
    }
    try (Job job = Job.open("filtered", "how=card", CALM)) {
      job.assertFailsWith("lost");
    }
  }

  @Test
  void soDoesACountThatARestartSetsBack() {
    try (Job job = open("count", CALM)) {
      assertThat(job.run(1).findings()).isEmpty();
    }
    try (Job job = open("count", CALM, KILL)) {
      job.assertFailsWith("lost");
    }
  }
}
