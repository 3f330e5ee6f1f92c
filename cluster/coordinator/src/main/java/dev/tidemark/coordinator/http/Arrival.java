package dev.tidemark.coordinator.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.protocol.stream.WebSockets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Optional;

/** A connection that waits at the {@link Doorway}, and what has come of its TLS hello. */
final class Arrival {
  private static final int HELLO_BYTES = 2 << 10;

  final SocketChannel channel;
  final long sinceMillis;
  private final ByteBuffer hello = ByteBuffer.allocate(HELLO_BYTES);
  private boolean goesFirst;

  Arrival(SocketChannel channel, long sinceMillis) {
    this.channel = channel;
    this.sinceMillis = sinceMillis;
  }

  /** Reads the caller's first bytes, if they have come. */
  void listen() {
    try {
      if (hello.position() == 0 && channel.read(hello) > 0) {
        goesFirst =
            !ISO_8859_1.decode(hello.duplicate().flip()).toString().contains(WebSockets.YIELDS);
      }
    } catch (IOException e) {
      // The caller has gone, which its turn will show.
    }
  }

  boolean goesFirst() {
    return goesFirst;
  }

  /** What was read, which TLS must be given first. */
  Optional<ByteBuffer> hello() {
    return Optional.of(hello.duplicate().flip()).filter(ByteBuffer::hasRemaining);
  }
}
