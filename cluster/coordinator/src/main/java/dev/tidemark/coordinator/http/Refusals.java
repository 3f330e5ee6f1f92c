package dev.tidemark.coordinator.http;

import dev.tidemark.consensus.LandmarkException;
import dev.tidemark.consensus.RefusedException;
import dev.tidemark.consensus.SilentNewcomerException;
import dev.tidemark.consensus.UnavailableException;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.verdict.BadInputException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;

/** What a caller is told of an action that failed. */
public final class Refusals {
  private static final int KEPT_AT_EACH_END = 4_000;

  private Refusals() {}

  /** A message may quote any part of a request. */
  private static String shortened(String message) {
    return message.length() <= 2 * KEPT_AT_EACH_END
        ? message
        : message.substring(0, KEPT_AT_EACH_END)
            + "..."
            + message.substring(message.length() - KEPT_AT_EACH_END);
  }

  public static ApiError of(Throwable failure, String ownUrl) {
    String message = shortened(String.valueOf(failure.getMessage()));
    if (failure instanceof ApiException refusal) {
      return new ApiError(refusal.code(), message, null);
    }
    if (failure instanceof UnavailableException unavailable) {
      String leader =
          unavailable
              .leader()
              .map(member -> member.serviceAddress())
              .filter(url -> !url.equals(ownUrl))
              .orElse(null);
      return new ApiError(
          leader == null ? ApiError.Code.UNAVAILABLE : ApiError.Code.NOT_LEADER, message, leader);
    }
    if (failure instanceof LandmarkException) {
      return new ApiError(
          ApiError.Code.CONFLICT,
          "The cluster cannot grow yet. "
              + message
              + " 'cluster add' writes it into their coordinator.yaml in its folder: copy that line alone into the file on each host, restart the node if it reads a copy (as under systemd), and repeat the command.",
          null);
    }
    if (failure instanceof SilentNewcomerException) {
      return new ApiError(ApiError.Code.CONFLICT, message, null);
    }
    if (failure instanceof BadInputException || failure instanceof RefusedException) {
      return new ApiError(ApiError.Code.BAD_INPUT, message, null);
    }
    if (failure instanceof RejectedExecutionException || failure instanceof CancellationException) {
      return new ApiError(
          ApiError.Code.UNAVAILABLE, "This coordinator is overloaded or stopping", null);
    }

    return new ApiError(ApiError.Code.INTERNAL, "The coordinator failed: " + failure, null);
  }
}
