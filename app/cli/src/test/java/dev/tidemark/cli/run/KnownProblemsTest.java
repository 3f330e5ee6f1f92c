package dev.tidemark.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownProblemsTest {
  private static final String FILE =
      """
      problems:
        - {pipeline: risk, findings: [lost], output: alerts, owner: ops, note: Old, expires: 2029-06-30}
        - pipeline: risk
          findings: [duplicate, lost]
          output: alerts
          stage: totals
          owner: desk
          note: No transactions yet
          expires: 2030-01-31
      """;

  @TempDir Path folder;

  private KnownProblems read(String yaml) throws IOException {
    return KnownProblems.read(Files.writeString(folder.resolve("known.yaml"), yaml));
  }

  @ParameterizedTest
  @CsvSource({
    "risk, lost, alerts, totals, 2030-01-31, Known until 2030-01-31",
    "risk, lost, alerts, totals, 2030-02-01, EXPIRED on 2030-01-31",
    "risk, lost, alerts, other, 2029-06-30, Known until 2029-06-30",
    "risk, duplicate, alerts, other, 2029-01-01, NEW",
    "risk, phantom, alerts, totals, 2029-01-01, NEW",
    "risk, lost, late, totals, 2029-01-01, NEW",
    "risk, lost, , totals, 2029-01-01, NEW",
    "prices, lost, alerts, totals, 2029-01-01, NEW"
  })
  void anEntryCoversOnlyWhatItNamesUntilItExpires(
      String pipeline,
      String finding,
      @Nullable String output,
      String stage,
      LocalDate today,
      String start)
      throws IOException {
    var remark =
        read(FILE).about(new KnownProblem.Sign(pipeline, finding, output, stage), 2, today);

    assertThat(remark.text()).startsWith(start);
    assertThat(remark.news()).isEqualTo(!start.startsWith("Known"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "owner: desk | '' | problems.1: 'owner' is missing",
        "2030-01-31 | soon | must be a day",
        "duplicate | double | is no kind of finding",
        "stage: | step: | unknown key 'step'"
      })
  void aWrongEntryIsRefusedWithItsCause(String right, String wrong, String message) {
    assertThatThrownBy(() -> read(FILE.replace(right, wrong))).hasMessageContaining(message);
  }
}
