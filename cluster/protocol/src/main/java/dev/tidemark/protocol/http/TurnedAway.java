package dev.tidemark.protocol.http;

import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.verdict.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * How a server refuses a connection without paying for its handshake: by the TLS alert that stands
 * for a lack of resources. A client takes that for a 503.
 */
public final class TurnedAway {
  private static final byte[] FATAL_INTERNAL_ERROR = {21, 3, 3, 0, 2, 2, 80};

  private TurnedAway() {}

  /** What the server sends in place of its hello. */
  public static ByteBuffer alert() {
    return ByteBuffer.wrap(FATAL_INTERNAL_ERROR).asReadOnlyBuffer();
  }

  public static boolean caused(Throwable failure) {
    return String.valueOf(failure.getMessage()).contains("Received fatal alert: internal_error");
  }

  static <T> T read(Transport.Reader<T> reader) throws IOException {
    ApiError error =
        new ApiError(ApiError.Code.OVERLOADED, "It takes no more connections just now", null);
    return reader.read(
        error.code().status(), new ByteArrayInputStream(Json.MAPPER.writeValueAsBytes(error)));
  }
}
