package dev.tidemark.flink.jdbc.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.determinism.runtime.ClientFiles;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.postgresql.Driver;

class DriverCallsTest {
  @AfterEach
  void endMain() {
    ClientFiles.unmount();
  }

  @Test
  void betweenSteps_theDriverIsKeptFromTheNetwork() {
    Properties settings = new Properties();
    settings.setProperty("PGHOST", "settings");

    assertThat(new DriverCalls().connects(settings, Driver.class))
        .containsEntry("socketFactory", DriverCalls.class.getName());
  }

  @Test
  void inMain_theDriverIsNotLedToTheTrialsDatabase() {
    ClientFiles.mount();
    Properties settings = new Properties();
    settings.setProperty("PGHOST", "settings");
    settings.setProperty("user", "reader");

    assertThat(new DriverCalls().connects(settings, Driver.class))
        .containsEntry("PGHOST", "settings")
        .doesNotContainKey("socketFactory");
  }
}
