package dev.tidemark.flink.jdbc.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One message of PostgreSQL's protocol, in either direction. */
final class Message {
  /** A connection's first message has no type. */
  static final char STARTUP = 0;

  /** Each field has a letter of its own. The protocol has 18. */
  private static final int MOST_FIELDS = 20;

  final char type;
  private final byte[] body;

  /** As far as they have been looked for. */
  private int @Nullable [] fieldEnds;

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
    int length = 0;
    for (Message each : messages) {
      length += 1 + Integer.BYTES + each.body.length;
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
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
    int start = from.arrayOffset() + from.position();
    int length = endOfText(from.array(), start) - start;
    from.position(from.position() + length + 1);
    return new String(from.array(), start, length, UTF_8);
  }

  /** Leaves the position where it is. */
  static String text(ByteBuffer from, int length) {
    return new String(from.array(), from.arrayOffset() + from.position(), length, UTF_8);
  }

  private static int endOfText(byte[] bytes, int start) {
    int end = start;
    while (bytes[end] != 0) {
      end++;
    }
    return end;
  }

  /** A field of an error or a notice, or nothing. */
  String field(char code) {
    if (fieldEnds == null) {
      fieldEnds = new int[MOST_FIELDS];
    }
    for (int field = 0, start = 0; start < body.length - 1; start = fieldEnds[field++] + 1) {
      if (fieldEnds[field] == 0) {
        fieldEnds[field] = endOfText(body, start);
      }
      if (body[start] == code) {
        return new String(body, start + 1, fieldEnds[field] - start - 1, UTF_8);
      }
    }
    return "";
  }

  /** Whether the server ends its answer to this message by saying that it is ready. */
  boolean endsRequest() {
    return type == STARTUP || type == 'Q' || type == 'S';
  }
}
