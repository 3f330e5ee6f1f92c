package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Kafka's own clients and a stock broker refuse. */
class ClientSettingsIT {
  @ParameterizedTest
  @CsvSource({"compression.type, brotli", "delivery.timeout.ms, 1000", "linger.ms, -1"})
  void aProducerThatCannotBeMadeStopsTheJob(String name, String value) {
    try (Job job = Job.open("relay", "producer=" + name, "value=" + value)) {
      job.assertFailsWith("crash-loop");
    }
  }

  @Test
  void aConsumerThatCannotBeMadeIsRefused() {
    assertThatThrownBy(() -> Job.open("relay", "poll=0").close())
        .hasMessageContaining("max.poll.records");
  }

  @Test
  void recordsThatAreStampedOverAnHourAheadNeedASetting() {
    String setting = "message.timestamp.after.max.ms";
    try (Job job = Job.open("relay", "partitions=3", "ahead=3000000")) {
      Job.assertPass(job.run(1));
    }
    try (Job job = Job.open("relay", "partitions=3", "ahead=4000000")) {
      job.assertInconclusive(setting);
    }
    try (Job job =
        Job.open("relay", "partitions=3", "ahead=4000000", "assume.settings=[" + setting + "]")) {
      Job.assertPass(job.run(1));
    }
  }
}
