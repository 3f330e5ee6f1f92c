package dev.tidemark.flink.jdbc.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.determinism.runtime.Troubles;
import dev.tidemark.sim.spi.EngineFailure;
import java.io.EOFException;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * A real connection to the server. Each exchange is over before the trial goes on, so no two of the
 * server's processes ever work at once.
 */
final class Backend {
  private static final int PROTOCOL_3 = 3 << 16;
  private static final int BUFFER_BYTES = 1 << 14;
  private static final int PAUSE_NANOS = 50_000;

  /** Less than the server takes for one row of a batch. */
  private static final long EXECUTION_NANOS = 20_000;

  /** The replies to more would fill the socket, and hold up the server. */
  private static final int MOST_UNREAD_EXECUTIONS = 50;

  /** Lack of resources, a shutdown, the operating system, and the server's own bugs. */
  private static final List<String> TROUBLES = List.of("53", "57P", "58", "XX");

  /** What the server said when the connection opened. */
  final List<Message> greeting;

  private final SocketChannel channel;
  private ByteBuffer received = ByteBuffer.allocate(BUFFER_BYTES).flip();

  private Backend(Path socket, Map<String, String> settings) throws IOException {
    channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
    StringBuilder pairs = new StringBuilder();
    settings.forEach((key, value) -> pairs.append(key).append('\0').append(value).append('\0'));
    byte[] text = pairs.append('\0').toString().getBytes(UTF_8);
    byte[] body =
        ByteBuffer.allocate(Integer.BYTES + text.length).putInt(PROTOCOL_3).put(text).array();
    try {
      greeting = converse(List.of(new Message(Message.STARTUP, body)), notice -> {});
    } catch (IOException | EngineFailure e) {
      channel.close();
      throw e;
    }
  }

  static Backend connect(Path socket, Map<String, String> settings) throws IOException {
    return new Backend(socket, settings);
  }

  /** Runs work outside the trial. Its failure is the machine's, whoever catches it. */
  static <T> T onMachine(Callable<T> work) {
    return Sandbox.exempt(
        () -> {
          // A job may call its driver with the flag set, which would close the channel.
          boolean interrupted = Thread.interrupted();
          try {
            return work.call();
          } catch (ClosedByInterruptException | InterruptedException abandoned) {
            interrupted = true;
            throw new EngineFailure("The trial was abandoned.", abandoned);
          } catch (Exception e) {
            IOException trouble = new IOException("the runner's PostgreSQL failed: " + e, e);
            Troubles.note(trouble);
            throw new EngineFailure("The runner's PostgreSQL failed.", trouble);
          } finally {
            if (interrupted) {
              Thread.currentThread().interrupt();
            }
          }
        });
  }

  /**
   * @param onNotice is called outside the trial, while the server may be waiting
   */
  List<Message> exchange(List<Message> request, Consumer<Message> onNotice) {
    return onMachine(() -> converse(request, onNotice));
  }

  /** Returns the first column of each row. */
  List<String> query(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    for (Message reply : exchange(List.of(Message.query(sql)), notice -> {})) {
      if (reply.type == 'E') {
        throw new SQLException(reply.field('M'), reply.field('C'));
      }
      if (reply.type == 'D') {
        ByteBuffer row = reply.body().position(Short.BYTES);
        values.add(Message.text(row, Math.max(0, row.getInt())));
      }
    }
    return values;
  }

  /** For statements of our own, which only a broken server refuses. */
  List<String> command(String sql) {
    return onMachine(() -> query(sql));
  }

  private List<Message> converse(List<Message> request, Consumer<Message> onNotice)
      throws IOException {
    int awaited = 0;
    int executing = 0;
    for (Message message : request) {
      awaited += message.endsRequest() ? 1 : 0;
      executing += message.type == 'E' ? 1 : 0;
    }
    ByteBuffer unsent = Message.join(request);
    List<Message> replies = new ArrayList<>();
    // The server answers while it reads, so a long request could fill the buffers both ways.
    channel.configureBlocking(unsent.remaining() <= BUFFER_BYTES);
    while (awaited > 0) {
      if (unsent.hasRemaining()) {
        channel.write(unsent);
        channel.configureBlocking(!unsent.hasRemaining());
      }
      if (executing > 1) {
        // The server sends each notice by itself. To wake this thread for each would cost both
        // more.
        LockSupport.parkNanos(Math.min(executing, MOST_UNREAD_EXECUTIONS) * EXECUTION_NANOS);
      }
      for (Message reply : receive()) {
        requireSound(reply);
        replies.add(reply);
        awaited -= reply.type == 'Z' ? 1 : 0;
        executing -= reply.type == 'C' ? 1 : 0;
        if (reply.type == 'N') {
          onNotice.accept(reply);
        }
      }
    }
    return replies;
  }

  private List<Message> receive() throws IOException {
    int count = channel.read(received.compact());
    received.flip();
    if (count < 0) {
      throw new EOFException("it has closed a connection");
    }
    if (count == 0) {
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    List<Message> whole = new ArrayList<>();
    while (received.remaining() > Integer.BYTES) {
      int length = received.getInt(received.position() + 1);
      if (received.remaining() <= length) {
        if (received.capacity() <= length) {
          received = ByteBuffer.allocate(length + 1).put(received).flip();
        }
        break;
      }
      char type = (char) received.get();
      byte[] body = new byte[received.getInt() - Integer.BYTES];
      received.get(body);
      whole.add(new Message(type, body));
    }
    return whole;
  }

  private static void requireSound(Message reply) throws IOException {
    if (reply.type == 'E' && TROUBLES.stream().anyMatch(reply.field('C')::startsWith)) {
      throw new IOException(reply.field('M'));
    }
    if (reply.type == 'E' && reply.field('V').equals("FATAL")) {
      throw new EngineFailure("PostgreSQL ends the job's connection: " + reply.field('M'));
    }
  }

  int processId() {
    return greeting.stream()
        .filter(each -> each.type == 'K')
        .findAny()
        .orElseThrow()
        .body()
        .getInt();
  }

  /** Returns once the server's process has rolled back, let go of its locks and ended. */
  void close() {
    Sandbox.runExempt(
        () -> {
          boolean interrupted = Thread.interrupted();
          try (channel) {
            channel.write(Message.join(List.of(new Message('X', new byte[0]))));
            while (channel.read(received.clear()) >= 0) {
              // Nothing that it still says matters.
            }
          } catch (IOException gone) {
            // The next exchange finds out if the whole server is.
          }
          if (interrupted) {
            Thread.currentThread().interrupt();
          }
        });
  }
}
