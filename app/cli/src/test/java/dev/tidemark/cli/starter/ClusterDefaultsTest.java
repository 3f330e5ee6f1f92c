package dev.tidemark.cli.starter;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ClusterDefaultsTest {
  @Test
  void theErrorOfAGuessComesAfterTheJobsOwn() {
    Deployment job = new Deployment(Path.of("."));
    job.guessedOptions.put("overrides.file", "file:///data/overrides.file");

    assertThat(ClusterDefaults.told(job, "Refused:\nREGION is not set", "Refused:\nno such file"))
        .containsSubsequence("REGION is not set", "made-up values for overrides.file", "no such");
    assertThat(ClusterDefaults.namesWhatItLacks("REGION is not set")).isFalse();
    assertThat(ClusterDefaults.namesWhatItLacks("No data for required key 'brokers'")).isTrue();
  }
}
