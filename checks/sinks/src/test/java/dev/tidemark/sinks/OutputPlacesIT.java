package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Verdict;
import org.junit.jupiter.api.Test;

/** The topics, partitions and folders that a job names, which a trial replaces with its own. */
class OutputPlacesIT {
  private static final String COPY =
      "contract.outputs.copy.query=SELECT card, UNIX_MILLIS(`time`) AS `time`, cents FROM payments";
  private static final String BY_UID = "pipeline.bindings={first: relayed, second: copy}";
  private static final String OUT = "pipeline.bindings.payments-out=relayed";

  @Test
  void aPatternThatMatchesTheJobsOwnOutputIsRefused() {
    assertRefused("read its own rows", "pattern=payments.*", "to=payments-out", OUT);
    assertPasses("pattern=payments.*", "to=payments-out", OUT, "brokers=other:9092");
    assertPasses("pattern=payments|relayed", "to=payments-out", OUT);
  }

  @Test
  void ifOnlyItsRecordsNameThatTopic_theTrialIsInconclusive() {
    try (Job job =
        Job.open("relay", "pattern=payments.*", "to=payments-out", OUT, "partitions=3")) {
      job.assertInconclusive("read its own rows");
    }
  }

  @Test
  void anOutputThatIsBoundToATopicIsNoLongerOneItself() {
    assertPasses("partitions=3", OUT, "to=payments-out");
    assertPasses("partitions=3", OUT, "pipeline.bindings.relayed=relayed");
    try (Job job = Job.open("relay", "partitions=3", OUT)) {
      job.assertInconclusive("binds that output to \"payments-out\"");
    }
  }

  @Test
  void sinksThatShareTheirSettingsKeepTheirOwnOutputs() {
    assertPasses("to=one", "second=other", COPY, BY_UID);
  }

  @Test
  void twoOutputsInOneTopicAreRefused() {
    assertRefused("both relayed and copy", "to=one", "second=one", COPY, BY_UID);
  }

  @Test
  void twoOutputsInOneFolderAreRefused_unlessTheInnerIsHidden() {
    assertRefused("sees the rows of both", "sink=folders", "second=hdfs://lake/rows/", COPY);
    assertRefused("sees the rows of both", "sink=folders", "second=hdfs://lake/rows/a/b", COPY);
    assertPasses("sink=folders", "second=hdfs://lake/rows/_copy", COPY);
    assertPasses("sink=folders", "second=hdfs://lake/rows-copy", COPY);
  }

  @Test
  void aPartitionThatTheJobNamesIsTakenToExist() {
    try (Job job = Job.open("relay", "partitions=12")) {
      Verdict verdict = job.run(1);

      Job.assertPass(verdict);
      assertThat(verdict.scope().assumed())
          .anyMatch(line -> line.key().equals("partitions of relayed"));
    }
  }

  @Test
  void anUpgradeToAnotherFolderOrClusterDoesNotPass() {
    String folders =
        "pipeline.consumers={old: {to: 'hdfs://lake/%s'}, new: {to: 'hdfs://lake/%s'}}";
    try (Job job = Job.open("relay", "sink=folder", folders.formatted("rows", "rows-dev"))) {
      job.assertInconclusive("a reader of one folder misses some");
    }
    assertPasses("sink=folder", folders.formatted("rows/v=1", "rows/v=2"));

    String clusters = "pipeline.consumers={old: {}, new: {brokers: 'other:9092'}}";
    try (Job job = Job.open("relay", clusters, "faults.search=none")) {
      job.assertInconclusive("on different brokers");
    }
    assertPasses(clusters, "assume.settings=[bootstrap.servers]");
  }

  @Test
  void aFoldersNameIsAColumnOfItsRows() {
    String query =
        "contract.outputs.relayed.query=SELECT card, UNIX_MILLIS(`time`) AS `time`, cents, 'de' AS land FROM payments";
    assertPasses("sink=buckets", "how=de", query);
    try (Job job = Job.open("relay", "sink=buckets", "how=fr", query)) {
      assertThat(job.run(1).findings()).isNotEmpty();
    }
  }

  @Test
  void aMainMethodThatDiesOnceItsTopicExistsIsRefused() {
    assertRefused("TopicExistsException", "creates=relayed");
  }

  private static void assertRefused(String why, String... settings) {
    assertThatThrownBy(() -> Job.open("relay", settings).close())
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(why);
  }

  private static void assertPasses(String... settings) {
    try (Job job = Job.open("relay", settings)) {
      Job.assertPass(job.run(1));
    }
  }
}
