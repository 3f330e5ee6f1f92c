package dev.tidemark.coordinator.setup;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidemark.verdict.Names;

/** What a credential allows. None implies another. */
public enum Right {
  READ,
  SUBMIT,
  WORK,
  ADMINISTER,
  /** Scraping {@code /metrics}, which {@link #READ} allows too. */
  METRICS,
  /** Copying chunks between coordinators. Only a coordinator's certificate carries it. */
  REPLICATE;

  @JsonValue
  @Override
  public String toString() {
    return Names.of(this);
  }
}
