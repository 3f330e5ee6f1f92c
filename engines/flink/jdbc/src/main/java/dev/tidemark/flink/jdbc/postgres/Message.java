package dev.tidemark.flink.jdbc.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One message of PostgreSQL's protocol, in either direction. */
final class Message {
  /** A connection's first message has no type. */
  static final char STARTUP = 0;

  final char type;
  private final byte[] body;

  Message(char type, byte[] body) {
    this.type = type;
    this.body = body;
  }

  static Message query(String sql) {
    return new Message('Q', (sql + '\0').getBytes(UTF_8));
  }

  /** Reads the messages that a driver has written, which are whole once it waits for a reply. */
  static List<Message> split(byte[] written) {
    List<Message> messages = new ArrayList<>();
    for (ByteBuffer bytes = ByteBuffer.wrap(written); bytes.hasRemaining(); ) {
      char type = bytes.get(bytes.position()) == 0 ? STARTUP : (char) bytes.get();
      byte[] body = new byte[bytes.getInt() - Integer.BYTES];
      bytes.get(body);
      messages.add(new Message(type, body));
    }
    return messages;
  }

  static ByteBuffer join(List<Message> messages) {
    ByteBuffer bytes =
        ByteBuffer.allocate(
            messages.stream().mapToInt(each -> 1 + Integer.BYTES + each.body.length).sum());
    for (Message each : messages) {
      if (each.type != STARTUP) {
        bytes.put((byte) each.type);
      }
      bytes.putInt(Integer.BYTES + each.body.length).put(each.body);
    }
    return bytes.flip();
  }

  ByteBuffer body() {
    return ByteBuffer.wrap(body);
  }

  /** Reads up to a zero. */
  static String text(ByteBuffer from) {
    int start = from.position();
    return new String(from.array(), from.arrayOffset() + start, skipText(from), UTF_8);
  }

  /** Leaves the position where it is. */
  static String text(ByteBuffer from, int length) {
    return new String(from.array(), from.arrayOffset() + from.position(), length, UTF_8);
  }

  private static int skipText(ByteBuffer from) {
    int length = 0;
    while (from.get() != 0) {
      length++;
    }
    return length;
  }

  /** A field of an error or a notice, or nothing. */
  String field(char code) {
    for (ByteBuffer fields = body(); fields.remaining() > 1; ) {
      if (fields.get() == code) {
        return text(fields);
      }
      skipText(fields);
    }
    return "";
  }

  /** Whether the server ends its answer to this message by saying that it is ready. */
  boolean endsRequest() {
    return type == STARTUP || type == 'Q' || type == 'S';
  }
}
