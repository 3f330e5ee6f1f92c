package dev.tidemark.flink.differences;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DifferenceTest {
  @ParameterizedTest
  @CsvSource({
    "FLINK_35886, 1.18, 1.20.5, true",
    "FLINK_35886, 1.19.1, 1.20.5, true",
    "FLINK_35886, 1.19.2, 1.20.5, false",
    "FLINK_35886, 1.20.0, 1.20.5, true",
    "FLINK_35886, 1.20, 1.20.5, false",
    "FLINK_35886, 1, 1.20.5, false",
    "FLINK_36549, 2.0, 2.3.0, true",
    "FLINK_40809, 2.2.2, 2.2.1, true",
    "FLINK_40809, 2.3.0, 2.2.1, false",
    "FLINK_40809, 2.10, 2.3.0, true",
    "FLINK_39966, 1.20.0, 1.20.5, false"
  })
  void aReleaseDiffersOnlyIfEveryPatchThatItsNameCoversDoes(
      Difference bug, String deployed, String host, boolean differs) {
    assertThat(OtherRelease.between(deployed, host).contains(bug)).isEqualTo(differs);
  }

  @ParameterizedTest
  @CsvSource({"1.20, true", "1.19, true", "1.18, false", "1.20.0, false", "1.20.1, false"})
  void aNameWithNoPatchAssumesTheFixesOfItsLaterPatches(String deployed, boolean assumed) {
    assertThat(OtherRelease.inSomePatches(deployed, "1.20.5").contains(Difference.FLINK_35886))
        .isEqualTo(assumed);
  }

  @Test
  void theManualHasEachDifference() throws IOException {
    String page = Files.readString(Path.of("../../../docs/flink-releases.md"));

    assertThat(Difference.values())
        .allSatisfy(each -> assertThat(page).contains("| " + each + " | It " + each.bug() + " |"));
  }
}
