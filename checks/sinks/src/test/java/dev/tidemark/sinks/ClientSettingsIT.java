package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.verdict.Outcome;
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

  @ParameterizedTest
  @CsvSource({"3000000, false", "4000000, true"})
  void recordsThatAreStampedOverAnHourAheadNeedASetting(long millis, boolean needs) {
    try (Job job = Job.open("relay", "partitions=3", "ahead=" + millis)) {
      assertThat(job.run(1).scope().assumed().toString().contains("message.timestamp.after.max.ms"))
          .isEqualTo(needs);
    }
  }

  @Test
  void recordsThatAStockKafka4RefusesStillPass() {
    try (Job job = Job.open("relay", "partitions=3", "ahead=4000000")) {
      assertThat(job.run(1).outcome())
          .as("expected to fail: kafka-4-refuses-future-timestamps")
          .isEqualTo(Outcome.PASS);
    }
  }
}
