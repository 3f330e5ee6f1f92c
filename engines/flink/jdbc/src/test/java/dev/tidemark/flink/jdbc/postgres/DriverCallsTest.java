package dev.tidemark.flink.jdbc.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.postgresql.Driver;

class DriverCallsTest {
  @Test
  void outsideATask_theDriverIsNotLedToTheTrialsDatabase() {
    Properties settings = new Properties();
    settings.setProperty("PGHOST", "settings");
    settings.setProperty("user", "reader");

    assertThat(new DriverCalls().connects(settings, Driver.class))
        .containsEntry("PGHOST", "settings")
        .doesNotContainKey("socketFactory");
  }
}
