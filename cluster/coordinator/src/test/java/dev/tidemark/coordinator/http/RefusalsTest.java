package dev.tidemark.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import org.junit.jupiter.api.Test;

class RefusalsTest {
  @Test
  void aHugeNameIsNotSentBack() {
    var refusal =
        new ApiException(
            ApiError.Code.NOT_FOUND, "Commit '" + "x".repeat(7_000_000) + "' has not run");
    String message = Refusals.of(refusal, "").message();
    assertThat(message.length()).isLessThan(10_000);
    assertThat(message).startsWith("Commit 'x").endsWith("x' has not run");
  }
}
